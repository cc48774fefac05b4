package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.CommitResult;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.commit.KeyState;
import dev.driftwood.store.commit.LockAnswer;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.shard.ShardView;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node {@code a} leads. */
class TurnsTest extends StoreScenario {
    private static final KeyEdit LINE =
            new KeyEdit.Append(List.of(new ContentPiece.Bytes(ByteString.copyFromUtf8("x"))));

    @BeforeEach
    void lead() {
        a.groups().lead();
    }

    @Test
    void rivalsWhoTakeTurnsEachCommitAtTheFirstTry() {
        List<Node> nodes = List.of(a, b, c, outsider);

        List<CommitResult> results = IntStream.rangeClosed(1, 32)
                .boxed()
                .gather(Gatherers.mapConcurrent(32, holder -> {
                    Node node = nodes.get(holder % nodes.size());
                    return append(node, take(node, holder, holder % 2 == 0), holder);
                }))
                .toList();

        assertThat(results).allMatch(CommitResult.Applied.class::isInstance);
        assertThat(a.read(NAME)).hasSize(32);
    }

    @Test
    void aTurnBeginsAfterTheCommitsThatAreUnderWay() {
        Transaction transaction = rig.homes.open();
        var blind = ChangeSet.of(List.of(new Change(NAME, Optional.empty(), LINE, 0)));
        b.store().commits().prepare(blind, deadline()).stage(transaction, 0, Optional.empty(), deadline());
        rig.homes.commit(transaction);

        assertThat(append(c, take(c, 1, true), 1)).isInstanceOf(CommitResult.Applied.class);
        assertThat(a.read(NAME)).hasSize(2);
    }

    @Test
    void aTurnThatIsNeverEndedHoldsAPlainWriteBackForItsWholeLease() {
        Deadline earliestEnd = Deadline.after(KeyLock.USUAL_LEASE);
        var _ = take(b, 1, true);

        eventually().ignoreException(StoreException.Unavailable.class).until(() -> {
            var _ = c.store().write(putting(new byte[1]), deadline());
            return true;
        });

        assertThat(earliestEnd.hasPassed()).isTrue();
    }

    @Test
    void aNodeThatCannotReachTheLeaderGetsItsTurnsByWayOfAFollower() {
        outsider.groups().reachLeaderOnlyBy(b.transport().self());
        var secondKey = new KeyLock(1, 1, true, false);

        eventually()
                .until(() -> outsider.store().lookUpInTurn(NAME, secondKey, deadline()) instanceof LockAnswer.Granted);
    }

    @Test
    void waitersAndHoldersLeaveNothingInTheLog() {
        long before = rig.log.proposedBytes();

        var _ = take(b, 1, true);
        var _ = c.store().lookUpInTurn(NAME, new KeyLock(2, 2, false, true), deadline());

        assertThat(rig.log.proposedBytes()).isEqualTo(before);
        assertThat(rig.log.view(ShardView::stagedKeys)).isEmpty();
    }

    private static KeyState take(Node node, long holder, boolean hasLost) {
        var turn = new KeyLock(holder, holder, false, hasLost);
        while (true) {
            if (node.store().lookUpInTurn(NAME, turn, deadline()) instanceof LockAnswer.Granted(var key)) {
                return key;
            }
        }
    }

    private CommitResult append(Node node, KeyState key, long holder) {
        var change = new Change(NAME, Optional.of(key.stamp()), LINE, key.nextVersion());
        return node.store()
                .commits()
                .prepare(new ChangeSet(List.of(change), Map.of(), List.of(), holder), deadline())
                .commitOne(rig.homes.open(), 0, () -> deadline());
    }
}
