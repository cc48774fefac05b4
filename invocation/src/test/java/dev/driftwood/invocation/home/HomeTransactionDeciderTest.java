package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.MemoryCluster;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.commit.OtherShardSilent;
import dev.driftwood.store.commit.StagedRowResolver;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.commit.TransactionDecider.State;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.RoundRows;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A caller meets the row of a transaction that another key decides. All shards would answer it, whatever the breaker believes. */
class HomeTransactionDeciderTest {
    private static final KeyHash HOME = KeyHash.of("id");
    private static final ObjectName DECIDING = ObjectName.parse("box/deciding");

    private final MemoryCluster cluster = new MemoryCluster();

    @Test
    void aDecidingShardThatIsKnownToBeDownIsNotWaitedFor() {
        assertThatThrownBy(() -> resolveWithout(DECIDING.hash()))
                .isInstanceOfSatisfying(
                        StoreException.Unavailable.class,
                        failure -> assertThat(OtherShardSilent.behind(failure).map(OtherShardSilent::shard))
                                .contains(DECIDING.hash()));
    }

    @Test
    void theHomeOfSuchARoundIsNotNeeded() {
        assertThat(resolveWithout(HOME)).isEqualTo(State.OPEN);
    }

    private State resolveWithout(KeyHash dead) {
        var transactions = new HomeTransactionDecider(cluster.homes, LookUps.breakerWithADeadShardFor(Set.of(dead)));
        RoundRows rows = RoundRows.newBuilder()
                .setRound(new Transaction(HOME, 1, 1, 0, 0).decidedBy(DECIDING).toWire())
                .addNames("box/staged")
                .build();
        return new StagedRowResolver(cluster, transactions)
                .resolve(rows, Deadline.after(cluster.clock, Duration.ofSeconds(1)));
    }
}
