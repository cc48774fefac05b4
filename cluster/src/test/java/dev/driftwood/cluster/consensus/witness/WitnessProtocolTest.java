package dev.driftwood.cluster.consensus.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.consensus.wire.Progress;
import dev.driftwood.cluster.consensus.wire.RecallRequest;
import dev.driftwood.cluster.consensus.wire.Recollection;
import dev.driftwood.cluster.consensus.wire.Testify;
import dev.driftwood.cluster.consensus.wire.Testimony;
import dev.driftwood.cluster.consensus.wire.Witnessed;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.ClusterMap;
import dev.driftwood.cluster.map.Member;
import dev.driftwood.cluster.map.Members;
import dev.driftwood.cluster.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Histories that the seeded simulator finds too rarely to guard, played to one node whose peers are scripted. */
class WitnessProtocolTest {
    private static final Duration SYNC = Duration.ofMillis(10);
    private static final Duration A_WHILE = Duration.ofSeconds(5);

    private final ScriptedNode node = new ScriptedNode();
    private final WitnessProtocol protocol = new WitnessProtocol(node);

    @Test
    void onlyAWitnessThatTheDiskNamesCanClearItByAProofOfDowntime() {
        List<NodeId> witnesses = startAndChooseWitnesses();
        NodeId formerWitness = aPeerOtherThan(witnesses);
        var restarted = new WitnessProtocol(node);
        node.events.clear();
        node.isReachable = formerWitness::equals;

        restarted.startAfterRestart(List.of());
        node.runFor(A_WHILE);
        assertThat(restarted.isCleared()).isFalse();

        node.isReachable = witnesses.getFirst()::equals;
        node.runFor(A_WHILE);
        assertThat(restarted.isCleared()).isTrue();
    }

    /** Four nodes in three racks. The relay is in this node's rack, so no shard's voters can be reached without it. */
    @Test
    void aNodeThatReachesItsWitnessesOnlyThroughARelayStillChangesThem() {
        node.map = Members.founded(4, 3);
        protocol.startWithNewDisk();
        node.runFor(A_WHILE);
        Member relay = Members.storage(3, 3);
        assertThat(protocol.confirmedWitnesses()).hasSize(3).contains(relay.id());
        protocol.peers().add(relay.id(), 0);
        node.isReachable = relay.id()::equals;
        node.runFor(A_WHILE);

        node.map = node.map.next(List.of(relay.withDraining(true)), List.of());
        node.runFor(A_WHILE);

        assertThat(protocol.isVouchedFor()).isTrue();
        assertThat(protocol.confirmedWitnesses()).hasSize(2).doesNotContain(relay.id());
    }

    @Test
    void aNodeWithASlowDiskTriesTheRelayAsSoonAsItsCallsAreOverdue() {
        NodeId relay = aPeerOtherThan(startAndChooseWitnesses());
        protocol.peers().add(relay, 0);
        node.syncTime = Duration.ofMillis(700);
        node.runFor(A_WHILE);
        node.isReachable = relay::equals;

        node.runFor(node.syncTime.plus(WitnessLink.SLOW_AFTER).minus(SYNC));
        assertThat(node.relayed).isZero();
        node.runFor(SYNC.multipliedBy(2));
        assertThat(node.relayed).isPositive();
    }

    @Test
    void aBacklogOfTestimoniesIsConfirmedWithinTwoSyncs() {
        String subject = aPeerOtherThan(List.of()).toString();
        var replies = new ArrayList<Optional<Witnessed>>();
        for (int counter = 1; counter <= 8; counter++) {
            var testimony = Testimony.newBuilder().setSubject(subject).setCounter(counter);
            protocol.service()
                    .testify(Testify.newBuilder().setTestimony(testimony).build(), A_WHILE, replies::add);
        }
        assertThat(replies).isEmpty();

        node.runFor(SYNC.multipliedBy(2));

        assertThat(replies).hasSize(8).allMatch(Optional::isPresent);
    }

