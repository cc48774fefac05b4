package dev.driftwood.gateway.http;

import dev.driftwood.base.Budget;
import dev.driftwood.base.BudgetOwner;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The other end of one connection, as the node's budgets see it: what is held for it, and whether it makes progress. Thread-safe.
 *
 * <p>Each second for which the node waits adds to the client's delay, and each byte that it moves takes a little off. So a
 * trickle counts as silence. The delay has no effect until somebody else needs the memory.
 */
final class ClientMemoryAccount implements BudgetOwner {
    /** What a header takes on the heap beside its text. */
    static final int HEADER_OVERHEAD_BYTES = 160;

    /** An ordinary request needs no lease, so it is served even while the budget is full. */
    private static final int UNCHARGED_BYTES = 8 << 10;

    private static final int LEAST_LEASE_BYTES = 4 << 10;
    private static final long LEAST_BYTES_A_SECOND = 64 << 10;
    private static final long NANOS_FOR_A_BYTE = Duration.ofSeconds(1).toNanos() / LEAST_BYTES_A_SECOND;

    /** Bytes move in bursts. But those that only fill a socket's buffers must not buy a long silence. */
    private static final long MAX_CREDIT_NANOS = Duration.ofSeconds(4).toNanos();

    private static final int PATIENCE_WITH_A_KEY = 3;
    private static final long NOT_WAITING = Long.MIN_VALUE;

    /** A lease, and how many bytes it stands for. Those may be more than the budget has. */
    private record Cover(Budget.Lease lease, long bytes) {}

    private final Channel channel;
    private final Budget budget;
    private final long patienceNanos;
    private final AtomicLong delayNanos = new AtomicLong();
    private final AtomicLong waitingSince = new AtomicLong(NOT_WAITING);
    private final List<Cover> covers = new ArrayList<>();
    private volatile boolean isStranger = true;
    private long heldBytes;
    private long coveredBytes = UNCHARGED_BYTES;
    private boolean isClosed;

    /** Only the connection's thread uses it, and one that replies for it while it works. */
    private long requestBytes;

    ClientMemoryAccount(Channel channel, Budget budget, Duration patience) {
        this.channel = channel;
        this.budget = budget;
        this.patienceNanos = patience.toNanos();
    }

    static long bytesOf(HttpHeaders headers) {
        long bytes = 0;
        for (var all = headers.iteratorCharSequence(); all.hasNext(); ) {
            var header = all.next();
            bytes += HEADER_OVERHEAD_BYTES
                    + header.getKey().length()
                    + header.getValue().length();
        }
        return bytes;
    }

    @Override
    public boolean isStranger() {
        return isStranger;
    }

    void setStranger(boolean hasNoKey) {
        isStranger = hasNoKey;
    }

    @Override
    public long overdueNanos() {
        long since = waitingSince.get();
        long tolerated = isStranger ? patienceNanos : PATIENCE_WITH_A_KEY * patienceNanos;
        return since == NOT_WAITING ? 0 : delayNanos.get() + System.nanoTime() - since - tolerated;
    }

    @Override
    public void evict() {
        var _ = channel.close();
    }

    void beginWait() {
        waitingSince.set(System.nanoTime());
    }

    void endWait() {
        long since = waitingSince.getAndSet(NOT_WAITING);
        if (since != NOT_WAITING) {
            delayNanos.addAndGet(System.nanoTime() - since);
        }
    }

    void noteMoved(long bytes) {
        delayNanos.updateAndGet(delay -> Math.max(-MAX_CREDIT_NANOS, delay - bytes * NANOS_FOR_A_BYTE));
    }

    /** Charges the bytes until they are released, or returns false. It never waits, since they exist already. */
    synchronized boolean hold(long bytes) {
        if (isClosed) {
            return false;
        }
        if (heldBytes + bytes > coveredBytes) {
            long lacking = Math.max(LEAST_LEASE_BYTES, heldBytes + bytes - coveredBytes);
            var lease = budget.tryTake(Math.min(lacking, budget.capacityBytes()), this);
            if (lease.isEmpty()) {
                return false;
            }
            covers.add(new Cover(lease.get(), lacking));
            coveredBytes += lacking;
        }
        heldBytes += bytes;
        return true;
    }

    synchronized void release(long bytes) {
        heldBytes -= bytes;
        if (coveredBytes - heldBytes > LEAST_LEASE_BYTES) {
            coverOnly(heldBytes);
        }
    }

    /** Like {@link #hold}, until the end of the request that is being served. */
    synchronized boolean holdForRequest(long bytes) {
        boolean isHeld = hold(bytes);
        requestBytes += isHeld ? bytes : 0;
        return isHeld;
    }

    /** @param headBytes what is held already for its head */
    void beginRequest(long headBytes) {
        requestBytes = headBytes;
        delayNanos.set(0);
        isStranger = true;
    }

    void endRequest() {
        release(requestBytes);
        requestBytes = 0;
        delayNanos.set(0);
    }

    synchronized void close() {
        isClosed = true;
        coverOnly(0);
    }

    private void coverOnly(long bytes) {
        while (!covers.isEmpty() && coveredBytes > bytes) {
            Cover last = covers.removeLast();
            coveredBytes -= last.bytes();
            if (coveredBytes < bytes) {
                last.lease().shrinkTo(bytes - coveredBytes);
                covers.add(new Cover(last.lease(), bytes - coveredBytes));
                coveredBytes = bytes;
            } else {
                last.lease().close();
            }
        }
    }
}
