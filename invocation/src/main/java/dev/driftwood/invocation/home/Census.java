package dev.driftwood.invocation.home;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.Era;
import dev.driftwood.cluster.consensus.GroupCalls;
import dev.driftwood.cluster.consensus.GroupFailure;
import dev.driftwood.cluster.consensus.NotApplied;
import dev.driftwood.cluster.consensus.Replica;
import dev.driftwood.cluster.map.ClusterMap;
import dev.driftwood.cluster.map.GroupId;
import dev.driftwood.cluster.map.HashRange;
import dev.driftwood.cluster.map.KeyHash;
import dev.driftwood.cluster.map.MapCache;
import dev.driftwood.cluster.map.ShardId;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.CensusPage;
import dev.driftwood.store.wire.LostSequences;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a revived home ask every shard which of its lost invocations have written there.
 *
 * <p>Why no such id runs again. Home takes no new id from a client until every shard has answered, and it then has an entry for
 * each id that they named. A shard refuses the lost sequences' writes from the command in which it first answers.
 */
public final class Census {
    private static final Logger log = LoggerFactory.getLogger(Census.class);
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final GroupCalls groups;
    private final MapCache maps;
    private final Set<ShardId> underWay = ConcurrentHashMap.newKeySet();

    public Census(GroupCalls groups, MapCache maps) {
        this.groups = groups;
        this.maps = maps;
    }

    static ByteString prefixOf(long hash) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(Long.BYTES).putLong(hash ^ Long.MIN_VALUE).flip());
    }

    /** It never waits. */
    public void review(Replica replica) {
        if (replica.group() instanceof ShardId home
                && Era.of(replica.context().index()).number() > 0
                && replica.isLeader()
                && underWay.add(home)) {
            Thread.startVirtualThread(() -> {
                try {
                    take(home, replica);
                } catch (GroupFailure e) {
                    log.debug("The census of {} will be tried again: {}", home, e.getMessage());
                } finally {
                    underWay.remove(home);
                }
            });
        }
    }

    private void take(ShardId home, Replica replica) throws GroupFailure {
        Era era = Era.of(replica.context().index());
        Counters counters = replica.read(HomeMachine.ID, (view, _) -> new Entries(view).counters());
        if (counters.getEra() < era.number()) {
            tell(home, Command.Lost.newBuilder());
        } else if (counters.getCountedEra() < counters.getEra()) {
            ClusterMap map = maps.current();
            HashRange range = replica.context().range().equals(HashRange.ALL)
                    ? map.rangeOf(home).orElseThrow(() -> new NotApplied("the map does not know " + home))
                    : replica.context().range();
            LostSequences lost = LostSequences.newBuilder()
                    .setFirstAlias(prefixOf(range.first()))
                    .setEndOfAliases(prefixOf(range.last()).concat(ByteString.fromHex("ff")))
                    .setWritersBelow(InvocationNumber.seriesOf(GroupId.MAP, new Era(counters.getEra()), 0))
                    .setFirstSequence(counters.getFirstLost())
                    .build();
            long last = Long.MAX_VALUE;
            do {
                var shard = new KeyHash(last + 1);
                last = Math.min(ask(shard, lost, home), map.rangeAround(shard).last());
            } while (last < Long.MAX_VALUE);
            tell(home, Command.Lost.newBuilder().setCompletesEra(counters.getEra()));
        }
    }

    /** Returns the last hash for which it has answered. */
    private long ask(KeyHash shard, LostSequences lost, ShardId home) throws GroupFailure {
        var command = dev.driftwood.store.wire.Command.newBuilder();
        command.getCensusBuilder().setLost(lost).setFrom(lost.getFirstAlias());
        while (true) {
            ByteString reply =
                    groups.propose(shard, ObjectMachine.ID, command.build().toByteString(), Deadline.after(PATIENCE));
            CensusPage page = Entries.parse(Applied.parser(), reply).getCensus();
            if (page.getAliasesCount() > 0) {
                var ids = Command.Lost.newBuilder();
                page.getAliasesList().forEach(alias -> ids.addIdsBytes(alias.substring(Long.BYTES)));
                tell(home, ids);
            }
            if (page.getNext().isEmpty()) {
                return page.getLastHash();
            }
            command.getCensusBuilder().setFrom(page.getNext());
        }
    }

    private void tell(ShardId home, Command.Lost.Builder lost) throws GroupFailure {
        ByteString command = Command.newBuilder().setLost(lost).build().toByteString();
        groups.propose(home, HomeMachine.ID, command, Deadline.after(PATIENCE));
    }
}
