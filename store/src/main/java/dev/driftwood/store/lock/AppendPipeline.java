package dev.driftwood.store.lock;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.shard.WriteResultCodec;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.KeyStamp;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Place;
import dev.driftwood.store.wire.PlaceRequest;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The appends to one key whose functions have been told their versions and sizes, in the order of those. Thread-safe.
 *
 * <p>If each waited for the commit before its own, a log would take one append in every four entries' time. So each is told at once
 * what it will make if all before it commit, and prepares its commit meanwhile. The writes are then proposed in order, as many to
 * an entry as have come.
 *
 * <p>Nothing relies on a line. Each write checks the version and the size that it was told, so if one ahead of it never comes, it
 * only conflicts. The line then forgets those places, and the next starts from what the key really holds.
 */
final class AppendPipeline {
    private static final int MAX_ENTRY_BYTES = 256 << 10;
    private static final int HOLDERS_REMEMBERED = 64;

    private static final class Ticket {
        final long holder;
        final Place place;
        final long length;
        final List<Long> beside;
        final Duration lease;
        final CompletableFuture<Optional<Applied>> answer = new CompletableFuture<>();

        /** A call's hedge asks for the same place. */
        int askers = 1;

        /** It starts once nobody is ahead. */
        @Nullable
        Deadline leaseEnd;

        @Nullable
        Write write;

        Ticket(long holder, Place place, PlaceRequest request, Duration lease) {
            this.holder = holder;
            this.place = place;
            this.length = request.getLength();
            this.beside = request.getBesideList();
            this.lease = lease;
        }

        Place next() {
            return Place.newBuilder()
                    .setStamp(KeyStamp.newBuilder()
                            .setVersion(place.getNextVersion())
                            .setExists(true))
                    .setSize(place.getSize() + length)
                    .setNextVersion(place.getNextVersion() + 1)
                    .setIsPredicted(true)
                    .build();
        }

        boolean wasKeptBy(Applied applied) {
            return WriteResultCodec.written(applied)
                    .filter(made -> made.version() == place.getNextVersion() && made.size() == place.getSize() + length)
                    .isPresent();
        }
    }

    private final Deque<Ticket> line = new ArrayDeque<>();
    private final SequencedSet<Long> served = new LinkedHashSet<>();
    private final MonotonicClock clock;
    private boolean isProposing;

    AppendPipeline(MonotonicClock clock) {
        this.clock = clock;
    }

    /**
     * One caller at a time.
     *
     * @param look finds the state of the key, and is called only if nobody is in line
     */
    Place join(KeyLock turn, PlaceRequest request, Supplier<Located> look) {
        synchronized (this) {
            if (isBusy() && !served.contains(turn.holder())) {
                Optional<Ticket> own = find(turn.holder());
                own.ifPresent(ticket -> ticket.askers++);
                return own.map(ticket -> ticket.place)
                        .orElseGet(() -> add(turn, line.getLast().next(), request));
            }
        }
        Place real = placeAt(look.get());
        synchronized (this) {
            // A hedge whose call has committed will write nothing, and others must not count on it.
            return served.contains(turn.holder()) ? real : add(turn, real, request);
        }
    }

    static Place placeAt(Located key) {
        return Place.newBuilder()
                .setStamp(KeyStamp.newBuilder().setVersion(key.getLastNumber()).setExists(key.hasVersion()))
                .setSize(key.getVersion().getSize())
                .setNextVersion(key.getNextNumber())
                .build();
    }

    private Place add(KeyLock turn, Place place, PlaceRequest request) {
        line.add(new Ticket(turn.holder(), place, request, turn.lease()));
        var _ = isBusy();
        return place;
    }

    /** Whether anybody is in line, once a holder that has let its lease run out is gone. */
    synchronized boolean isBusy() {
        Ticket first = line.peekFirst();
        if (first != null && first.leaseEnd == null) {
            first.leaseEnd = Deadline.after(clock, first.lease);
        } else if (first != null
                && first.write == null
                && Objects.requireNonNull(first.leaseEnd).hasPassed()) {
            forgetFrom(first);
        }
        return !line.isEmpty();
    }

