package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.FileTree;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.StateParity;
import dev.driftwood.replication.state.TableScrub;
import dev.driftwood.replication.wire.Applied;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps trying to get this node's damaged replicas back, each on a thread of its own. An error may pass, and every other copy
 * may be damaged too, so no step gives anything up before what replaces it has been read. The upkeep's thread owns it.
 */
final class DamagedReplicaRepair implements AutoCloseable {
    static final String SCRATCH = "mending";

    private static final Logger log = LoggerFactory.getLogger(DamagedReplicaRepair.class);

    private static final Duration FIRST_PAUSE = Duration.ofMillis(200);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(15);

    /** Until its pauses have grown to this, a group is given time to elect a sound leader, and an error to pass. */
    private static final Duration PAUSE_BEFORE_NEW_STATE = Duration.ofSeconds(3);

    /** An attempt may copy a whole state in vain, so the next waits this many times as long as that took. */
    private static final int REST_OVER_WORK = 2;

    /** A replica that is damaged again within this time carries on with its long pauses. */
    private static final Duration REMEMBERED_FOR = Duration.ofSeconds(30);

    /** @param next completes with when the next one is due */
    private record Attempt(Duration pause, Future<Deadline> next) {}

    /** Work that reads a whole state. It is given a folder to work in, and returns whether it has mended anything. */
    @FunctionalInterface
    private interface LongStep {
        boolean runIn(Path scratch) throws IOException;
    }

