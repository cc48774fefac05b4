package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.InvocationRecord;
import dev.driftwood.invocation.MemoryCluster;
import dev.driftwood.invocation.revival.LostWriteAudit;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.CommitRound;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LostWriteAuditTest {
    private static final ShardId SHARD = new ShardId(1);
    private static final long REVIVED = new RecoveryEpoch(0).next(0).firstIndex();

    private final MemoryHome home = new MemoryHome();
    private final List<String> asked = new ArrayList<>();
    private final LostWriteAudit audit = new LostWriteAudit(
            () -> List.of(home),
            this::map,
            this::isLost,
            new MemoryCluster().commits(),
            home.homes(),
            MonotonicClock.SYSTEM);
    private long votersIndex;
    private boolean isShardDown;

    @Test
    void aSuccessWhoseWriteIsLostBecomesAFailureThatListsWhatIsLeft() throws Exception {
        succeed("whole", "box/kept");
        succeed("partial", "box/kept", "box/lost");
        votersIndex = REVIVED;
        isShardDown = true;
        audit.run();
        isShardDown = false;

        audit.run();

        assertThat(recordOf("whole").state()).isEqualTo(InvocationRecord.State.SUCCEEDED);
        assertThat(recordOf("partial").failure()).hasFieldOrPropertyWithValue("code", "writes_lost");
        assertThat(recordOf("partial").writes()).containsExactly(new InvocationRecord.Write("box/kept", 1));
    }

    @Test
    void aTriggersSuccessThatHasLostAWriteIsListedOnceAmongItsFailures() throws Exception {
        Origin.Builder origin = Origin.newBuilder()
                .setSubscription(7)
                .setVersion(3)
                .setIsDelete(true)
                .addCauses(6)
                .addCauses(7);
        succeed(accept(Request.newBuilder().setId("whole").setOrigin(origin.setObject("box/a"))), "box/kept");
        Entry partial = succeed(
                accept(Request.newBuilder().setId("partial").setOrigin(origin.setObject("box/b"))),
                "box/kept",
                "box/lost");
        votersIndex = REVIVED;

        audit.run();
        var _ = audit.checked(partial);

        assertThat(Outbox.beside(home.table).events(7, Stage.FAILED, 0))
                .singleElement()
                .satisfies(event -> {
                    assertThat(event)
                            .extracting(Event::getObject, Event::getVersion, Event::getIsDelete, Event::getCausesList)
                            .containsExactly("box/b", 3L, true, List.of(6L));
                    assertThat(event.getFailure().getCode()).isEqualTo("writes_lost");
                    assertThat(event.getFailure().getWritesList()).containsExactly("box/kept");
                });
    }

    @Test
    void aRecordIsCheckedBeforeItIsShownButOnlyAfterARevival() throws Exception {
        Entry entry = succeed("id", "box/lost");
        audit.run();
        assertThat(audit.checked(entry)).isEqualTo(entry);
        assertThat(asked).isEmpty();

        votersIndex = REVIVED;

        assertThat(InvocationRecord.of(audit.checked(entry)).state()).isEqualTo(InvocationRecord.State.FAILED);
        assertThat(recordOf("id").state()).isEqualTo(InvocationRecord.State.FAILED);
    }

    @Test
    void aSuccessIsNotShownWhileARevivedShardThatItWroteToIsSilent() {
        Entry entry = succeed("id", "box/lost");
        votersIndex = REVIVED;
        isShardDown = true;

        assertThatThrownBy(() -> audit.checked(entry)).isInstanceOf(StoreException.Unavailable.class);
    }

    @Test
    void aCallThatEndsOnlyAfterThePassIsCheckedToo() throws Exception {
        Entry.Builder committing = accept("id").toBuilder();
        committing.getRoundBuilder().setPhase(CommitRound.Phase.COMMITTED);
        Entry entry = new LedgerTable.Editor(home.table).update(committing);
        votersIndex = REVIVED;
        audit.run();
        assertThat(isAudited()).isFalse();

        succeed(entry, "box/lost");
        audit.run();

        assertThat(recordOf("id").failure()).hasFieldOrPropertyWithValue("code", "writes_lost");
        assertThat(isAudited()).isTrue();
    }

    private boolean isAudited() {
        return home.homes().isAudited(SHARD, map(), Deadline.after(Duration.ofMinutes(1)));
    }

    private Entry accept(String id) {
        return accept(Request.newBuilder().setId(id));
    }

    private Entry accept(Request.Builder request) {
        return new LedgerTable.Editor(home.table).add(Entry.newBuilder().setRequest(request));
    }

    private Entry succeed(String id, String... keys) {
        return succeed(accept(id), keys);
    }

    private Entry succeed(Entry unfinished, String... keys) {
        return new LedgerTable.Editor(home.table)
                .end(
                        unfinished,
                        Ending.getDefaultInstance(),
                        Stream.of(keys)
                                .map(key -> AppliedWrite.newBuilder()
                                        .setKey(key)
                                        .setVersion(1)
                                        .build())
                                .toList());
    }

    private InvocationRecord recordOf(String id) throws HomeUnreachable {
        return InvocationRecord.of(home.homes().find(id).orElseThrow());
    }

    private boolean isLost(ObjectName name, long version, Deadline deadline) {
        asked.add(name.key());
        if (isShardDown) {
            throw new StoreException.Unavailable("it has no majority", null);
        }
        return name.key().equals("lost");
    }

    private ClusterMap map() {
        var only = new Member(new NodeId("s0", 1), Role.STORAGE, "rack", new Address("machine", 1));
        List<NodeId> voters = List.of(only.id());
        var group = new GroupPlacement(SHARD, false, voters, votersIndex, List.of(), voters, only.id());
        return new ClusterMap(1, 1, List.of(only), List.of(new Shard(SHARD, Long.MIN_VALUE)), List.of(group));
    }
}
