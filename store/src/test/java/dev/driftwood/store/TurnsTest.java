package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.CommitResult;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.commit.KeyState;
import dev.driftwood.store.commit.KeyTurn;
import dev.driftwood.store.commit.Round;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.FileService;
import dev.driftwood.store.shard.ShardView;
import dev.driftwood.store.wire.Ticket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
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
        Round round = rig.homes.open();
        var blind = ChangeSet.of(List.of(new Change(NAME, Optional.empty(), LINE, 0)));
        b.store().commits().prepare(blind, deadline()).stage(round, 0, Optional.empty(), deadline());
        rig.homes.commit(round);

        assertThat(append(c, take(c, 1, true), 1)).isInstanceOf(CommitResult.Applied.class);
        assertThat(a.read(NAME)).hasSize(2);
    }

    @Test
    void aTurnThatBarsOthersHoldsAPlainWriteBackUntilItIsEnded() {
        var _ = take(b, 1, true);
        assertThatThrownBy(() -> c.store().write(putting(new byte[1]), Deadline.after(Duration.ofMillis(200))))
                .isInstanceOf(StoreException.class);
        assertThat(a.store().open(NAME, deadline())).isEmpty();

        b.store().endTurn(NAME, 1);

        eventually().until(() -> rig.log.view(ShardView::stagedKeys).isEmpty());
    }

    @Test
    void aCallerWhoseTurnDoesNotComeGoesAheadOutOfTurn() {
        var _ = take(b, 1, false);

        KeyState key =
                c.store().lookUpInTurn(NAME, new KeyTurn(2, KeyTurn.LONGEST_LEASE, Duration.ZERO, false), deadline());

        assertThat(append(c, key, 2)).isInstanceOf(CommitResult.Applied.class);
    }

    @Test
    void aWaiterWhoseTurnIsEndedLeavesTheQueueWithoutTakingIt() {
        var _ = take(b, 1, false);
        var second = CompletableFuture.supplyAsync(() -> take(c, 2, true), Thread::startVirtualThread);

        eventually().until(() -> {
            var _ = take(b, 1, false);
            c.store().endTurn(NAME, 2);
            return second.isDone();
        });

        assertThat(rig.log.view(ShardView::stagedKeys)).as("its reservation").isEmpty();
    }

    @Test
    void aTurnOutlastsItsLeaseWhileItsHolderQueuesForAnother() throws InterruptedException {
        ObjectName other = ObjectName.system("other");
        var slow = new KeyTurn(9, KeyTurn.LONGEST_LEASE, StoreRig.PATIENCE, false);
        var holder = new KeyTurn(1, KeyTurn.LONGEST_LEASE, StoreRig.PATIENCE, false);
        var _ = c.store().lookUpInTurn(other, slow, deadline());
        KeyState key = b.store().lookUpInTurn(NAME, holder, deadline());
        Thread queuing = Thread.startVirtualThread(() -> b.store().lookUpInTurn(other, holder, deadline()));
        var seenByTheNext = new AtomicReference<KeyState>();
        Thread next = Thread.startVirtualThread(() -> seenByTheNext.set(take(c, 2, false)));

        Deadline pastTheLease = Deadline.after(KeyTurn.LONGEST_LEASE.plusSeconds(1));
        while (pastTheLease.pause(Duration.ofMillis(200))) {
            var _ = c.store().lookUpInTurn(other, slow, deadline());
        }
        c.store().endTurn(other, slow.holder());
        queuing.join();
        assertThat(append(b, key, 1)).isInstanceOf(CommitResult.Applied.class);

        next.join();
        assertThat(seenByTheNext).hasValue(a.store().lookUp(NAME, deadline()));
    }

    @Test
    void aWaiterWhoseNodeHasDiedIsNotGivenItsTurn() {
        var _ = take(b, 1, false);
        var isAtTheLeader = new AtomicBoolean();
        var hasDied = new CompletableFuture<Boolean>();
        a.groups().beforeEachLocalRead(() -> {
            isAtTheLeader.set(true);
            var _ = hasDied.join();
        });
        Thread.startVirtualThread(() -> take(c, 2, true));
        eventually().untilTrue(isAtTheLeader);
        c.kill();
        eventually().until(() -> {
            try {
                a.transport().call(c.id(), FileService.PROGRESS, Ticket.getDefaultInstance(), deadline());
                return false;
            } catch (CallFailed _) {
                return a.transport().isUnresponsive(c.id());
            }
        });

        hasDied.complete(true);
        b.store().endTurn(NAME, 1);
        var _ = take(outsider, 3, false);

        assertThat(rig.log.view(ShardView::stagedKeys)).as("its reservation").isEmpty();
    }

    private static KeyState take(Node node, long holder, boolean barsOthers) {
        return node.store()
                .lookUpInTurn(
                        NAME, new KeyTurn(holder, KeyTurn.LONGEST_LEASE, StoreRig.PATIENCE, barsOthers), deadline());
    }

    private CommitResult append(Node node, KeyState key, long holder) {
        var change = new Change(NAME, Optional.of(key.stamp()), LINE, key.nextVersion());
        return node.store()
                .commits()
                .prepare(new ChangeSet(List.of(change), Map.of(), List.of(), holder), deadline())
                .commitOne(rig.homes.open(), 0, deadline());
    }
}