    private final ReplicaHost host;
    private final LocalReplicas replicas;
    private final MonotonicClock clock;
    private final Consumer<ReplicaMaintenance.Task> guard;
    private final Path scratch;
    private final ReplicaSalvageService lender;
    private final Map<GroupId, Attempt> attempts = new HashMap<>();
    private final Map<GroupId, Deadline> nextNewState = new ConcurrentHashMap<>();
    private final Map<GroupId, Deadline> nextUseOfParity = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("replica-mending").daemon().factory());

    /** @param guard runs a task, and deals with whatever it throws */
    DamagedReplicaRepair(
            ReplicaHost host, LocalReplicas replicas, MonotonicClock clock, Consumer<ReplicaMaintenance.Task> guard) {
        this.host = host;
        this.replicas = replicas;
        this.clock = clock;
        this.guard = guard;
        scratch = host.identity().stateDir().resolve(SCRATCH);
        lender = new ReplicaSalvageService(host, scratch, clock);
    }

    void serve() {
        lender.serve();
    }

    /** Call it before the disk is cleared. */
    void deleteLeftovers() throws IOException {
        FileTree.delete(scratch);
    }

    void startDueAttempts() {
        lender.deleteAbandonedCopies();
        Set<GroupId> damaged = replicas.damaged();
        attempts.entrySet()
                .removeIf(last -> !damaged.contains(last.getKey()) && isOverdue(last.getValue(), REMEMBERED_FOR));
        for (GroupId group : damaged) {
            Attempt last = attempts.get(group);
            if (last == null || isOverdue(last, Duration.ZERO)) {
                Duration pause = last == null
                        ? FIRST_PAUSE
                        : Collections.min(List.of(last.pause.multipliedBy(2), LONGEST_PAUSE));
                attempts.put(group, new Attempt(pause, threads.submit(() -> {
                    guard.accept(() -> attempt(group, pause.compareTo(PAUSE_BEFORE_NEW_STATE) >= 0));
                    return Deadline.after(clock, pause);
                })));
            }
        }
    }

    @Override
    public void close() {
        threads.close();
        lender.close();
    }

    private boolean isOverdue(Attempt last, Duration by) {
        return last.next.isDone() && clock.nanos() - last.next.resultNow().nanoTime() >= by.toNanos();
    }

    private void attempt(GroupId group, boolean hasWaited) throws IOException {
        var others = new PeerSalvageClient(host, group, clock, threads::isShutdown);
        Optional<LocalReplica> running = replicas.get(group);
        if (running.isPresent()) {
            mendRunning(running.get(), others, hasWaited);
        } else if (!replicas.openIfReadable(group) && host.witnesses().isCleared()) {
            mendClosed(replicas.folder(group), others, hasWaited);
        }
    }

    private void mendRunning(LocalReplica replica, PeerSalvageClient others, boolean hasWaited) throws IOException {
        if (new ReplicaRebuild(replicas, others).run()) {
            return;
        }
        if (TableScrub.passes(replica.state()) || restoreFiles(replica)) {
            replicas.reopen(replica);
        } else if (hasWaited
                && !replaceState(replica.folder(), others, -1)
                && replica.state().isDamaged()) {
            replicas.reopenDespiteDamage(replica);
        }
    }

    private void mendClosed(ReplicaFolder folder, PeerSalvageClient others, boolean hasWaited) throws IOException {
        Optional<Applied> state = stateOf(folder);
        if (state.isPresent()
                && new LogRepair(host, replicas, folder, others).run(state.get())
                && replicas.openIfReadable(folder.group())) {
            return;
        }
        if (new ReplicaRebuild(replicas, others).run()
                || (restoreFiles(folder) && replicas.openIfReadable(folder.group()))) {
            return;
        }
        // If it is the log that is damaged, only a later state helps.
        long leastIndex = state.map(own -> own.getIndex() + 1).orElse(-1L);
        if (hasWaited && !replaceState(folder, others, leastIndex) && state.isEmpty()) {
            replicas.openDespiteDamage(folder.group());
        }
    }

    private Optional<Applied> stateOf(ReplicaFolder folder) throws IOException {
        try {
            return Optional.of(folder.stateIn(host.memory()).applied());
        } catch (DamagedReplicaException _) {
            return Optional.empty();
        }
    }

    private boolean restoreFiles(LocalReplica open) {
        List<Path> live;
        try {
            live = TableScrub.filesOf(open.state()).stream()
                    .map(Path::getFileName)
                    .toList();
        } catch (NotApplied _) {
            return false;
        }
        var parity = new StateParity(open.folder().state());
        return useParity(open.group(), made -> {
            // A compaction may have deleted a file whose parity is still there.
            List<Path> restored = parity.restoreRowsIn(made).stream()
                    .filter(file -> live.contains(file.getFileName()))
                    .toList();
            replicas.whileOpen(open, () -> parity.adopt(restored));
            return !restored.isEmpty();
        });
    }

    private boolean restoreFiles(ReplicaFolder closed) {
        var parity = new StateParity(closed.state());
        return useParity(closed.group(), made -> {
            List<Path> restored = parity.restoreIn(made);
            return !restored.isEmpty() && replicas.whileUnreadable(closed.group(), () -> parity.adopt(restored));
        });
    }

    /** The state may be replaced meanwhile, and a disk that fails this may still allow the other ways. */
    private boolean useParity(GroupId group, LongStep step) {
        try {
            return unlessResting(nextUseOfParity, group, step);
        } catch (IOException | UncheckedIOException e) {
            log.warn("Cannot restore the files of {} from their parity: {}", group, e.toString());
            return false;
        }
    }

    private boolean replaceState(ReplicaFolder folder, PeerSalvageClient others, long leastIndex) throws IOException {
        return unlessResting(
                nextNewState,
                folder.group(),
                made -> new StateRepair(host, folder, others).makeIn(made, leastIndex)
                        && replicas.replacer().replaceState(folder, made));
    }

    private boolean unlessResting(Map<GroupId, Deadline> rests, GroupId group, LongStep step) throws IOException {
        Deadline began = Deadline.after(clock, Duration.ZERO);
        if (!rests.getOrDefault(group, began).hasPassed()) {
            return false;
        }
        Path made = scratch.resolve(Integer.toString(group.value()));
        try {
            return step.runIn(made);
        } finally {
            FileTree.delete(made);
            rests.put(
                    group,
                    Deadline.after(
                            clock,
                            Duration.ofNanos(clock.nanos() - began.nanoTime()).multipliedBy(REST_OVER_WORK)));
        }
    }
}
