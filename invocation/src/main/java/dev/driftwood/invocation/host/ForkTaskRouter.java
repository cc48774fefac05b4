package dev.driftwood.invocation.host;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.ContinuationBytes;
import dev.driftwood.continuation.memory.AnonymousMapping;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.TaskRunner;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.home.InvocationRecovery;
import dev.driftwood.invocation.memory.BlockingListener;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.wire.TaskOrder;
import dev.driftwood.invocation.wire.TaskReceipt;
import dev.driftwood.invocation.wire.TaskReport;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The forks whose parents wait on this node, and the way that tasks here report to theirs. Thread-safe. */
public final class ForkTaskRouter implements TaskRunner {
    private static final Rpc<TaskReport, TaskReceipt> REPORT =
            Rpc.of("task.report", TrafficClass.CONTINUATION, TaskReport.parser(), TaskReceipt.parser());

    private static final int MAX_AT_ONCE = 8;

    /** The copies of one fork take at most this part of the node's budget, unless a single copy is larger. */
    private static final int BUDGET_OVER_COPIES = 8;

    /** The pool spills a smaller parent by itself, when its tasks need the room. */
    private static final int BUDGET_OVER_RESIDENT_PARENT = 4;

    private static final int BUDGET_OVER_RESIDENT_COPY = 3;

    /** Running a task again that is only slow to be heard would make a lagging node lag more. */
    private static final int LAGS_IN_PATIENCE = 8;

    private final Transport transport;
    private final Budget memory;
    private final Map<Long, TaskInbox> inboxesByRun = new ConcurrentHashMap<>();
    private volatile @Nullable AttemptExecutor host;

    public ForkTaskRouter(Transport transport, Budget memory) {
        this.transport = transport;
        this.memory = memory;
        transport.serve(REPORT, (report, _) -> {
            TaskInbox inbox = inboxesByRun.get(report.getRun());
            return TaskReceipt.newBuilder()
                    .setIsWanted(inbox != null && inbox.add(report))
                    .build();
        });
    }

    public void startOn(AttemptExecutor node) {
        host = node;
    }

    /** A parent waits on disk if three of its heaps would not fit. If two would hardly fit, its tasks are copied from there, which is slower. */
    @Override
    public Optional<Copies> copy(Attempt parent, Continuation rest) {
        int size = rest.encodedBytes();
        long bytesOfACopy = Math.max(size, rest.residentBytes());
        GuestMemoryLease lodger = parent.lodger().orElseThrow();
        boolean isLarge = bytesOfACopy > memory.capacityBytes() / BUDGET_OVER_RESIDENT_PARENT;
        Optional<ContinuationBytes> onDisk = isLarge ? GuestMemoryLease.spill(rest) : Optional.empty();
        if (onDisk.isPresent() && bytesOfACopy > memory.capacityBytes() / BUDGET_OVER_RESIDENT_COPY) {
            lodger.keepsForTasks(0);
            return Optional.of(new EncodedCopies(parent, onDisk.get(), bytesOfACopy, Optional.empty()));
        } else if (!lodger.tryReserve(size)) {
            return Optional.empty();
        }
        lodger.keepsForTasks(size + (isLarge && onDisk.isEmpty() ? rest.residentBytes() : 0));
        // An allocator would keep these pages after the fork, outside every budget.
        var mapping = new AnonymousMapping(size);
        var copies = new EncodedCopies(parent, ContinuationBytes.of(mapping.bytes()), bytesOfACopy, Optional.of(() -> {
            mapping.close();
            lodger.release(size);
        }));
        try {
            rest.encodeTo(mapping.bytes());
            return Optional.of(copies);
        } catch (RuntimeException e) {
            copies.close();
            throw e;
        }
    }

    @Override
    public boolean report(Attempt task, TaskReport.Builder report) {
        TaskOrder order = task.task().orElseThrow();
        NodeId parent = NodeId.parse(order.getParent());
        TaskReport numbered = report.setRun(order.getRun()).build();
        Deadline deadline = Deadline.after(InvocationRecovery.QUIET);
        try {
            if (numbered.getKindCase() == TaskReport.KindCase.KIND_NOT_SET) {
                return transport.call(parent, REPORT, numbered, deadline).getIsWanted();
            }
            // The task is over, so it has no use for an answer.
            transport.tell(parent, REPORT, numbered, deadline);
            return false;
        } catch (CallFailed _) {
            // If the parent hears nothing more, it runs the task again.
            return true;
        }
    }

    private final class EncodedCopies implements Copies {
        private final AttemptExecutor node = Objects.requireNonNull(host);
        private final TaskInbox inbox;
        private final List<Long> runs = new ArrayList<>();
        private final GuestMemoryLease lodger;
        private final BlockingListener.Stall awaiting;

        private final ForkedHeap heap;
        private final long bytesOfACopy;

        EncodedCopies(Attempt parent, ContinuationBytes encoded, long bytesOfACopy, Optional<Runnable> freeEncoded) {
            this.bytesOfACopy = bytesOfACopy;
            lodger = parent.lodger().orElseThrow();
            Deadline latest = Deadline.after(parent.journey().clock(), InvocationDeadline.GIVE_UP_AFTER);
            heap = new ForkedHeap(
                    payer -> node.restore(parent.request().getCode(), encoded, payer),
                    encoded.size(),
                    lodger,
                    () -> parent.deadline()
                            .map(InvocationDeadline::moment)
                            .orElse(latest)
                            .remaining(),
                    freeEncoded);
            inbox = new TaskInbox(lodger);
            awaiting = lodger.awaitTasks();
        }

        @Override
        public int width() {
            return node.hasRoom()
                    ? Math.clamp(memory.capacityBytes() / BUDGET_OVER_COPIES / bytesOfACopy, 1, MAX_AT_ONCE)
                    : 1;
        }

        @Override
        public TaskOrder.Builder newOrder() {
            runs.add(ThreadLocalRandom.current().nextLong());
            inboxesByRun.put(runs.getLast(), inbox);
            return TaskOrder.newBuilder().setParent(transport.self().toString()).setRun(runs.getLast());
        }

        @Override
        public void start(Attempt task) {
            node.startTask(task, heap::copyFor, lodger);
        }

        @Override
        public Optional<GuestMemoryLease.Excess> lackToShare() {
            return Optional.of(new GuestMemoryLease.Excess(
                            BUDGET_OVER_RESIDENT_COPY * bytesOfACopy, memory.capacityBytes()))
                    .filter(_ -> !heap.canShare());
        }

        @Override
        public <T, R> List<R> inParallel(List<T> items, Function<T, R> work) {
            return items.stream()
                    .gather(Gatherers.mapConcurrent(MAX_AT_ONCE, work))
                    .toList();
        }

        @Override
        public void forget(TaskOrder order) {
            inboxesByRun.remove(order.getRun());
        }

        @Override
        public Optional<TaskReport> await(Duration patience) {
            return inbox.await(patience);
        }

        @Override
        public boolean awaitRoom() {
            return lodger.awaitRoom();
        }

        @Override
        public Duration patience() {
            return InvocationRecovery.QUIET.plus(node.lag().multipliedBy(LAGS_IN_PATIENCE));
        }

        @Override
        public long nanoTime() {
            return System.nanoTime();
        }

        @Override
        public void close() {
            runs.forEach(inboxesByRun::remove);
            inbox.close();
            awaiting.close();
            heap.close();
        }
    }
}
