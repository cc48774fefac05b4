package dev.driftwood.invocation.host;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.invocation.home.AcceptanceTimes;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.Claim;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sends whose clients wait at this gateway, for the claims and the endings that their attempts bring. Thread-safe. */
public final class WaitingSends {
    private static final int ACCEPTANCES_REMEMBERED = 4096;

    /** What is charged for a waiting client covers such an entry. */
    private static final int UNCHARGED_BYTES = 8 << 10;

    private final HomeClient homes;
    private final Budget memory;
    private final Executor background;

    /** Their runs stay counted until their attempts prove to be alive. */
    private final Cache<SendId, Boolean> refusedUnheard = Caffeine.newBuilder()
            .maximumSize(ACCEPTANCES_REMEMBERED)
            .executor(Runnable::run)
            .build();

    private final Map<SendId, Waiter> waiters = new ConcurrentHashMap<>();

    /** An attempt that is given no number stops, so the number outlasts the reply to a client that does not wait. */
    private final Map<SendId, Acceptance> answered;

    /** @param memory pays for a large ending until its waiter is closed */
    public WaitingSends(HomeClient homes, Budget memory, MonotonicClock clock, Executor background) {
        this.homes = homes;
        this.background = background;
        this.memory = memory;
        answered = Caffeine.newBuilder()
                .maximumSize(ACCEPTANCES_REMEMBERED)
                .expireAfterWrite(AcceptanceTimes.TIME_TO_ACCEPT)
                .ticker(clock::nanos)
                .executor(Runnable::run)
                .<SendId, Acceptance>build()
                .asMap();
    }

    /** Listens for the attempts of this very send. */
    public Waiter expect(PendingSubmission send) {
        var waiter = new Waiter(send);
        waiters.put(SendId.of(send.request()), waiter);
        return waiter;
    }

    public Acceptance claim(Claim claim) {
        var key = new SendId(claim.getId(), claim.getSeed());
        Waiter waiter = waiters.get(key);
        if (refusedUnheard.asMap().remove(key) != null) {
            endEarlyRun(claim.getId(), claim.getSeed());
        }
        return waiter == null
                ? answered.getOrDefault(key, Acceptance.getDefaultInstance())
                : waiter.send.claim(claim.getFirst());
    }

    private void endEarlyRun(String id, long seed) {
        try {
            var _ = homes.earlyRuns().takeBack(id, seed, true);
        } catch (HomeUnreachable _) {
            // At worst, the id's next send is accepted before it runs.
        }
    }

    /** Notes where this node has sent an attempt, if its send waits here. */
    void noteShipped(Request request, NodeId node) {
        Waiter waiter = waiters.get(SendId.of(request));
        if (waiter != null) {
            waiter.shippedTo = node;
        }
    }

    /**
     * Tells each send whose attempt went to a node that has since fallen silent. Call it a few times a second, from one thread.
     *
     * @param isSilent is also given the send's age
     */
    public void findLostAttempts(BiPredicate<NodeId, Duration> isSilent) {
        for (Waiter waiter : waiters.values()) {
            NodeId node = waiter.shippedTo;
            if (node != null && isSilent.test(node, waiter.send.age())) {
                waiter.shippedTo = null;
                background.execute(() -> waiter.ifLost.accept(node));
            }
        }
    }

    public void deliver(Entry ended) {
        Waiter waiter = waiters.get(SendId.of(ended.getRequest()));
        if (waiter != null) {
            waiter.deliver(ended);
        }
    }

    public final class Waiter implements AutoCloseable {
        private final PendingSubmission send;
        private final CompletableFuture<Entry> ending = new CompletableFuture<>();
        private final CompletableFuture<Boolean> closing = new CompletableFuture<>();
        private Optional<Budget.Lease> paid = Optional.empty();
        private boolean isHedged;
        private volatile @Nullable NodeId shippedTo;
        private volatile Consumer<NodeId> ifLost = _ -> {};

        private Waiter(PendingSubmission send) {
            this.send = send;
        }

        /** An ending that finds no memory is dropped, and the waiter asks home for it. */
        private synchronized void deliver(Entry ended) {
            if (closing.isDone() || paid.isPresent()) {
                return;
            }
            int bytes = ended.getSerializedSize();
            paid = memory.tryTake(bytes > UNCHARGED_BYTES ? (long) RunSupervisor.HEAP_WEIGHT * bytes : 0);
            paid.ifPresent(_ -> ending.complete(ended));
        }

        PendingSubmission send() {
            return send;
        }

        /** The task is given the node that has fallen silent. */
        public void ifAttemptIsLost(Consumer<NodeId> task) {
            ifLost = task;
        }

        /** A send has one hedge at most, since its function may be what kills nodes. */
        public synchronized boolean takeHedge(BooleanSupplier isAdmitted) {
            if (closing.isDone() || isHedged || ending.isDone()) {
                return false;
            }
            isHedged = isAdmitted.getAsBoolean();
            return isHedged;
        }

        public synchronized boolean isHedged() {
            return isHedged;
        }

        /** Waits until then, unless it is closed before. Returns whether it could still take a hedge. */
        boolean staysUnhedged(Deadline until) {
            return !isHedged() && !until.awaitDone(closing) && !isHedged();
        }

        public Optional<Entry> await(Deadline deadline) {
            return deadline.awaitDone(ending) ? Optional.of(ending.join()) : Optional.empty();
        }

        @Override
        public synchronized void close() {
            closing.complete(true);
            paid.ifPresent(Budget.Lease::close);
            var key = SendId.of(send.request());
            if (send.mayBeRunning() && !send.isAwaitingHome()) {
                answered.put(key, send.claim(FirstStep.getDefaultInstance()));
            } else if (send.leavesItsRunCounted() && send.isRunAccountedFor()) {
                background.execute(
                        () -> endEarlyRun(send.request().getId(), send.request().getSeed()));
            } else if (send.leavesItsRunCounted()) {
                refusedUnheard.put(key, true);
            }
            waiters.remove(key);
        }
    }
}
