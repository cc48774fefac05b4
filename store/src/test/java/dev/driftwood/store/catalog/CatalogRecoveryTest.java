package dev.driftwood.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every group is revived from a replica that missed the last changes, which some node or mirror still has. */
class CatalogRecoveryTest {
    private static final CatalogSection<BytesValue> SECTION = new CatalogSection<>("things", BytesValue.parser());
    private static final List<GroupRecipient> MIRRORS = List.copyOf(CatalogQuorums.MIRRORS);

    private final Map<GroupRecipient, Group> groups = new HashMap<>();

    private record Group(MemoryTable table, RecoveryEpoch era) {
        ApplyContext context() {
            return new ApplyContext(GroupId.MAP, era.firstIndex(), CommittedMembers.UNKNOWN, HashRange.ALL);
        }
    }

    private final class Node implements GroupCalls {
        final Catalog catalog = new Catalog(this, MonotonicClock.SYSTEM, InstantSource.system());
        volatile List<GroupRecipient> unreachable = List.of();

        Node without(List<GroupRecipient> silent) {
            unreachable = silent;
            return this;
        }

        void put(String name, int bytes) {
            var value = BytesValue.of(ByteString.copyFrom(new byte[bytes]));
            change(transaction -> transaction.put(SECTION, name, value));
        }

        /** No call to a mirror is left under way, where it could outlast a revival. */
        void change(Function<CatalogTransaction, ?> body) {
            List<GroupRecipient> before = unreachable;
            assertThatThrownBy(() -> without(MIRRORS).catalog.change(patiently(), body))
                    .isInstanceOf(StoreException.OutcomeUnknown.class);
            var _ = without(before).catalog.mendMirrors(patiently());
        }

        List<String> names() {
            return catalog.latest(patiently()).list(SECTION).stream()
                    .map(entry -> entry.name())
                    .toList();
        }

        @Override
        public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline)
                throws NotApplied {
            synchronized (groups) {
                assertThat(command.size()).isLessThanOrEqualTo(Groups.MAX_COMMAND_BYTES);
                return new CatalogMachine()
                        .apply(command, reach(to).table(), reach(to).context());
            }
        }

        @Override
        public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline)
                throws NotApplied {
            synchronized (groups) {
                return new CatalogMachine()
                        .query(query, reach(to).table(), reach(to).context());
            }
        }

        private Group reach(GroupRecipient group) throws NotApplied {
            if (unreachable.contains(group)) {
                throw new NotApplied("it has no majority");
            }
            return Objects.requireNonNull(groups.get(group));
        }
    }

    @BeforeEach
    void found() {
        CatalogQuorums.ALL.forEach(group -> groups.put(group, new Group(new MemoryTable(), new RecoveryEpoch(0))));
    }

    @Test
    void aLostRemovalDoesNotComeBackWithTheNextChangeOfANodeThatSawIt() {
        var survivor = new Node();
        survivor.put("bucket", 1);
        Runnable revival = leaveReplicasBehind(CatalogQuorums.ALL);
        survivor.change(transaction -> transaction.remove(SECTION, "bucket"));
        revival.run();
        assertThat(new Node().names()).containsExactly("bucket");

        survivor.put("unrelated", 1);

        assertThat(new Node().names()).containsExactly("bucket", "unrelated");
    }

    @Test
    void aNodeThatSawALostEntryGivesItUpWithItsNextLease() {
        var survivor = new Node();
        Runnable revival = leaveReplicasBehind(CatalogQuorums.ALL);
        survivor.put("key", 1);
        revival.run();

        assertThat(survivor.names()).isEmpty();
    }

    @Test
    void whatOnlyAMirrorThatWasDownHasDoesNotComeBackWithIt() {
        List<GroupRecipient> down = MIRRORS.subList(0, MIRRORS.size() - CatalogQuorums.MIRRORS_TO_READ);
        List<GroupRecipient> others = MIRRORS.subList(down.size(), MIRRORS.size());
        Runnable revival = leaveReplicasBehind(CatalogQuorums.ALL.stream()
                .filter(group -> !down.contains(group))
                .toList());
        new Node().put("key", 1);
        revival.run();
        assertThat(new Node().without(down).names()).isEmpty();

        assertThat(new Node().without(others).names()).isEmpty();
    }

    @Test
    void revivedMirrorsGiveNoLeaseUntilTheyHaveWhatThePrimaryHas() {
        new Node().put("revoked", 1);
        Runnable revival = leaveReplicasBehind(MIRRORS);
        new Node().change(transaction -> transaction.remove(SECTION, "revoked"));
        revival.run();
        Node reader = new Node().without(List.of(CatalogQuorums.PRIMARY));

        assertThatThrownBy(() -> reader.catalog.latest(Deadline.after(Duration.ofSeconds(1))))
                .isInstanceOf(StoreException.Unavailable.class);

        assertThat(new Node().catalog.mendMirrors(patiently())).isTrue();
        assertThat(reader.names()).isEmpty();
    }

    @Test
    void aCatalogThatTakesSeveralCommandsIsCarriedOverWhole() {
        var writer = new Node();
        Runnable revival = leaveReplicasBehind(List.of(CatalogQuorums.PRIMARY));
        IntStream.range(0, 60).forEach(i -> writer.put("blob" + i, 30 << 10));
        revival.run();

        var reader = new Node();
        assertThat(reader.names()).hasSize(60);
        assertThat(reader.catalog.lastKnown().hasReached(new RecoveryEpoch(0).next(0)))
                .isTrue();
    }

    /** Returns what revives those groups from replicas that have heard nothing since this call. */
    private Runnable leaveReplicasBehind(List<GroupRecipient> which) {
        var revived = new HashMap<GroupRecipient, Group>();
        synchronized (groups) {
            groups.forEach((id, group) ->
                    revived.put(id, new Group(group.table().copy(), group.era().next(0))));
        }
        revived.keySet().retainAll(which);
        return () -> {
            synchronized (groups) {
                groups.putAll(revived);
            }
        };
    }

    private static Deadline patiently() {
        return Deadline.after(Duration.ofSeconds(60));
    }
}
