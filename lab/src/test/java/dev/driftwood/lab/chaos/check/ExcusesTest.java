package dev.driftwood.lab.chaos.check;

import static dev.driftwood.lab.chaos.check.HandMade.MISSING;
import static dev.driftwood.lab.chaos.check.HandMade.PENDING;
import static dev.driftwood.lab.chaos.check.HandMade.digest;
import static dev.driftwood.lab.chaos.check.HandMade.probe;
import static dev.driftwood.lab.chaos.check.HandMade.saw;
import static dev.driftwood.lab.chaos.check.HandMade.standing;
import static dev.driftwood.lab.chaos.check.HandMade.step;
import static dev.driftwood.lab.chaos.check.HandMade.succeeded;
import static dev.driftwood.lab.chaos.history.Script.Action.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply.Write;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Request.Invoke;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What excuses a cluster, and what does not. Clients ask s0, and keys that are not placed are on s0, s1 and s3. */
class ExcusesTest {
    private static final String ID = "a";
    private static final String LOG = "b/log";
    private static final String KEY = "b/key";
    private static final Reply UNAVAILABLE = new Reply.Problem(503, "");
    private static final Invoke APPENDER = probe(ID, step(APPEND, ID, LOG));
    private static final Standing APPENDED = succeeded(APPENDER, List.of(saw(1)), new Write(LOG, 1));
    private static final Standing STILL_PENDING = standing(200, "pending");
    private static final Standing GAVE_UP = standing(200, "failed");

    private final HandMade story = new HandMade().after(100).place(LOG, "s0", "s1", "s2");

    @Test
    void nodesThatDoNotSayThatTheyAreReadyStillOweAnOutcome() {
        story.call(APPENDER, PENDING).fault(5, "kill", "s1", "s2").restarting(2, 100);
        story.after(37).find(ID, STILL_PENDING);
        assertThat(endingAs(APPENDED)).containsExactly(Promise.ANSWER);
    }

    @Test
    void andSoDoNodesThatAreSlowToListen() {
        story.call(APPENDER, PENDING).fault(5, "kill", "s1", "s2").restarting(100, 100);
        story.after(43).find(ID, STILL_PENDING);
        assertThat(Verdict.on(story.history()).figures().longestWithMajority()).hasSeconds(29);

        story.after(1).find(ID, STILL_PENDING);
        assertThat(endingAs(APPENDED)).containsExactly(Promise.ANSWER);
    }

    @Test
    void aRestartedNodeMayRefuseCallsOnlyForAFixedTime() {
        story.fault(5, "kill", "s0").restarting(2, 100).after(25).reads(9, KEY, UNAVAILABLE, 0);
        assertThat(story.broken()).isEmpty();

        assertThat(story.after(1).reads(6, KEY, UNAVAILABLE, 0).broken()).contains(Promise.ISOLATED);
    }

    @Test
    void aRepairThatDoesNotEndStopsBeingAnExcuse() {
        story.fault(1, "empty_disk", "s0").repairedAfter(140).after(50).reads(9, KEY, UNAVAILABLE, 0);
        assertThat(story.broken()).isEmpty();

        assertThat(story.after(15).reads(6, KEY, UNAVAILABLE, 0).broken()).contains(Promise.ISOLATED);
    }

    @Test
    void aRebootWithTwoAwayIsExcusedByName() {
        story.call(APPENDER, PENDING);
        restartWithout("power_loss", "s2", "s4").after(60).find(ID, STILL_PENDING);
        assertThat(endingAs(APPENDED)).isEmpty();
        assertThat(new Report(story.history(), Verdict.on(story.history())).summary())
                .contains("Excused for 95.0 s: a reboot with too many away, in which [s0, s1, s3] waited for [s2, s4]");
    }

    @Test
    void butNotInAShardThatHasAllItsHolders() {
        restartWithout("power_loss", "s2", "s4").after(20).reads(6, KEY, UNAVAILABLE, 0);
        assertThat(story.broken()).containsExactly(Promise.ISOLATED);
    }

