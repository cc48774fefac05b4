package dev.driftwood.invocation.host;

import dev.driftwood.base.load.Flow;
import dev.driftwood.invocation.wire.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Lets a call show that it writes less than its function's last calls did, where those would get it refused. Only endings correct
 * that estimate, so without this none would come for as long as the load lasts. The call is run dry, since one that was accepted
 * on trial might write and then time out. Thread-safe.
 */
final class WriteTrials {
    /** A function has one trial at a time, and those that fail take at most a fifth of the time. */
    private static final int REST_OVER_FAILED_TRIAL = 4;

    interface Counter {
        /** How often the call would write, if it could be run to its end and that is less than {@code limit}. */
        OptionalLong writesOf(Request request, long limit);
    }

    private final InvocationAdmission admission;
    private final Counter counter;
    private final LongSupplier nanoTime;

    /** By the hash of the module. It is empty while a trial is under way. */
    private final Map<String, OptionalLong> restsUntil = new HashMap<>();

    WriteTrials(InvocationAdmission admission, Counter counter, LongSupplier nanoTime) {
        this.admission = admission;
        this.counter = counter;
        this.nanoTime = nanoTime;
    }

    /** Like {@link InvocationAdmission#admit}, but it waits for the call's trial if that needs one. */
    CompletableFuture<Optional<Flow>> admit(Request request, boolean isShared) {
        OptionalLong writes = writesOf(request);
        return writes.isPresent()
                ? admission.admitWriting(request, isShared, writes.getAsLong())
                : admission.admit(request, isShared);
    }

    private OptionalLong writesOf(Request request) {
        String code = request.getCode().getHash();
        OptionalLong limit = admission.limitThatUsualWritesReach(code);
        if (limit.isEmpty() || !admission.hasRoom() || !tryBegin(code)) {
            return OptionalLong.empty();
        }
        long beganAt = nanoTime.getAsLong();
        OptionalLong writes = OptionalLong.empty();
        try {
            writes = counter.writesOf(request, limit.getAsLong());
        } finally {
            end(code, writes.isPresent() ? 0 : REST_OVER_FAILED_TRIAL * (nanoTime.getAsLong() - beganAt));
        }
        if (writes.isEmpty()) {
            admission.learnOfWritesBeyond(code, limit.getAsLong());
        }
        return writes;
    }

    private synchronized boolean tryBegin(String code) {
        long now = nanoTime.getAsLong();
        restsUntil.values().removeIf(until -> until.isPresent() && now - until.getAsLong() >= 0);
        return restsUntil.putIfAbsent(code, OptionalLong.empty()) == null;
    }

    private synchronized void end(String code, long restNanos) {
        restsUntil.put(code, OptionalLong.of(nanoTime.getAsLong() + restNanos));
    }
}
