package dev.driftwood.lab.chaos.check;

import static dev.driftwood.lab.chaos.check.HandMade.MISSING;
import static dev.driftwood.lab.chaos.check.HandMade.NO_RECORD;
import static dev.driftwood.lab.chaos.check.HandMade.PENDING;
import static dev.driftwood.lab.chaos.check.HandMade.REFUSED;
import static dev.driftwood.lab.chaos.check.HandMade.probe;
import static dev.driftwood.lab.chaos.check.HandMade.saw;
import static dev.driftwood.lab.chaos.check.HandMade.standing;
import static dev.driftwood.lab.chaos.check.HandMade.step;
import static dev.driftwood.lab.chaos.check.HandMade.succeeded;
import static dev.driftwood.lab.chaos.history.Script.Action.APPEND;
import static dev.driftwood.lab.chaos.history.Script.Action.READ;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply.Write;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Request.Invoke;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The checks that depend on where replicas are. Clients ask s0. Losing s1 and s2 takes the majority of whichever key a
 * story has placed on s0, s1 and s2, and of no other.
 */
class IsolationChecksTest {
    private static final String ID = "a";
    private static final String LOG = "b/log";
    private static final String STRUCK = "b/struck";
    private static final String SPARED = "b/spared";
    private static final Reply UNAVAILABLE = new Reply.Problem(503, "");
    private static final Invoke APPENDER = probe(ID, step(APPEND, ID, LOG));
    private static final Standing APPENDED = succeeded(APPENDER, List.of(saw(1)), new Write(LOG, 1));
    private static final Standing STILL_PENDING = standing(200, "pending");
    private static final Standing GAVE_UP = standing(200, "failed");

    private final HandMade story = new HandMade().after(20);

    @Test
    void aShardThatKeepsItsMajorityOwesAnOutcomeWhateverElseIsDown() {
        loseTheShardOf(STRUCK, 100).call(APPENDER, PENDING).after(31).find(ID, STILL_PENDING);
        assertThat(endingAs(APPENDED)).containsExactly(Promise.ANSWER);
    }

    @Test
    void noneIsOwedWhileTheShardThatItWritesIsDown() {
        loseTheShardOf(LOG, 100).call(APPENDER, PENDING).after(120).find(ID, STILL_PENDING);
        assertThat(endingAs(APPENDED)).isEmpty();
    }

    @Test
    void norWhileItsHomeIsDown() {
        story.call(APPENDER, PENDING);
        loseTheShardOf(ID, 100).after(120).find(ID, STILL_PENDING);
        assertThat(endingAs(APPENDED)).isEmpty();
    }

    @Test
    void aLookUpThatFailsInAnOutageOrJustAfterSaysNothingOfTheTimeBefore() {
        story.call(APPENDER, PENDING).after(45);
        loseTheShardOf(ID, 100).after(90).find(ID, standing(503, ""));
        story.after(12).find(ID, standing(503, ""));
        assertThat(endingAs(APPENDED)).isEmpty();
    }

    @Test
    void butOneThatFailsWhileItsHomeIsUpCountsAsNoOutcome() {
        story.call(APPENDER, PENDING);
        loseTheShardOf(STRUCK, 100).after(31).find(ID, standing(503, ""));
        assertThat(endingAs(APPENDED)).containsExactly(Promise.ANSWER);
    }

    @Test
    void aRoutedIdHasItsHomeWithTheObjectThatItNames() {
        String id = InvocationIds.routed(ID, STRUCK);
        story.call(probe(id), PENDING);
        loseTheShardOf(STRUCK, 100).after(120).find(id, STILL_PENDING);
        assertThat(story.audit().find(id, succeeded(probe(id), List.of())).broken())
                .isEmpty();
    }

    @Test
    void aShardThatItOnlyReadsExcusesNoLateOutcome() {
        Invoke reader = probe(ID, step(READ, "", STRUCK));
        loseTheShardOf(STRUCK, 100).call(reader, PENDING).after(31).find(ID, STILL_PENDING);
        assertThat(story.audit().find(ID, standing(200, "failed")).broken()).containsExactly(Promise.ANSWER);
    }

    @Test
    void aShardThatHasMovedAwayIsOwedItsOutcomeAgain() {
        loseTheShardOf(LOG, 100).call(APPENDER, PENDING).after(5).place(LOG, "s0", "s1", "s3");
        story.after(31).find(ID, STILL_PENDING);
        assertThat(endingAs(APPENDED)).containsExactly(Promise.ANSWER);
    }