    private List<NodeId> startAndChooseWitnesses() {
        protocol.startWithNewDisk();
        node.runFor(A_WHILE);
        assertThat(protocol.confirmedWitnesses()).hasSize(WitnessQuorum.FULL_SIZE);
        return protocol.confirmedWitnesses();
    }

    private NodeId aPeerOtherThan(List<NodeId> others) {
        return node.map.groupsOn(node.self()).stream()
                .flatMap(group -> group.hosts().stream())
                .filter(peer -> !peer.equals(node.self()) && !others.contains(peer))
                .findFirst()
                .orElseThrow();
    }

    /** Every peer that it can reach confirms each testimony, relays it if asked to, and claims a proof of downtime. */
    private static final class ScriptedNode implements WitnessEnvironment {
        private record Event(long at, long order, Runnable task) {}

        final PriorityQueue<Event> events =
                new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
        ClusterMap map = Members.founded(12, 6);
        Predicate<NodeId> isReachable = _ -> true;
        Duration syncTime = SYNC;
        int relayed;

        private final Map<String, byte[]> files = new HashMap<>();
        private long now;
        private long order;
        private long diskBusyUntil;

        void runFor(Duration length) {
            long end = now + length.toNanos();
            while (!events.isEmpty() && events.element().at() <= end) {
                Event next = events.remove();
                now = next.at();
                next.task().run();
            }
            now = end;
        }

        @Override
        public NodeId self() {
            return Members.storage(0, 6).id();
        }

        @Override
        public ClusterMap map() {
            return map;
        }

        @Override
        public List<Progress> replicas() {
            return List.of();
        }

        @Override
        public void retire(String evidence) {
            throw new AssertionError(evidence);
        }

        @Override
        public boolean isStarved() {
            return false;
        }

        @Override
        public long nanoTime() {
            return now;
        }

        @Override
        public void schedule(Duration delay, Runnable task) {
            events.add(new Event(now + delay.toNanos(), order++, task));
        }

        @Override
        public void testify(Address to, Testify request, Duration timeout, Consumer<Optional<Witnessed>> onReply) {
            relayed += request.getPassTo().isEmpty() ? 0 : 1;
            Address witness = request.getPassTo().isEmpty() ? to : Address.parse(request.getPassTo());
            var reply = Witnessed.newBuilder()
                    .setWitness(memberAt(witness).toString())
                    .setCounter(request.getTestimony().getCounter());
            answer(to, timeout, reply.build(), onReply);
        }

        @Override
        public void recall(
                Address to, RecallRequest request, Duration timeout, Consumer<Optional<Recollection>> onReply) {
            var reply =
                    Recollection.newBuilder().setNode(memberAt(to).toString()).setProvesDowntime(true);
            answer(to, timeout, reply.build(), onReply);
        }

        @Override
        public void probePort(Address at, Duration timeout, Runnable onClosed) {
            // No port is ever closed.
        }

        @Override
        public Optional<byte[]> read(String file) {
            return Optional.ofNullable(files.get(file));
        }

        @Override
        public void sync(String file, byte[] value, Runnable onSynced) {
            diskBusyUntil = Math.max(now, diskBusyUntil) + syncTime.toNanos();
            schedule(Duration.ofNanos(diskBusyUntil - now), () -> {
                files.put(file, value);
                onSynced.run();
            });
        }

        private <R> void answer(Address from, Duration timeout, R reply, Consumer<Optional<R>> onReply) {
            boolean arrives = isReachable.test(memberAt(from));
            schedule(
                    arrives ? Duration.ofMillis(1) : timeout,
                    () -> onReply.accept(arrives ? Optional.of(reply) : Optional.empty()));
        }

        private NodeId memberAt(Address address) {
            return map.members().stream()
                    .filter(member -> member.address().equals(address))
                    .map(Member::id)
                    .findFirst()
                    .orElseThrow();
        }
    }
}
