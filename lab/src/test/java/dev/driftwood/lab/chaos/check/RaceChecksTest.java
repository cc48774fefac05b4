package dev.driftwood.lab.chaos.check;

import static dev.driftwood.lab.chaos.check.HandMade.MISSING;
import static dev.driftwood.lab.chaos.check.HandMade.SILENCE;
import static dev.driftwood.lab.chaos.check.HandMade.digest;
import static dev.driftwood.lab.chaos.check.HandMade.step;
import static dev.driftwood.lab.chaos.history.Script.Action.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply.Write;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Request.Invoke;
import dev.driftwood.lab.chaos.history.Script;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The checks of clients that race, and of the replicas at the end. */
class RaceChecksTest {
    private static final String KEY = "b/key";
    private static final Reply DONE = new Reply.Saved(0);
    private static final Request COMPLETE = new Request.Complete(KEY, digest("x"));
    private static final List<String> VOTERS = List.of("s0", "s1", "s2");

    private final HandMade story = new HandMade();

    @Test
    void aBucketThatIsDeletedAlthoughAWriteWasSavedIsCaught() {
        story.call(new Request.DeleteBucket("b"), DONE, 2).put(KEY, "x", new Reply.Saved(1));
        story.after(5).call(new Request.CreateBucket("b"), DONE);
        assertThat(story.audit().endsAs(KEY, 1, "x").broken()).containsExactly(Promise.SAVED);
    }

    @Test
    void aWriteAfterARefusedDeletionOrANewCreationIsFine() {
        story.call(new Request.DeleteBucket("b"), DONE).call(new Request.CreateBucket("b"), DONE);
        story.put(KEY, "x", new Reply.Saved(1)).call(new Request.DeleteBucket("b"), new Reply.Problem(409, ""));
        assertThat(story.audit().endsAs(KEY, 1, "x").broken()).isEmpty();
    }

    @Test
    void anUploadMayBeCompletedAgainButNotAsAnotherVersion() {
        story.call(COMPLETE, SILENCE).get(KEY, 1, "x").call(COMPLETE, new Reply.Saved(1));
        story.call(COMPLETE, new Reply.Saved(1)).call(new Request.Abort(KEY), MISSING);
        assertThat(story.audit().endsAs(KEY, 1, "x").broken()).isEmpty();

        assertThat(story.call(COMPLETE, new Reply.Saved(2)).broken()).containsExactly(Promise.ONCE);
    }

    @Test
    void anUploadThatIsBothCompletedAndAbortedIsCaught() {
        story.call(COMPLETE, new Reply.Saved(1)).call(new Request.Abort(KEY), DONE);
        assertThat(story.audit().endsAs(KEY, 1, "x").broken()).containsExactly(Promise.ONCE);
    }

    @Test
    void soIsAnAbortedOneThatAppears() {
        story.call(COMPLETE, SILENCE).call(new Request.Abort(KEY), DONE);
        assertThat(story.audit().endsAs(KEY, 1, "x").broken()).containsExactly(Promise.ONCE);
    }

    @Test
    void twoHoldersOfALockThatFindTheSameCountAreCaught() {
        story.audit();
        count("one", "0", new Write(KEY, 1));
        count("two", "1", new Write(KEY, 2));
        assertThat(story.broken()).isEmpty();

        count("three", "1", new Write(KEY, 3));
        assertThat(story.broken()).containsExactly(Promise.LINEARIZABLE);
    }

    @Test
    void replicasThatAreAlikeOrAtDifferentEntriesPass() {
        replica("s0", 9, 1, "x", VOTERS).add(new Event.Replica("g", "s1", 8, 2, Map.of(), VOTERS, VOTERS));
        assertThat(replica("s2", 9, 1, "x", VOTERS).broken()).isEmpty();
    }

    @Test
    void replicasWithDifferentEntriesAreCaught() {
        replica("s0", 9, 1, "x", VOTERS);
        assertThat(replica("s1", 9, 2, "x", VOTERS).broken()).containsExactly(Promise.ALIKE);
    }

    @Test
    void soAreReplicasWithDifferentRows() {
        replica("s0", 9, 1, "x", VOTERS);
        assertThat(replica("s1", 9, 1, "y", VOTERS).broken()).containsExactly(Promise.ALIKE);
    }

    @Test
    void soIsALogThatNamesOtherVotersThanTheMap() {
        assertThat(replica("s0", 9, 1, "x", List.of("s0", "s1", "s3")).broken()).containsExactly(Promise.ALIKE);
    }

    private void count(String id, String printed, Write... writes) {
        var request = new Invoke(id, Invoke.COUNTER, new Script(id, List.of(step(WRITE, id, KEY)), 0), false, null);
        story.call(request, new Standing(200, "succeeded", printed, List.of(writes), "", 1, ""));
    }

    private HandMade replica(String member, long index, long entries, String row, List<String> votersInLog) {
        return story.add(new Event.Replica("g", member, index, entries, Map.of(2, digest(row)), votersInLog, VOTERS));
    }
}
