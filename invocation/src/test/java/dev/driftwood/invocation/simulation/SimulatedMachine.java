package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.wire.Ledger;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.RecallRequest;
import dev.driftwood.replication.wire.Recollection;
import dev.driftwood.replication.wire.Testify;
import dev.driftwood.replication.wire.Testimony;
import dev.driftwood.replication.wire.Witnessed;
import dev.driftwood.replication.witness.WitnessEnvironment;
import dev.driftwood.replication.witness.WitnessProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A storage node's machine: a disk, and a process that runs the real {@link WitnessProtocol} on it. One number stands for
 * the logs of all its replicas, which is how many entries it has acknowledged.
 */
final class SimulatedMachine {
    static final Duration USUAL_SYNC = Duration.ofMillis(10);

    /** A node that has missed a move needs two rounds to choose and confirm other witnesses. */
    private static final int TICKS_TO_CHANGE_WITNESSES = 3;

    enum State {
        RUNNING,
        /** Its messages wait for it. */
        PAUSED,
        /** Its port is closed, and the machine keeps its memory. */
        KILLED,
        /** Nothing answers at its address, and the machine will have rebooted. */
        POWERED_OFF
    }

    record Disk(Map<String, byte[]> files, int entries, ClusterMap map, Optional<ByteString> bootFile) {}

    Member member;
    State state = State.KILLED;
    Duration longestSync = USUAL_SYNC;
    WitnessExpectations expectations = new WitnessExpectations();

    private final SimulatedCluster cluster;
    private final Timeline time;
    private int entries;

    /** How many of its entries a leader may have counted. */
    private int counted;

    private Optional<ByteString> bootFile = Optional.empty();
    private Map<String, byte[]> files = new HashMap<>();
    private ClusterMap map;
    private boolean isNew = true;
    private boolean wasRestored;
    private boolean hasForgotten;
    private List<NodeId> knowBetter = List.of();
    private @Nullable NodeProcess process;

    SimulatedMachine(SimulatedCluster cluster, Timeline time, Member member, ClusterMap map) {
        this.cluster = cluster;
        this.time = time;
        this.member = member;
        this.map = map;
    }

    NodeId id() {
        return member.id();
    }

    WitnessProtocol protocol() {
        return Objects.requireNonNull(process).protocol;
    }

    boolean mayVote() {
        return state == State.RUNNING && protocol().isCleared() && protocol().isVouchedFor();
    }

    /** Whether this process has voted under the newest map, so that only its witnesses could stop it now. */
    boolean hasKeptRunning() {
        return state == State.RUNNING && Objects.requireNonNull(process).ticksInTouch >= TICKS_TO_CHANGE_WITNESSES;
    }

    /** Its witnesses' replicas may move while it cannot choose others, which is the same as if it had been down. */
    void missChangeOfMap() {
        if (process != null) {
            process.ticksInTouch = 0;
        }
    }

    void start() {
        state = State.RUNNING;
        process = new NodeProcess();
        if (isNew) {
            process.protocol.startWithNewDisk();
        } else {
            process.protocol.startAfterRestart(process.replicas());
        }
        isNew = false;
    }

    /** Writes that have not been synced are lost. */
    void stop(State how) {
        noteCounted();
        bootFile = how == State.POWERED_OFF ? Optional.empty() : bootFile;
        state = how;
        knowBetter = List.of();
        process = null;
    }

    void resume() {
        state = State.RUNNING;
        List<Runnable> waiting = Objects.requireNonNull(process).heldByPause;
        waiting.forEach(task -> time.after(Duration.ZERO, task));
        waiting.clear();
    }

    void learn(ClusterMap newer) {
        if (state == State.RUNNING && newer.epoch() > map.epoch()) {
            map = newer;
            protocol().reportSoon();
        }
    }

    /** Acknowledges an entry if it may, and checks that a disk which has forgotten any never gets that far. */
    void tick(boolean hasEntry) {
        if (!mayVote()) {
            return;
        }
        if (map.epoch() == cluster.map().epoch()
                && !protocol().confirmedWitnesses().isEmpty()) {
            Objects.requireNonNull(process).ticksInTouch++;
        }
        assertThat(hasForgotten)
                .as("old disks: %s votes, having forgotten a promise", id())
                .isFalse();
        noteCounted();
        if (hasEntry) {
            acknowledge();
        }
    }

    Disk copyDisk() {
        return new Disk(Map.copyOf(files), entries, map, bootFile);
    }

    void restore(Disk copy) {
        hasForgotten = counted > copy.entries();
        entries = copy.entries();
        if (cluster.sabotage == Sabotage.KEEP_THE_BOOT_RECORD_ON_THE_DISK) {
            bootFile = copy.bootFile();
        }
        files = new HashMap<>(copy.files());
        map = copy.map();
        wasRestored = true;
        expectations = new WitnessExpectations();
        long counter = saved("ledger", Ledger.parser()).getCounter();
        knowBetter = cluster.machines.stream()
                .filter(other -> other.counterKnownOf(this) > counter)
                .map(SimulatedMachine::id)
                .toList();
    }

    long counterKnownOf(SimulatedMachine subject) {
        return saved("witnessed/" + subject.id(), Testimony.parser()).getCounter();
    }

