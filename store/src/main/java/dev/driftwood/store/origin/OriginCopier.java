package dev.driftwood.store.origin;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.store.BucketOrigins;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.ShardSweep;
import dev.driftwood.store.upkeep.ByteRateLimiter;
import dev.driftwood.store.wire.CopyPass;
import dev.driftwood.store.wire.CopyProgress;
import dev.driftwood.store.wire.Displaced;
import dev.driftwood.store.wire.FetchReply;
import dev.driftwood.store.wire.FetchReply.Outcome;
import dev.driftwood.store.wire.FetchRequest.Reach;
import dev.driftwood.store.wire.OriginRecord;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the objects that nobody has asked for. The leader of the map's group walks through the origin's listing, and has the holders
 * fetch what is missing or differs. It repeats that until one whole pass finds nothing to do, which is the final comparison. Every step
 * may be repeated, so the next leader goes on from the last saved place, and two at once do no harm. A pass belongs to the request under
 * which it began, since the origin may have been in use until the next.
 */
final class OriginCopier implements PeriodicTask.Round, AutoCloseable {

    static final Duration INTERVAL = Duration.ofSeconds(1);

    private static final Logger log = LoggerFactory.getLogger(OriginCopier.class);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(5);

    private static final int MOST_FETCHES = 4096;

    /** How far a pass may run ahead of its slowest object. */
    private static final int MOST_UNCOUNTED = 4 * MOST_FETCHES;

    private final Origins.Node node;
    private final Origins origins;
    private final OriginFetcher fetcher;
    private final Map<String, Run> runs = new ConcurrentHashMap<>();

    OriginCopier(Origins.Node node, Origins origins, OriginFetcher fetcher) {
        this.node = node;
        this.origins = origins;
        this.fetcher = fetcher;
    }

    @Override
    public void run() {
        boolean leads = node.leadsTheMap();
        if (leads) {
            node.store().catalog().renewIfQuick(node.patience());
            upgradeRecords();
        }
        Map<String, OriginRecord> followed =
                leads ? BucketOrigins.followedIn(node.store().catalog().lastKnown()) : Map.of();
        runs.forEach((bucket, run) -> {
            if (!run.thread.isAlive()) {
                runs.remove(bucket);
            } else if (!run.origin.equals(followed.get(bucket))) {
                run.isStopped = true;
            }
        });
        followed.forEach((bucket, origin) -> {
            if (origin.getCopiesRest() && origin.getRequest() != 0 && !runs.containsKey(bucket)) {
                runs.computeIfAbsent(bucket, _ -> new Run(bucket, origin))
                        .thread
                        .start();
            }
        });
    }

    private void upgradeRecords() {
        try {
            node.settings().upgradeRecords(node.patience());
        } catch (StoreException failure) {
            log.debug("The records of origins are left to the next round: {}", failure.getMessage());
        }
    }

    /** Whether the origin still lists exactly what the pass that ended the copy has seen. False too if that takes too long to tell. */
    boolean isAsItWasCopied(String bucket, OriginRecord done, OriginRecord withKeys, Deadline deadline)
            throws OriginFailure {
        CopyPass last = progressOf(bucket, done, deadline).getLast();
        long fingerprint = 0;
        Optional<String> next = Optional.of("");
        while (next.isPresent() && !deadline.hasPassed()) {
            String token = next.get();
            OriginClient.Page page = origins.ask(client -> client.walk(withKeys, token), deadline);
            fingerprint +=
                    page.entries().stream().mapToLong(OriginClient.Entry::hash).sum();
            next = page.next();
        }
        return next.isEmpty() && last.getRequest() == done.getRequest() && last.getFingerprint() == fingerprint;
    }

    CopyProgress progressOf(String bucket, OriginRecord origin, Deadline deadline) {
        CopyProgress none = CopyProgress.newBuilder()
                .setOrigin(origin.getId())
                .setSource(BucketOrigins.sourceOf(origin))
                .build();
        return node.store()
                .open(progressName(bucket), deadline)
                .map(object -> read(object, deadline))
                .filter(saved -> saved.getOrigin() == none.getOrigin()
                        && saved.getSource().equals(none.getSource()))
                .orElse(none);
    }

