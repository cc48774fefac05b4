package dev.driftwood.lab.chaos.check;

import static dev.driftwood.lab.chaos.check.HandMade.MISSING;
import static dev.driftwood.lab.chaos.check.HandMade.SILENCE;
import static dev.driftwood.lab.chaos.check.HandMade.digest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Reply.Problem;
import dev.driftwood.lab.chaos.history.Reply.Saved;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Request.Get;
import dev.driftwood.lab.chaos.history.Request.Put;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ObjectChecksTest {
    private static final String KEY = "b/key";

    private final HandMade story = new HandMade().put(KEY, "old", new Saved(1));

    @Test
    void aSlowWriteMayBeSeenAtAnyTimeWithinItsSpan() {
        story.call(new Put(KEY, digest("new"), Request.ALWAYS), new Saved(2), 5)
                .get(KEY, 1, "old")
                .get(KEY, 2, "new")
                .get(KEY, 2, "new");
        assertThat(endingAs(2, "new")).isEmpty();
    }

    @Test
    void butNotUnseenAgain() {
        story.call(new Put(KEY, digest("new"), Request.ALWAYS), new Saved(2), 5)
                .get(KEY, 2, "new")
                .get(KEY, 1, "old");
        assertThat(endingAs(2, "new")).containsExactly(Promise.LINEARIZABLE);
    }

    @Test
    void aStaleReadIsCaughtAndItsStoryTold() {
        story.fault(9, "pause", "s1").put(KEY, "new", new Saved(2)).get(KEY, 1, "old");
        assertThat(endingAs(2, "new")).containsExactly(Promise.LINEARIZABLE);

        var report = new Report(story.history(), Verdict.on(story.history()));
        assertThat(report.summary()).contains("wrote version 2, and only afterwards Get at s0 read version 1");
        assertThat(report.timeline())
                .containsSubsequence("LINEARIZABLE", ">>> pause [s1]", "Saved[version=2]", "version 1, 50 bytes");
    }

    @Test
    void aReadFromTheFutureIsCaught() {
        story.get(KEY, 2, "new").put(KEY, "new", new Saved(2));
        assertThat(endingAs(2, "new")).containsExactly(Promise.LINEARIZABLE);
    }

    @Test
    void aVersionThatIsUsedTwiceIsCaught() {
        story.put(KEY, "new", new Saved(1));
        assertThat(endingAs(1, "old")).containsExactly(Promise.LINEARIZABLE);
    }

    @Test
    void aLostWriteIsCaught() {
        story.put(KEY, "new", new Saved(2));
        assertThat(endingAs(1, "old")).containsExactly(Promise.SAVED);
    }

    @Test
    void aLostObjectIsCaught() {
        assertThat(story.audit().call(new Get(KEY), MISSING).broken()).containsExactly(Promise.SAVED);
    }

    @Test
    void anObjectThatCannotBeReadAtTheEndIsCaught() {
        assertThat(story.audit().call(new Get(KEY), new Problem(503, "")).broken())
                .containsExactly(Promise.SAVED);
    }

    @Test
    void changedBytesAreCaught() {
        assertThat(endingAs(1, "rot")).containsExactly(Promise.SAVED);
    }

    @Test
    void aWriteInDoubtMayApplyMuchLater() {
        story.put(KEY, "doubt", new Problem(504, ""))
                .put(KEY, "never", SILENCE)
                .put(KEY, "new", new Saved(2))
                .get(KEY, 2, "new");
        assertThat(endingAs(3, "doubt")).isEmpty();
    }

    @Test
    void butNotTwice() {
        story.put(KEY, "doubt", SILENCE).get(KEY, 2, "doubt").put(KEY, "new", new Saved(3));
        assertThat(endingAs(4, "doubt")).containsExactly(Promise.ONCE);
    }

    @Test
    void aRefusedWriteThatAppliesIsCaught() {
        story.put(KEY, "refused", new Problem(503, ""));
        assertThat(endingAs(2, "refused")).containsExactly(Promise.ONCE);
    }

    @Test
    void twoWinnersOfOneConditionAreCaught() {
        story.call(new Put(KEY, digest("one"), 1), new Saved(2), 3).call(new Put(KEY, digest("two"), 1), new Saved(3));
        assertThat(endingAs(3, "two")).containsExactly(Promise.LINEARIZABLE);
    }

    @Test
    void creatingWhatExistsIsCaught() {
        story.call(new Put(KEY, digest("new"), Request.IF_ABSENT), new Saved(2));
        assertThat(endingAs(2, "new")).containsExactly(Promise.LINEARIZABLE);
    }

    @Test
    void aConditionThatFailsWithoutCauseIsCaught() {
        story.call(new Put(KEY, digest("new"), 1), new Problem(412, ""));
        assertThat(endingAs(1, "old")).containsExactly(Promise.LINEARIZABLE);
    }

    @Test
    void aDeletedObjectThatReturnsIsCaught() {
        story.call(new Request.Delete(KEY), new Saved(2));
        assertThat(endingAs(1, "old")).containsExactly(Promise.SAVED);
    }

    @Test
    void anOldDeleteDoesNotExplainAMissingObject() {
        story.call(new Request.Delete(KEY), new Saved(2))
                .put(KEY, "new", new Saved(3))
                .call(new Get(KEY), MISSING);
        assertThat(endingAs(3, "new")).containsExactly(Promise.LINEARIZABLE);
    }

    @Test
    void aListingThatLeavesOutASavedObjectIsCaught() {
        story.call(new Request.Listing("b/"), new Reply.Listed(Map.of()));
        assertThat(endingAs(1, "old")).containsExactly(Promise.LINEARIZABLE);
    }

    @Test
    void aListingOfWhatNobodyWroteIsCaught() {
        story.call(new Request.Listing("b/"), new Reply.Listed(Map.of(KEY, 50L, "b/ghost", 50L)));
        assertThat(endingAs(1, "old")).containsExactly(Promise.LINEARIZABLE);
    }

    @Test
    void twoReplicasInOneRackAreCaught() {
        endingAs(1, "old");
        story.call(new Request.Replicas(KEY), new Reply.Holders(List.of("s0", "s1", "s3")));
        assertThat(story.broken()).containsExactly(Promise.REPLICATED);
    }

    @Test
    void aHolderThatDoesNotServeIsCaught() {
        endingAs(1, "old");
        story.call(new Request.Replicas(KEY), new Reply.Holders(List.of("s1", "s2", "s3")));
        assertThat(story.broken()).containsExactly(Promise.REPLICATED);
    }

    @Test
    void aPausedNodeMayBeSilent() {
        story.fault(20, "pause", "s0").call(new Get(KEY), SILENCE, 15);
        assertThat(endingAs(1, "old")).isEmpty();
    }

    @Test
    void aNodeThatIsCutOffMayNot() {
        story.fault(20, "cut_rack", "s0").call(new Get(KEY), SILENCE, 15);
        assertThat(endingAs(1, "old")).containsExactly(Promise.EXPLICIT);
    }

    @Test
    void aWrongByteInARangeIsCaught() {
        story.call(new Request.Download(KEY, 3, 9), new Reply.Found(1, digest("odd"), null, null));
        assertThat(endingAs(1, "old")).containsExactly(Promise.SAVED);
    }

    @Test
    void aRevokedKeyMayNotEvenLearnThatAnObjectIsMissing() {
        story.call(new Request.Trespass("b/none"), new Problem(403, ""));
        story.call(new Request.Trespass("b/none"), MISSING);
        assertThat(endingAs(1, "old")).containsExactly(Promise.EXPLICIT);
    }

    @Test
    void aWrongOutputIsCaught() {
        story.call(new Get(KEY), new Reply.Found(1, digest("old"), null, "not a picture"));
        assertThat(endingAs(1, "old")).containsExactly(Promise.RIGHT_RESULT);
    }

    @Test
    void aNodeThatDiesIsCaught() {
        story.incident("s2");
        assertThat(endingAs(1, "old")).containsExactly(Promise.BOUNDED);
    }

    @Test
    void refusingMostRequestsDoesNotPass() {
        for (int i = 0; i < 20; i++) {
            story.call(new Get(KEY), new Problem(503, ""));
        }
        assertThat(endingAs(1, "old")).containsExactlyInAnyOrder(Promise.ISOLATED, Promise.PROGRESS);
    }

    private Set<Promise> endingAs(long version, String name) {
        return story.audit().endsAs(KEY, version, name).broken();
    }
}
