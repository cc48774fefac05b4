package dev.driftwood.lab.chaos.check;

import static dev.driftwood.lab.chaos.check.HandMade.NO_RECORD;
import static dev.driftwood.lab.chaos.check.HandMade.PENDING;
import static dev.driftwood.lab.chaos.check.HandMade.REFUSED;
import static dev.driftwood.lab.chaos.check.HandMade.SILENCE;
import static dev.driftwood.lab.chaos.check.HandMade.probe;
import static dev.driftwood.lab.chaos.check.HandMade.saw;
import static dev.driftwood.lab.chaos.check.HandMade.standing;
import static dev.driftwood.lab.chaos.check.HandMade.step;
import static dev.driftwood.lab.chaos.check.HandMade.succeeded;
import static dev.driftwood.lab.chaos.history.Script.Action.APPEND;
import static dev.driftwood.lab.chaos.history.Script.Action.FAIL;
import static dev.driftwood.lab.chaos.history.Script.Action.READ;
import static dev.driftwood.lab.chaos.history.Script.Action.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply.Write;
import dev.driftwood.lab.chaos.history.Reply.Problem;
import dev.driftwood.lab.chaos.history.Reply.Saved;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.history.Request.Deploy;
import dev.driftwood.lab.chaos.history.Request.Invoke;
import dev.driftwood.lab.chaos.history.Script.Action;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class InvocationChecksTest {
    private static final String ID = "a";
    private static final String KEY = "b/key";
    private static final String LOG = "b/log";
    private static final String OTHER_LOG = "b/log2";
    private static final Invoke APPENDER = probe(ID, step(APPEND, ID, LOG));
    private static final Standing APPENDED = succeeded(APPENDER, List.of(saw(1)), new Write(LOG, 1));
    private static final Standing STILL_PENDING = standing(200, "pending");

    private final HandMade story = new HandMade();

    @Test
    void resendsThatJoinOneInvocationPass() {
        story.call(APPENDER, SILENCE)
                .find(ID, NO_RECORD)
                .call(APPENDER, REFUSED)
                .call(APPENDER, PENDING)
                .call(APPENDER, APPENDED);
        assertThat(endingWithOneLine()).isEmpty();
    }

    @Test
    void aVersionThatWasReplacedBeforeTheSendIsCaught() {
        story.call(new Deploy(Invoke.PROBE), new Saved(2)).call(APPENDER, APPENDED);
        assertThat(endingWithOneLine()).containsExactly(Promise.FRESH);
    }

    @Test
    void aDeploymentThatHadNotReturnedBindsNoSend() {
        story.call(new Deploy(Invoke.PROBE), new Saved(2), 3)
                .call(APPENDER, SILENCE)
                .after(5)
                .call(APPENDER, APPENDED);
        assertThat(endingWithOneLine()).isEmpty();
    }

    @Test
    void aDeploymentGets409OnlyIfAnotherMayHaveOvertakenIt() {
        var deploy = new Deploy(Invoke.PROBE);
        story.call(deploy, new Saved(1)).after(1).call(deploy, new Problem(409, ""), 3);
        assertThat(story.broken()).containsExactly(Promise.EXPLICIT);

        assertThat(story.call(deploy, new Saved(2)).broken()).isEmpty();
    }

    @Test
    void aSuccessIsTheRivalsIfTheOtherGot409() {
        assertThat(afterLosingToARival("a+rival")).isEmpty();
    }

    @Test
    void aWriteByTheRequestThatGot409IsCaught() {
        assertThat(afterLosingToARival(ID)).contains(Promise.ONCE);
    }

    private Set<Promise> afterLosingToARival(String line) {
        Invoke rival = probe("a+rival", step(APPEND, "a+rival", LOG));
        story.call(APPENDER, SILENCE).call(rival, SILENCE).call(APPENDER, standing(409, "refused"));
        return story.audit()
                .find(ID, succeeded(rival, List.of(saw(1)), new Write(LOG, 1)))
                .endsAs(LOG, 1, line)
                .broken();
    }

    @Test
    void aWriteThatIsAppliedTwiceIsCaught() {
        story.call(APPENDER, APPENDED).audit().find(ID, APPENDED).endsAs(LOG, 2, ID, ID);
        assertThat(story.broken()).containsExactly(Promise.ONCE);
    }

    @Test
    void aRetryThatReadAfreshAndWroteElsewhereIsCaught() {
        Invoke chooser = probe(ID, step(READ, "", KEY), step(APPEND, ID, LOG, OTHER_LOG));
        Standing outcome = succeeded(chooser, List.of(saw(1, "new"), saw(1)), new Write(OTHER_LOG, 1));
        story.call(chooser, outcome, 5).put(KEY, "new", new Saved(1));
        story.audit().find(ID, outcome).endsAs(KEY, 1, "new").endsAs(OTHER_LOG, 1, ID);
        assertThat(story.broken()).isEmpty();

        assertThat(story.endsAs(LOG, 1, ID).broken()).containsExactly(Promise.ONCE);
    }

    @Test
    void aRememberedResultFromAnotherKeyIsCaught() {
        Invoke chooser = probe(ID, step(READ, "", KEY), step(APPEND, ID, LOG, OTHER_LOG));
        Standing outcome = succeeded(chooser, List.of(saw(1, "new"), saw(1)), new Write(LOG, 1));
        story.call(chooser, outcome, 5).put(KEY, "new", new Saved(1));
        story.audit().find(ID, outcome).endsAs(KEY, 1, "new").endsAs(LOG, 1, ID);
        assertThat(story.broken()).containsExactly(Promise.ONCE);
    }

    @Test
    void aSuccessWhoseLineIsMissingIsCaught() {
        story.call(APPENDER, APPENDED).audit().find(ID, APPENDED).endsAs(LOG, 1);
        assertThat(story.broken()).containsExactly(Promise.SAVED);
    }

    @Test
    void aRefusedInvocationThatWritesIsCaught() {
        story.call(APPENDER, REFUSED).audit().find(ID, NO_RECORD).endsAs(LOG, 1, ID);
        assertThat(story.broken()).containsExactly(Promise.ONCE);
    }

    @Test
    void aRefusedInvocationThatIsAcceptedIsCaught() {
        story.call(APPENDER, REFUSED);
        assertThat(endingWithOneLine()).contains(Promise.ONCE);
    }

    @Test
    void aBlindWriteThatTheOutcomeLeavesOutIsCaught() {
        Invoke putter = probe(ID, step(Action.PUT, ID, KEY));
        Standing outcome = succeeded(putter, List.of(saw(0)));
        assertThat(story.call(putter, outcome).audit().find(ID, outcome).broken())
                .containsExactly(Promise.ONCE);
    }

    @Test
    void twoOutcomesAreCaught() {
        story.call(APPENDER, APPENDED).find(ID, standing(200, "failed", new Write(LOG, 1)));
        assertThat(endingWithOneLine()).containsExactly(Promise.ONE_OUTCOME);
    }

    @Test
    void anOutcomeThatIsTakenBackIsCaught() {
        story.call(APPENDER, APPENDED).find(ID, STILL_PENDING);
        assertThat(endingWithOneLine()).containsExactly(Promise.ONE_OUTCOME);
    }

    @Test
    void aSendThatGotNoReplyMayBeAcceptedDuringTheAudit() {
        story.call(APPENDER, SILENCE).audit().find(ID, NO_RECORD).endsAs(LOG, 1, ID);
        assertThat(story.broken()).containsExactly(Promise.ONCE);

        assertThat(story.find(ID, APPENDED).broken()).isEmpty();
    }

    @Test
    void denyingAnInvocationWhoseWriteHasBeenSeenIsCaught() {
        story.call(APPENDER, SILENCE).get(LOG, 1, ID).find(ID, NO_RECORD);
        assertThat(endingWithOneLine()).isNotEmpty();
    }

    @Test
    void aForgottenAcceptanceIsCaught() {
        story.call(APPENDER, PENDING).find(ID, NO_RECORD);
        assertThat(endingWithOneLine()).containsExactly(Promise.ONE_OUTCOME);
    }

    @Test
    void ofTwoRivalsOneGets409() {
        story.call(probe("a+rival", step(APPEND, "rival", LOG)), standing(409, "refused"), 3)
                .call(APPENDER, APPENDED);
        assertThat(endingWithOneLine()).isEmpty();
    }

    @Test
    void aRivalThatJoinsIsCaught() {
        story.call(APPENDER, APPENDED).call(probe("a+rival", step(APPEND, "rival", LOG)), APPENDED);
        assertThat(endingWithOneLine()).containsExactly(Promise.ONE_OUTCOME);
    }

    @Test
    void aResendThatGets409IsCaught() {
        story.call(APPENDER, APPENDED).call(APPENDER, standing(409, "refused"));
        assertThat(endingWithOneLine()).containsExactly(Promise.ONE_OUTCOME);
    }

    @Test
    void aFunctionThatReadsThePastIsCaught() {
        Invoke reader = probe(ID, step(READ, "", KEY));
        Standing outcome = succeeded(reader, List.of(saw(1, "old")));
        story.put(KEY, "old", new Saved(1)).put(KEY, "new", new Saved(2)).call(reader, outcome);
        story.audit().find(ID, outcome).endsAs(KEY, 2, "new");
        assertThat(story.broken()).containsExactly(Promise.FRESH);
    }

    @Test
    void aFunctionThatMissesItsOwnWriteIsCaught() {
        Invoke writer = probe(ID, step(WRITE, ID, KEY), step(READ, "", KEY));
        Standing outcome = succeeded(writer, List.of(saw(2), saw(1, "old")), new Write(KEY, 2));
        story.put(KEY, "old", new Saved(1)).call(writer, outcome);
        story.audit().find(ID, outcome).endsAs(KEY, 2, ID);
        assertThat(story.broken()).containsExactly(Promise.FRESH);
    }

    @Test
    void aFunctionThatFindsItsOwnObjectMissingIsCaught() {
        Invoke writer = probe(ID, step(WRITE, ID, KEY), step(READ, "", KEY));
        Standing outcome = succeeded(writer, List.of(saw(1), saw(0)), new Write(KEY, 1));
        story.call(writer, outcome).audit().find(ID, outcome).endsAs(KEY, 1, ID);
        assertThat(story.broken()).containsExactly(Promise.FRESH);
    }

    @Test
    void silenceForEverIsCaught() {
        story.call(APPENDER, PENDING).audit().find(ID, STILL_PENDING);
        assertThat(story.broken()).contains(Promise.ANSWER);
    }

    @Test
    void losingOneRackIsNoExcuseForALateOutcome() {
        story.call(APPENDER, PENDING).fault(40, "kill", "s0", "s3").after(31).find(ID, STILL_PENDING);
        assertThat(endingWithOneLine()).containsExactly(Promise.ANSWER);
    }

    @Test
    void losingTwoIsOneFor30SecondsMore() {
        story.call(APPENDER, PENDING).fault(40, "kill", "s1").fault(20, "pause", "s2");
        story.after(48).find(ID, STILL_PENDING).after(1);
        story.find(ID, STILL_PENDING);
        assertThat(endingWithOneLine()).containsExactly(Promise.ANSWER);

        var sooner = new HandMade().call(APPENDER, PENDING).fault(40, "kill", "s1");
        sooner.fault(20, "pause", "s2").after(48).find(ID, STILL_PENDING);
        assertThat(sooner.audit().find(ID, APPENDED).endsAs(LOG, 1, ID).broken())
                .isEmpty();
    }

    @Test
    void theTimeThatASendWaitedCounts() {
        story.call(APPENDER, PENDING, 30).after(34).find(ID, STILL_PENDING);
        assertThat(endingWithOneLine()).containsExactly(Promise.ANSWER);
    }

    @Test
    void evenIfItEndsInTheOutcome() {
        story.call(APPENDER, APPENDED, 33);
        assertThat(endingWithOneLine()).containsExactly(Promise.ANSWER);
    }

    @Test
    void butNotIfItsGatewayWasPaused() {
        story.fault(40, "pause", "s0").call(APPENDER, APPENDED, 41);
        assertThat(endingWithOneLine()).isEmpty();
    }

    @Test
    void starvedNodesAreNoExcuseForALateOutcome() {
        story.call(APPENDER, PENDING)
                .fault(60, "starve", "s0", "s1", "s2")
                .after(31)
                .find(ID, STILL_PENDING);
        assertThat(endingWithOneLine()).containsExactly(Promise.ANSWER);
    }

    @Test
    void workMayFailInTimeWhileNodesAreStarved() {
        story.after(1).fault(60, "starve", "s0", "s1", "s2").call(APPENDER, standing(500, "failed"));
        assertThat(story.audit().find(ID, standing(200, "failed")).broken()).isEmpty();
    }

    @Test
    void failingValidWorkDoesNotPass() {
        story.call(APPENDER, standing(500, "failed")).audit().find(ID, standing(200, "failed"));
        assertThat(story.broken()).containsExactly(Promise.PROGRESS);
        assertThat(new Report(story.history(), Verdict.on(story.history())).timeline())
                .containsSubsequence("PROGRESS, " + ID, "This one failed as", "status=500");
    }

    @Test
    void blamingAValidFunctionIsCaught() {
        story.call(APPENDER, standing(422, "failed")).audit().find(ID, standing(200, "failed"));
        assertThat(story.broken()).contains(Promise.RIGHT_RESULT);
    }

    @Test
    void soIsBlameThatOnlyALookUpShows() {
        story.call(APPENDER, PENDING).audit().find(ID, HandMade.foundFailed("trap"));
        assertThat(story.broken()).contains(Promise.RIGHT_RESULT);
    }

    @Test
    void aCodeThatNoLongerExistsIsCaughtEvenIfItsFunctionIsMeantToFail() {
        story.call(probe(ID, step(FAIL, "")), PENDING).audit().find(ID, HandMade.foundFailed("replay_diverged"));
        assertThat(story.broken()).containsExactly(Promise.RIGHT_RESULT);
    }

    @Test
    void aStatusThatContradictsItsStateIsCaught() {
        story.call(APPENDER, standing(503, "unknown"));
        assertThat(endingWithOneLine()).containsExactly(Promise.EXPLICIT);
    }

    private Set<Promise> endingWithOneLine() {
        return story.audit().find(ID, APPENDED).endsAs(LOG, 1, ID).broken();
    }
}
