package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.TableScrub;
import dev.driftwood.replication.wire.StatusRequest;
import dev.driftwood.replication.wire.Verification;
import dev.driftwood.replication.wire.Verification.Result;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks every byte of a state for a peer that is about to give up its own copy. A check may outlast a call, so callers share
 * the one that is under way. Thread-safe.
 */
final class StateVerifier {
    static final Rpc<StatusRequest, Verification> RPC =
            Rpc.of("mending.verify", TrafficClass.BULK, StatusRequest.parser(), Verification.parser());

    /** How long a result waits for a caller that was told to ask again. */
    private static final Duration RESULT_KEPT_FOR = Duration.ofSeconds(30);

    private final ReplicaDatabase state;
    private final MonotonicClock clock;
    private @Nullable CompletableFuture<Result> check;
    private Deadline awaitedUntil;

    StateVerifier(ReplicaDatabase state, MonotonicClock clock) {
        this.state = state;
        this.clock = clock;
        awaitedUntil = Deadline.after(clock, Duration.ZERO);
    }

    Result await(Deadline deadline) {
        CompletableFuture<Result> joined = join();
        if (!TimeoutScheduler.awaitUntil(joined::isDone, () -> joined.thenRun(() -> {}), deadline)) {
            return Result.UNFINISHED;
        }
        synchronized (this) {
            if (check != null && check.isDone()) {
                check = null;
            }
        }
        return joined.resultNow();
    }

    private synchronized CompletableFuture<Result> join() {
        if (check == null || (check.isDone() && awaitedUntil.hasPassed())) {
            check = CompletableFuture.supplyAsync(
                            this::run, Thread.ofPlatform().name("state-check").daemon()::start)
                    .exceptionally(_ -> Result.UNSOUND);
        }
        awaitedUntil = Deadline.after(clock, RESULT_KEPT_FOR);
        return check;
    }

    private Result run() {
        return TableScrub.passes(state) && !state.isDamaged() ? Result.SOUND : Result.UNSOUND;
    }
}