    @Test
    void norWithOneAway() {
        story.call(APPENDER, PENDING);
        restartWithout("power_loss", "s2").after(60).find(ID, STILL_PENDING);
        assertThat(endingAs(APPENDED)).containsExactly(Promise.ANSWER);
    }

    @Test
    void norIfOnlyTheProcessesWereKilled() {
        story.call(APPENDER, PENDING);
        restartWithout("kill", "s2", "s4").after(60).find(ID, STILL_PENDING);
        assertThat(endingAs(APPENDED)).containsExactly(Promise.ANSWER);
    }

    @Test
    void norIfTheyWentAwayAfterTheReboot() {
        story.fault(5, "power_loss", "s0", "s1").after(20).call(APPENDER, PENDING);
        story.fault(100, "kill", "s2", "s4").after(60).find(ID, STILL_PENDING);
        assertThat(endingAs(APPENDED)).containsExactly(Promise.ANSWER);
    }

    @Test
    void anIslandIsExcusedOnlyIfItsFaultsOverlap() {
        story.fault(100, "kill", "s2").fault(12, "kill", "s4").after(13).fault(100, "kill", "s3");
        assertThat(Verdict.on(story.history()).excuses()).isEmpty();

        story.fault(50, "kill", "s4");
        assertThat(Verdict.on(story.history()).excuses())
                .extracting(WitnessWait::name)
                .containsExactly(WitnessWait.ISLAND);
    }

    @Test
    void anIslandStillOwesTheOutcomeOfWhatItAccepted() {
        story.call(APPENDER, PENDING);
        story.fault(100, "kill", "s2", "s4").fault(100, "kill", "s3").after(60).find(ID, STILL_PENDING);
        assertThat(endingAs(APPENDED)).containsExactly(Promise.ANSWER);
    }

    @Test
    void twoNodesWithAMajorityOfEveryShardAreNoIsland() {
        var three = List.of(new Event.Placement.Shard(Long.MIN_VALUE, List.of("s0", "s1", "s2")));
        var small = new HandMade().add(new Event.Placement(0, three)).after(100);
        small.fault(100, "kill", "s2").after(10).reads(6, KEY, UNAVAILABLE, 0);
        assertThat(small.broken()).containsExactly(Promise.ISOLATED);
    }

    @Test
    void bothSidesOfACutIntoHalvesAreJudged() {
        story.fault(100, "cut_in_halves", "s0", "s1", "s3").after(10).reads(6, KEY, UNAVAILABLE, 0);
        assertThat(story.broken()).containsExactly(Promise.ISOLATED);
    }

    @Test
    void callsBetweenFaultsAreJudged() {
        assertThat(story.reads(6, KEY, UNAVAILABLE, 0).broken()).containsExactly(Promise.ISOLATED);
    }

    @Test
    void aFullDiskMustServeReadsAfterAnElection() {
        story.fault(100, "full_disk", "s0").fault(100, "kill", "s1").after(10).reads(6, KEY, UNAVAILABLE, 0);
        assertThat(story.broken()).containsExactly(Promise.ISOLATED);
    }

    @Test
    void flippedBitsTakeNoNodeOutOfAMajority() {
        story.call(APPENDER, PENDING).fault(100, "flipped_objects", "s1").fault(100, "kill", "s2");
        story.after(31).find(ID, STILL_PENDING);
        assertThat(endingAs(APPENDED)).containsExactly(Promise.ANSWER);
    }

    @Test
    void anInternalErrorIsNeverAllowed() {
        story.fault(100, "full_disk", "s0").call(new Request.Get(KEY), new Reply.Problem(500, "InternalError"));
        assertThat(story.broken()).containsExactly(Promise.EXPLICIT);
    }

