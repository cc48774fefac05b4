package dev.driftwood.invocation.reuse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.invocation.wire.Prefix;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The prefixes that this node knows or is waiting for, by the fingerprint of their work. Most work is never asked for
 * again, and bringing a prefix back costs as much as shipping a continuation. So the first call is only noted, the second
 * leads, and later ones wait for that leader. Thread-safe.
 */
final class PrefixTable {
    /** After this, a leader is taken to be lost, and one of those who wait for it leads instead. */
    static final Duration LEADER_TIMEOUT = Duration.ofSeconds(3);

    /** How long unused work is remembered. It is longer than any function may compute. */
    static final Duration RETENTION = Duration.ofSeconds(15);

    /** They all run for themselves if the leader's work turns out to be unfit for sharing. */
    private static final int MAX_WAITERS = 1_000;

    /** Work that failed at once, as on an object that was about to be uploaded, is tried again within a second or so. */
    private static final long REVIEW_OVER_CPU = 1_000;

    static final int ENTRY_BYTES = 256;

    sealed interface Entry {}

    /** Nobody is computing the work for others. */
    record Noted() implements Entry {}

    /**
     * @param lead is drawn at random, so that no other attempt of the same send has it, nor one from before a restart
     * @param number counts the leaders of this node, from 1
     */
    record Running(long lead, long number, Deadline timeout, CompletableFuture<Known> result) implements Entry {
        boolean hasRoom() {
            return !timeout.hasPassed() && result.getNumberOfDependents() < MAX_WAITERS;
        }
    }

    /**
     * @param leader the number of the leader that computed it, or 0 if that is forgotten
     * @param review when a prefix without state is tried again, since the work may have become worth sharing
     */
    record Known(Prefix prefix, long leader, Deadline review) implements Entry {
        boolean hasState() {
            return prefix.getStateCase() != Prefix.StateCase.STATE_NOT_SET;
        }
    }

    private static final Noted NOTED = new Noted();

    private final Cache<ByteString, Entry> entries;
    private final AtomicLong leaders = new AtomicLong();

    PrefixTable(long maxBytes) {
        entries = Caffeine.newBuilder()
                .maximumWeight(maxBytes)
                .weigher((ByteString _, Entry entry) -> ENTRY_BYTES
                        + (entry instanceof Known known ? known.prefix().getSerializedSize() : 0))
                .expireAfterAccess(RETENTION)
                .executor(Runnable::run)
                .build();
    }

    /** A leader with a greater number than this has not begun yet. */
    long lastLeader() {
        return leaders.get();
    }

    /** Returns the prefix, after waiting for it if need be; or {@link Running} if the caller is to lead. */
    Entry join(ByteString work, Deadline patience) throws InterruptedException {
        while (!patience.hasPassed()) {
            Entry entry = entries.getIfPresent(work);
            if (entry == null) {
                if (entries.asMap().putIfAbsent(work, NOTED) == null) {
                    break;
                }
            } else if (needsLeader(entry)) {
                var mine = new Running(
                        ThreadLocalRandom.current().nextLong(),
                        leaders.incrementAndGet(),
                        Deadline.after(LEADER_TIMEOUT),
                        new CompletableFuture<>());
                if (entries.asMap().replace(work, entry, mine)) {
                    return mine;
                }
            } else if (await(entry, patience) instanceof Known known) {
                return known;
            }
        }
        return NOTED;
    }

    /** For a caller that cannot lead here. It waits for a leader that is under way, and never returns {@link Running}. */
    Entry follow(ByteString work, Deadline patience) throws InterruptedException {
        return await(peek(work), patience);
    }

    Entry peek(ByteString work) {
        Entry entry = entries.getIfPresent(work);
        return entry == null ? NOTED : entry;
    }

    void add(Prefix prefix) {
        entries.asMap().computeIfPresent(prefix.getWork(), (_, entry) -> {
            @Nullable Running running = entry instanceof Running is ? is : null;
            long leader = running != null && running.lead() == prefix.getLead() ? running.number() : 0;
            Deadline review =
                    Deadline.after(RETENTION).atMost(Duration.ofNanos(REVIEW_OVER_CPU * prefix.getCpuNanos()));
            var known = new Known(prefix, leader, review);
            if (running != null) {
                running.result().complete(known);
            }
            return known;
        });
    }

    /** The next call for its work will lead. */
    void removeStale(Known known) {
        entries.asMap().replace(known.prefix().getWork(), known, NOTED);
    }

    private static boolean needsLeader(Entry entry) {
        return switch (entry) {
            case Noted _ -> true;
            case Running running -> running.timeout().hasPassed();
            case Known known -> !known.hasState() && known.review().hasPassed();
        };
    }

    private static Entry await(Entry entry, Deadline patience) throws InterruptedException {
        if (!(entry instanceof Running running)) {
            return entry;
        }
        boolean came = TimeoutScheduler.await(
                running.result(), patience.atMost(running.timeout().remaining()));
        return came ? running.result().join() : NOTED;
    }
}