    @Test
    void aSlowDiskCountsAsReachable() {
        story.place(LOG, "s0", "s1", "s2").fault(100, "slow_disk", "s1").fault(100, "kill", "s2");
        story.call(APPENDER, PENDING).after(31).find(ID, STILL_PENDING);
        assertThat(endingAs(APPENDED)).containsExactly(Promise.ANSWER);
    }

    @Test
    void errorsFromTheLostShardAreExpected() {
        loseTheShardOf(STRUCK, 100).after(10).reads(10, STRUCK, UNAVAILABLE, 0).reads(10, SPARED, MISSING, 0);
        assertThat(story.broken()).isEmpty();
    }

    @Test
    void errorsFromAnotherShardAreCaught() {
        loseTheShardOf(STRUCK, 100).after(10).reads(6, SPARED, UNAVAILABLE, 0);
        assertThat(story.broken()).containsExactly(Promise.ISOLATED);
    }

    @Test
    void soAreLateAnswers() {
        loseTheShardOf(STRUCK, 100).after(10).reads(6, SPARED, MISSING, 2);
        assertThat(story.broken()).containsExactly(Promise.ISOLATED);
    }

    @Test
    void soAreRefusedInvocations() {
        loseTheShardOf(STRUCK, 100).after(10);
        List<String> ids = IntStream.range(0, 6).mapToObj(i -> "refused" + i).toList();
        ids.forEach(id -> story.call(probe(id, step(READ, "", SPARED)), REFUSED));
        story.audit();
        ids.forEach(id -> story.find(id, NO_RECORD));
        assertThat(story.broken()).containsExactly(Promise.ISOLATED);
    }

    @Test
    void oneLateCallInAHundredIsAllowed() {
        loseTheShardOf(STRUCK, 900).after(10).reads(594, SPARED, MISSING, 0).reads(6, SPARED, MISSING, 2);
        assertThat(story.broken()).isEmpty();

        assertThat(story.reads(1, SPARED, MISSING, 2).broken()).containsExactly(Promise.ISOLATED);
    }

    @Test
    void theFirstTenSecondsOfAFaultAreNotJudged() {
        loseTheShardOf(STRUCK, 100).reads(9, SPARED, UNAVAILABLE, 0);
        assertThat(story.broken()).isEmpty();
    }

    @Test
    void norAreCallsToAnImpairedNode() {
        story.fault(100, "cut_leader", "s0").after(10).reads(9, SPARED, UNAVAILABLE, 0);
        assertThat(story.broken()).isEmpty();
    }

    @Test
    void butANodeWithASlowDiskMustAnswerInTime() {
        story.fault(100, "slow_disk", "s0").after(10).reads(9, SPARED, MISSING, 2);
        assertThat(story.broken()).containsExactly(Promise.ISOLATED);
    }

    @Test
    void shortFaultsAreAlsoJudgedTogether() {
        story.fault(15, "kill", "s1").after(10).reads(2, SPARED, UNAVAILABLE, 0).after(20);
        assertThat(story.broken()).isEmpty();

        story.fault(15, "kill", "s2").after(10).reads(2, SPARED, UNAVAILABLE, 0);
        assertThat(story.broken()).containsExactly(Promise.ISOLATED);
    }

    @Test
    void fiveMissesAreToleratedOnlyAmongManyCalls() {
        loseTheShardOf(STRUCK, 100).after(10).reads(5, SPARED, UNAVAILABLE, 0);
        assertThat(story.broken()).containsExactly(Promise.ISOLATED);

        assertThat(story.reads(15, SPARED, MISSING, 0).broken()).isEmpty();
    }

    @Test
    void aClientThatHangsUpBeforeItsAnswerIsDueIsNotCounted() {
        var hungUp = new Reply.Silence("java.net.http.HttpTimeoutException: waited 3 ms");
        loseTheShardOf(STRUCK, 100).after(10).reads(6, SPARED, hungUp, 0);
        assertThat(story.broken()).isEmpty();

        assertThat(story.reads(10, SPARED, MISSING, 0)
                        .reads(6, SPARED, hungUp, 2)
                        .broken())
                .containsExactly(Promise.ISOLATED);
    }

    @Test
    void survivorsWithoutCpuAreExcusedJustAfterANodeHasStarted() {
        story.after(100).fault(1, "kill", "s4").restarting(1, 2).after(1);
        loseTheShardOf(STRUCK, 100).saturated(100, "s3").after(20).reads(6, SPARED, MISSING, 2);
        assertThat(story.broken()).isEmpty();

        assertThat(story.after(50).reads(6, SPARED, MISSING, 2).broken()).containsExactly(Promise.ISOLATED);
    }

    @Test
    void butNotInASustainedOutage() {
        loseTheShardOf(STRUCK, 120).sustained().saturated(120, "s3").after(10).reads(6, SPARED, MISSING, 2);
        assertThat(story.broken()).containsExactly(Promise.ISOLATED);
    }