    private CopyProgress read(ObjectVersion object, Deadline deadline) {
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(object.size()));
        node.store().read(object.name(), object.version(), 0, bytes, deadline);
        try {
            return CopyProgress.parseFrom(bytes.flip());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(object.name() + " is malformed", e);
        }
    }

    private static ObjectName progressName(String bucket) {
        return ObjectName.system("origins/" + bucket);
    }

    @Override
    public void close() {
        runs.values().forEach(run -> {
            run.isStopped = true;
            run.thread.interrupt();
        });
    }

    private record Uncounted(String token, PassCounts.Listed listed, CompletableFuture<FetchReply> reply) {}

    /** One pass, or what is left of it, on a thread of its own. */
    private final class Run {
        private final String bucket;
        private final OriginRecord origin;
        private final Thread thread = Thread.ofVirtual().name("origin-pass").unstarted(this::run);
        private final Queue<Uncounted> uncounted = new ArrayDeque<>();
        private final Semaphore fetches;
        private final ByteRateLimiter rate;
        private final CopyProgress.Builder progress = CopyProgress.newBuilder();
        private Deadline nextSave;
        private volatile boolean isStopped;

        Run(String bucket, OriginRecord origin) {
            this.bucket = bucket;
            this.origin = origin;
            fetches = new Semaphore(Math.clamp(
                    (long) OriginFetcher.BACKGROUND_PLACES * node.maps().get().replicaTakers(), 1, MOST_FETCHES));
            rate = new ByteRateLimiter(origin::getBytesPerSecond);
            nextSave = Deadline.after(node.clock(), INTERVAL);
        }

        private void run() {
            try {
                progress.mergeFrom(progressOf(bucket, origin, node.patience())).clearError();
                if (progress.getCurrent().getRequest() != origin.getRequest()) {
                    progress.setCurrent(CopyPass.newBuilder().setRequest(origin.getRequest()));
                }
                String resumedAt = progress.getCurrent().getToken();
                try {
                    walk();
                    dropStaleCopies();
                    endPass();
                } catch (OriginFailure failure) {
                    await(uncounted::isEmpty);
                    // The token may have expired.
                    if (!failure.mayPass() && progress.getCurrent().getToken().equals(resumedAt)) {
                        progress.clearCurrent();
                    }
                    progress.setError("The origin cannot be listed: " + failure.getMessage() + ".");
                    save();
                    pause(PAUSE_AFTER_FAILURE);
                }
            } catch (StoreException | InterruptedException e) {
                log.debug("Copying {} will go on from its last saved place: {}", bucket, e.getMessage());
            }
        }

        private void walk() throws OriginFailure, InterruptedException {
            String counted = progress.getCurrent().getAfter();
            String highest = "";
            for (Optional<String> next = Optional.of(progress.getCurrent().getToken()); next.isPresent(); ) {
                String token = next.get();
                OriginClient.Page page = origins.ask(client -> client.walk(origin, token), node.patience());
                List<String> keys =
                        page.entries().stream().map(OriginClient.Entry::key).toList();
                if (page.next().isEmpty() && !token.isEmpty() && !areAllAfter(highest, Set.copyOf(keys))) {
                    progress.getCurrentBuilder().setFoundDifferences(true);
                }
                highest = Stream.concat(Stream.of(highest), keys.stream())
                        .max(OriginClient.BY_UTF8)
                        .orElseThrow();
                Map<String, KnownKey> known = node.knownAmong(
                        bucket, keys, origin, Deadline.after(node.clock(), ShardSweep.TIME_TO_SIT_OUT_A_CRASH));
                for (OriginClient.Entry entry : page.entries().subList(keys.indexOf(counted) + 1, keys.size())) {
                    await(() -> uncounted.size() < MOST_UNCOUNTED);
                    Optional<KnownKey> here = Optional.ofNullable(known.get(entry.key()));
                    uncounted.add(new Uncounted(token, new PassCounts.Listed(entry, here), compare(entry, here)));
                }
                countAndSave();
                next = page.next();
            }
            await(uncounted::isEmpty);
        }

        /** MinIO can leave keys out of a page and call it the last, once it has forgotten the listing that a token names. */
        private boolean areAllAfter(String place, Set<String> keys) throws OriginFailure {
            for (Optional<String> next = Optional.of(place); next.isPresent(); ) {
                var rest = new Listing.Request(bucket, "", "", next.get(), Listing.MAX_ENTRIES);
                OriginClient.Page page =
                        origins.ask(client -> client.list(origin, rest, node.patience()), node.patience());
                if (!page.entries().stream().map(OriginClient.Entry::key).allMatch(keys::contains)) {
                    return false;
                }
                next = page.next();
            }
            return true;
        }

        private CompletableFuture<FetchReply> compare(OriginClient.Entry entry, Optional<KnownKey> here)
                throws InterruptedException {
            Optional<Outcome> settled = here.flatMap(known -> outcomeWithoutFetching(entry, known));
            if (settled.isPresent()) {
                return CompletableFuture.completedFuture(
                        FetchReply.newBuilder().setOutcome(settled.get()).build());
            }
            if (origin.getBytesPerSecond() > 0
                    && here.filter(known -> known.isCopy() && known.hasTheBytesOf(entry.asListed()))
                            .isEmpty()) {
                pause(rate.reserve(entry.size(), node.clock().nanos()));
            }
            while (!fetches.tryAcquire(INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
                countAndSave();
            }
            Reach reach = here.filter(known -> !known.isCopy()).isPresent() ? Reach.DELETES : Reach.CURRENT;
            return CompletableFuture.supplyAsync(() -> fetch(entry, reach), Thread::startVirtualThread);
        }

        /** What was deleted too long ago to be kept stays absent. */
        private Optional<Outcome> outcomeWithoutFetching(OriginClient.Entry entry, KnownKey here) {
            if (here.isCopy()) {
                return Optional.of(Outcome.ALREADY_COPIED)
                        .filter(_ -> here.isSameAs(entry.asListed()) && !here.mayHaveOldMetadata());
            } else if (!here.lacksWhatItDisplaced(Reach.DELETES)) {
                return Optional.of(Outcome.CHANGED_HERE);
            }
            Displaced displaced = here.newest().getDisplaced();
            return Optional.of(Outcome.ABSENT)
                    .filter(_ -> !displaced.getIsVersion()
                            && node.wallClock().millis() - displaced.getMillis()
                                    > node.keepDeleted().toMillis());
        }

        private FetchReply fetch(OriginClient.Entry entry, Reach reach) {
            try {
                return fetcher.fetchInBackground(bucket, origin, entry, reach);
            } finally {
                fetches.release();
            }
        }

        /** Only in the pass that would end the copy, since it costs another listing of both stores. */
        private void dropStaleCopies() throws OriginFailure, InterruptedException {
            CopyPass pass = progress.getCurrent();
            var stale = new StaleCopies(node, origins, bucket, origin);
            Optional<String> next = Optional.of(pass.getSweptThrough())
                    .filter(_ -> pass.getFailed() == 0 && !pass.getFoundDifferences());
            while (next.isPresent()) {
                progress.getCurrentBuilder().setSweptThrough(next.get());
                next = stale.dropSomeAfter(next.get(), this::countAndSave);
            }
        }

        private void endPass() throws InterruptedException {
            CopyPass pass = progress.getCurrent();
            progress.setLast(pass).clearCurrent().setPassesEnded(progress.getPassesEnded() + 1);
            save();
            if (pass.getFailed() > 0) {
                pause(PAUSE_AFTER_FAILURE);
            } else if (!pass.getFoundDifferences()) {
                node.settings().finish(bucket, origin, pass.getLacksUntilMillis(), node.patience());
            }
        }

        private void pause(Duration time) throws InterruptedException {
            for (Deadline end = Deadline.after(node.clock(), time); end.pause(INTERVAL); ) {
                countAndSave();
            }
        }

        private void await(BooleanSupplier condition) throws InterruptedException {
            for (countAndSave(); !condition.getAsBoolean(); countAndSave()) {
                var _ = nextSave.awaitDone(uncounted.element().reply());
            }
        }

        private void countAndSave() throws InterruptedException {
            if (isStopped) {
                throw new InterruptedException("its origin or its leader has changed");
            }
            while (!uncounted.isEmpty() && uncounted.element().reply().isDone()) {
                Uncounted first = uncounted.remove();
                PassCounts.add(
                        first.listed(),
                        first.reply().join(),
                        progress.getCurrentBuilder().setToken(first.token()));
            }
            if (nextSave.hasPassed()) {
                save();
            }
        }

        private void save() {
            var put = new Mutation.Put(
                    progressName(bucket), progress.build().toByteString(), Metadata.NONE, Condition.ALWAYS);
            var _ = node.store().write(put, node.patience());
            nextSave = Deadline.after(node.clock(), INTERVAL);
        }
    }
}