    /** Of two in line that stage one key, the later could get its row first, and then each would wait for the other. */
    synchronized boolean isInTheWayOf(KeyLock turn, PlaceRequest request) {
        return isBusy()
                && line.stream()
                        .anyMatch(ticket -> ticket.holder != turn.holder()
                                && !Collections.disjoint(ticket.beside, request.getBesideList()));
    }

    synchronized void extend(long holder) {
        find(holder)
                .filter(ticket -> ticket.leaseEnd != null)
                .ifPresent(ticket -> ticket.leaseEnd = Deadline.after(clock, ticket.lease));
    }

    synchronized void leave(long holder) {
        find(holder)
                .filter(ticket -> --ticket.askers == 0 && ticket.write == null)
                .ifPresent(this::forgetFrom);
    }

    /**
     * Waits for the writes ahead of this one. Whoever finds some ready at the head of the line proposes them for all.
     *
     * @param propose answers for the first few of the writes at least
     * @return nothing if the write has no place, so that its caller should propose it by itself
     */
    Optional<Applied> propose(Write write, Function<List<Write>, List<Applied>> propose, Deadline deadline)
            throws InterruptedException {
        Ticket own = arrive(write).orElse(null);
        while (own != null && !deadline.hasPassed()) {
            List<Ticket> ready = awaitTurnToPropose(own, deadline);
            if (!ready.isEmpty()) {
                List<Applied> answers = List.of();
                try {
                    answers = propose.apply(ready.stream()
                            .map(ticket -> Objects.requireNonNull(ticket.write))
                            .toList());
                } finally {
                    finish(ready, answers);
                }
            }
            if (own.answer.isDone()) {
                return own.answer.join();
            }
        }
        return Optional.empty();
    }

    private synchronized Optional<Ticket> arrive(Write write) {
        Optional<Ticket> own = find(write.getTurnHolder()).filter(ticket -> ticket.write == null);
        own.ifPresent(ticket -> ticket.write = write);
        return own;
    }

    /** Returns none if there is no more to wait for, or if it is time to look at the first one's lease again. */
    private synchronized List<Ticket> awaitTurnToPropose(Ticket own, Deadline deadline) throws InterruptedException {
        if (!isBusy() || own.answer.isDone()) {
            return List.of();
        }
        if (isProposing || line.getFirst().write == null) {
            TimeUnit.NANOSECONDS.timedWait(this, Math.min(deadline.remainingNanos(), own.lease.toNanos() / 4));
            return List.of();
        }
        isProposing = true;
        List<Ticket> ready = new ArrayList<>();
        long bytes = 0;
        for (Ticket ticket : line) {
            if (ticket.write == null || bytes > MAX_ENTRY_BYTES) {
                break;
            }
            bytes += ticket.write.getSerializedSize();
            ready.add(ticket);
        }
        return ready;
    }

    private synchronized void finish(List<Ticket> proposed, List<Applied> answers) {
        isProposing = false;
        boolean isBroken = answers.isEmpty();
        for (int i = 0; i < answers.size(); i++) {
            Ticket ticket = proposed.get(i);
            line.remove(ticket);
            ticket.answer.complete(Optional.of(answers.get(i)));
            if (ticket.wasKeptBy(answers.get(i))) {
                served.add(ticket.holder);
            } else {
                isBroken = true;
            }
        }
        while (served.size() > HOLDERS_REMEMBERED) {
            served.removeFirst();
        }
        if (isBroken && !line.isEmpty()) {
            forgetFrom(line.getFirst());
        }
        notifyAll();
    }

    /** What these were told will not come true. */
    private void forgetFrom(Ticket first) {
        while (line.contains(first)) {
            line.removeLast().answer.complete(Optional.empty());
        }
        notifyAll();
    }

    private Optional<Ticket> find(long holder) {
        return line.stream().filter(ticket -> ticket.holder == holder).findFirst();
    }
}