    @Test
    void norIfOnlyAVictimLacksIt() {
        loseTheShardOf(STRUCK, 100).saturated(100, "s1").after(10).reads(6, SPARED, MISSING, 2);
        assertThat(story.broken()).containsExactly(Promise.ISOLATED);
    }

    @Test
    void failingWhileOneRackIsDownIsCaught() {
        story.fault(100, "kill", "s1").call(APPENDER, PENDING).after(22).find(ID, GAVE_UP);
        assertThat(story.audit().find(ID, GAVE_UP).broken()).contains(Promise.PROGRESS);
    }

    @Test
    void itMayFailWhileAShardThatItNeedsIsDownButMayNotWrite() {
        story.call(probe(ID, step(APPEND, ID, LOG), step(READ, "", STRUCK)), PENDING);
        loseTheShardOf(STRUCK, 100).after(22).find(ID, GAVE_UP);
        assertThat(story.audit().find(ID, GAVE_UP).broken()).isEmpty();

        assertThat(story.endsAs(LOG, 1, ID).broken()).containsExactly(Promise.ONCE);
    }

    @Test
    void aHomeThatIsDownMayBlockTheKeysOfItsCommitInFlightAndNoOthers() {
        story.place(ID, "s0", "s1", "s2")
                .call(probe(ID, step(APPEND, ID, LOG), step(APPEND, ID, SPARED)), PENDING)
                .after(1);
        loseTheShardOf(ID, 100).after(10).reads(6, SPARED, UNAVAILABLE, 0);
        assertThat(story.broken()).doesNotContain(Promise.ISOLATED);

        assertThat(story.reads(6, "b/other", UNAVAILABLE, 0).broken()).contains(Promise.ISOLATED);
    }

    @Test
    void aCallThatWasDueBeforeItsHomeWentDownExcusesNothingThoughItsClientWalkedAway() {
        story.place(ID, "s0", "s1", "s2")
                .call(probe(ID, step(APPEND, ID, LOG), step(APPEND, ID, SPARED)), PENDING)
                .after(40);
        loseTheShardOf(ID, 100).after(10).reads(6, SPARED, UNAVAILABLE, 0);
        assertThat(story.broken()).contains(Promise.ISOLATED);
    }

    @Test
    void aCommitOfOneKeyBlocksNone() {
        story.place(ID, "s0", "s1", "s2").call(APPENDER, PENDING).after(1);
        loseTheShardOf(ID, 100).after(10).reads(6, LOG, UNAVAILABLE, 0);
        assertThat(story.broken()).contains(Promise.ISOLATED);
    }

    @Test
    void aHeapThatGrowsInAnOutageIsCaught() {
        loseTheShardOf(STRUCK, 900).after(200).heap("s0", 100).after(200).heap("s0", 130);
        assertThat(story.broken()).isEmpty();

        assertThat(story.after(200).heap("s0", 160).broken()).containsExactly(Promise.BOUNDED);
    }

    @Test
    void aRevokedKeyThatANodeBehindACutLetsInIsCaught() {
        story.fault(300, "cut_rack", "s0", "s3").after(60).call(new Request.Trespass(SPARED), UNAVAILABLE);
        assertThat(story.broken()).isEmpty();

        assertThat(story.call(new Request.Trespass(SPARED), MISSING).broken()).containsExactly(Promise.EXPLICIT);
    }

    @Test
    void anIslandOfTwoNodesIsExcusedByNameAndItsCallsAreCounted() {
        loseTheShardOf(STRUCK, 100).fault(100, "cut_in_halves", "s4").after(10).reads(6, SPARED, UNAVAILABLE, 0);
        assertThat(story.broken()).isEmpty();
        assertThat(Verdict.on(story.history()).bystanders())
                .filteredOn(calls -> calls.during().startsWith(WitnessWait.ISLAND))
                .singleElement()
                .matches(calls -> calls.onTime().all() == 6);
    }

    @Test
    void aNodeThatStillAnswersMakesTheIslandLargeEnough() {
        loseTheShardOf(STRUCK, 100).fault(100, "full_disk", "s4").after(10).reads(6, SPARED, UNAVAILABLE, 0);
        assertThat(story.broken()).containsExactly(Promise.ISOLATED);
    }

    private HandMade loseTheShardOf(String key, int seconds) {
        return story.place(key, "s0", "s1", "s2").fault(seconds, "kill", "s1", "s2");
    }

    private Set<Promise> endingAs(Standing outcome) {
        return story.audit().find(ID, outcome).endsAs(LOG, 1, ID).broken();
    }
}