    private <T> T saved(String file, Parser<T> parser) {
        try {
            return parser.parseFrom(files.getOrDefault(file, new byte[0]));
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    /** Gives a message to the running process. It is never answered if there is none. */
    void deliver(Consumer<WitnessProtocol> handler) {
        NodeProcess receiver = process;
        if (receiver != null) {
            receiver.run(() -> handler.accept(receiver.protocol));
        }
    }

    private void acknowledge() {
        NodeProcess running = Objects.requireNonNull(process);
        entries++;
        if (entries % 2 == 0) {
            // A later leader may count on an acknowledgement that its predecessor did not need.
            protocol().tellLater(running.replicas().getFirst());
        }
        running.entriesByRound.put(
                protocol().promise(running.replicas().getFirst(), Duration.ofMillis(25L * (entries % 3))), entries);
        if (cluster.sabotage == Sabotage.COUNT_A_PROMISE_BEFORE_IT_IS_WITNESSED) {
            counted = entries;
        }
    }

    private void noteCounted() {
        NavigableMap<Long, Integer> waiting = process == null ? new TreeMap<>() : process.entriesByRound;
        while (!waiting.isEmpty() && protocol().isConfirmed(waiting.firstKey())) {
            counted = Math.max(counted, waiting.pollFirstEntry().getValue());
        }
    }

    private final class NodeProcess implements WitnessEnvironment {
        final List<Runnable> heldByPause = new ArrayList<>();
        final NavigableMap<Long, Integer> entriesByRound = new TreeMap<>();
        private final Map<String, Long> syncedBy = new HashMap<>();
        final WitnessProtocol protocol = new WitnessProtocol(this);
        int ticksInTouch;

        @Override
        public NodeId self() {
            return id();
        }

        @Override
        public ClusterMap map() {
            return cluster.asSeenByWitnesses(map);
        }

        @Override
        public List<Progress> replicas() {
            int last = entries - 1;
            return List.of(Progress.newBuilder()
                    .setAcknowledged(last)
                    .setCommitted(-1)
                    .setLastIndex(last)
                    .build());
        }

        @Override
        public void retire(String evidence) {
            assertThat(wasRestored)
                    .as("old disks: the honest disk of %s is never accused, but %s", id(), evidence)
                    .isTrue();
            stop(State.KILLED);
            files = new HashMap<>();
            bootFile = Optional.empty();
            entries = 0;
            counted = 0;
            hasForgotten = false;
            wasRestored = false;
            expectations = new WitnessExpectations();
            isNew = true;
            member = new Member(
                    new NodeId(member.name(), id().disk() + 1), member.role(), member.rack(), member.address());
            start();
        }

        /** Slow machines ask to be replaced as starved ones do, which must cost neither safety nor availability. */
        @Override
        public boolean isStarved() {
            return longestSync.compareTo(USUAL_SYNC) > 0 && id().disk() % 2 == 0;
        }

        @Override
        public long nanoTime() {
            return time.nanos();
        }

        @Override
        public void schedule(Duration delay, Runnable task) {
            time.after(delay, () -> run(task));
        }

        @Override
        public void testify(Address to, Testify request, Duration timeout, Consumer<Optional<Witnessed>> onReply) {
            Consumer<Optional<Witnessed>> checked = reply -> {
                onReply.accept(reply);
                if (process == this
                        && reply.isPresent()
                        && !knowBetter.isEmpty()
                        && request.getTestimony().getSubject().equals(id().toString())) {
                    assertThat(knowBetter)
                            .as("old disks: %s goes on, though it has heard from a witness that knows better", id())
                            .doesNotContain(NodeId.parse(reply.get().getWitness()));
                }
            };
            call(to, timeout, (witness, reply) -> witness.service().testify(request, timeout, reply), checked);
        }

        @Override
        public void recall(
                Address to, RecallRequest request, Duration timeout, Consumer<Optional<Recollection>> onReply) {
            NodeId asker = id();
            call(
                    to,
                    timeout,
                    (witness, reply) -> witness.service().recall(asker, request, reply),
                    (Optional<Recollection> reply) -> onReply.accept(cluster.tamperWith(reply, to)));
        }

        @Override
        public List<Address> seeds() {
            return List.of();
        }

        @Override
        public int randomInt() {
            return Long.hashCode(time.nanos());
        }

        @Override
        public Optional<byte[]> readBootFile() {
            return bootFile.map(ByteString::toByteArray);
        }

        @Override
        public void writeBootFile(byte[] value) {
            bootFile = Optional.of(ByteString.copyFrom(value));
        }

        @Override
        public Optional<byte[]> read(String file) {
            return Optional.ofNullable(files.get(file));
        }

        @Override
        public void sync(String file, byte[] value, Runnable onSynced) {
            long done = Math.max(time.nanos(), syncedBy.getOrDefault(file, 0L))
                    + cluster.upTo(longestSync).toNanos();
            syncedBy.put(file, done);
            schedule(Duration.ofNanos(done - time.nanos()), () -> {
                files.put(file, value);
                onSynced.run();
            });
        }

        private <R> void call(
                Address to,
                Duration timeout,
                BiConsumer<WitnessProtocol, Consumer<Optional<R>>> handler,
                Consumer<Optional<R>> onReply) {
            var isOver = new boolean[1];
            Consumer<Optional<R>> finish = reply -> run(() -> {
                if (!isOver[0]) {
                    isOver[0] = true;
                    onReply.accept(reply);
                }
            });
            SimulatedMachine callee = cluster.machineAt(to);
            Consumer<Optional<R>> answer =
                    reply -> cluster.transmit(callee, SimulatedMachine.this, () -> finish.accept(reply));
            cluster.transmit(SimulatedMachine.this, callee, () -> {
                if (callee.state == State.KILLED) {
                    answer.accept(Optional.empty());
                }
                callee.deliver(witness -> handler.accept(witness, answer));
            });
            time.after(timeout, () -> finish.accept(Optional.empty()));
        }

        void run(Runnable task) {
            if (process == this && state == State.PAUSED) {
                heldByPause.add(() -> run(task));
            } else if (process == this) {
                task.run();
            }
        }
    }
}