    @Test
    void aRunningNodeMustNotDropAConnection() {
        var dropped = new Reply.Silence("java.io.IOException: connection reset");
        story.fault(5, "kill", "s0").call(new Request.Get(KEY), dropped).after(5);
        assertThat(story.broken()).isEmpty();

        story.fault(5, "cut_leader", "s0").call(new Request.Get(KEY), dropped);
        assertThat(story.broken()).containsExactly(Promise.EXPLICIT);
    }

    @Test
    void aNodeWhoseDiskHasStalledMustStillAnswer() {
        story.fault(100, "stalled_disk", "s0").call(new Request.Get(KEY), UNAVAILABLE, 13);
        assertThat(story.broken()).containsExactly(Promise.EXPLICIT);
    }

    @Test
    void aStarvedNodeExcusesNoFailureInOtherShards() {
        story.fault(100, "starve", "s2", "s4").call(APPENDER, PENDING).after(22).find(ID, GAVE_UP);
        assertThat(story.audit().find(ID, GAVE_UP).broken()).containsExactly(Promise.PROGRESS);
    }

    @Test
    void norDoesAnOutageThatWasOverBeforeTheCall() {
        story.fault(8, "kill", "s1", "s2")
                .after(9)
                .call(APPENDER, PENDING)
                .after(22)
                .find(ID, GAVE_UP);
        assertThat(story.audit().find(ID, GAVE_UP).broken()).containsExactly(Promise.PROGRESS);
    }

    @Test
    void aFailureMayBlameAFullDiskOnlyIfThereIsOneAndACollectionNever() {
        for (String code : List.of("disk_full", "version_gone")) {
            var failure = new HandMade().call(APPENDER, PENDING).find(ID, HandMade.foundFailed(code));
            assertThat(failure.audit().find(ID, HandMade.foundFailed(code)).broken())
                    .contains(Promise.RIGHT_RESULT);
        }
    }

    @Test
    void aTriggeredInvocationIsTimed() {
        var tally = new Request.Tally(KEY, "t");
        story.put(KEY, "x", new Reply.Saved(1)).after(28).call(tally, MISSING);
        assertThat(story.broken()).doesNotContain(Promise.ANSWER);

        var halfDone = new Reply.Found(1, digest("x"), List.of(Request.Tally.label("1", 0)), null);
        assertThat(story.after(1).call(tally, halfDone).broken()).contains(Promise.ANSWER);
    }

    @Test
    void onlyADeleteThatMayHaveTakenEffectExcusesALateTrigger() {
        var tally = new Request.Tally(KEY, "t");
        var delete = new Request.Delete(KEY);
        story.put(KEY, "x", new Reply.Saved(1)).call(delete, new Reply.Problem(503, ""));
        assertThat(story.after(31).call(tally, MISSING).broken()).contains(Promise.ANSWER);

        HandMade deleted = new HandMade().put(KEY, "x", new Reply.Saved(1)).call(delete, new Reply.Saved(2));
        assertThat(deleted.after(31).call(tally, MISSING).broken()).doesNotContain(Promise.ANSWER);
    }

    @Test
    void busyNodesMayKeepAnEventWaitingButNotItsInvocation() {
        var tally = new Request.Tally(KEY, "t");
        var halfDone = new Reply.Found(1, digest("x"), List.of(Request.Tally.label("1", 0)), null);
        story.saturated(200, "s0").put(KEY, "x", new Reply.Saved(1)).after(60).call(tally, MISSING);
        assertThat(story.call(tally, halfDone).broken()).doesNotContain(Promise.ANSWER);

        assertThat(story.after(30).call(tally, halfDone).broken()).contains(Promise.ANSWER);
    }

    private HandMade restartWithout(String kind, String... away) {
        return story.fault(5, kind, "s0", "s1", "s2", "s3", "s4").fault(100, kind, away);
    }

    private Set<Promise> endingAs(Standing outcome) {
        return story.audit().find(ID, outcome).endsAs(LOG, 1, ID).broken();
    }
}
