package dev.driftwood.store.origin;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.store.BucketOrigins;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.InvalidNameException;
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
import dev.driftwood.store.wire.FetchReply;
import dev.driftwood.store.wire.FetchReply.Outcome;
import dev.driftwood.store.wire.ListedAtOrigin;
import dev.driftwood.store.wire.OriginRecord;
import dev.driftwood.store.wire.Version;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the objects that nobody has asked for. The leader of the map's group walks through the origin's listing, and has the holders
 * fetch what is missing or differs. It repeats that until one whole pass finds nothing to do, which is the final comparison. Every step
 * may be repeated, so the next leader goes on from the last saved place, and two at once do no harm.
 */
final class OriginCopier implements PeriodicTask.Round, AutoCloseable {

    static final Duration INTERVAL = Duration.ofSeconds(1);

    private static final Logger log = LoggerFactory.getLogger(OriginCopier.class);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(5);
    private static final Duration TIME_FOR_AN_OBJECT = Duration.ofMinutes(10);
    private static final int MOST_FETCHES = 4096;

    /** How far a pass may run ahead of its slowest object. */
    private static final int MOST_UNCOUNTED = 4 * MOST_FETCHES;

    private static final int FAILURES_KEPT = 100;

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
        boolean leads =
                node.groups().replica(GroupId.MAP).filter(Replica::isLeader).isPresent();
        if (leads) {
            node.store().catalog().renewIfQuick(node.patience());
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
            if (origin.getCopiesRest() && !runs.containsKey(bucket)) {
                runs.computeIfAbsent(bucket, _ -> new Run(bucket, origin))
                        .thread
                        .start();
            }
        });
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

    private record Uncounted(String token, OriginClient.Entry entry, CompletableFuture<FetchReply> reply) {}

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
                String resumedAt = progress.getCurrent().getToken();
                try {
                    walk();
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
            for (Optional<String> next = Optional.of(progress.getCurrent().getToken()); next.isPresent(); ) {
                String token = next.get();
                OriginClient.Page page = origins.ask(client -> client.walk(origin, token), node.patience());
                List<String> keys =
                        page.entries().stream().map(OriginClient.Entry::key).toList();
                Map<String, Version> known = node.store()
                        .listings()
                        .knownKeys()
                        .among(
                                bucket,
                                keys,
                                origin.getId(),
                                Deadline.after(node.clock(), ShardSweep.TIME_TO_SIT_OUT_A_CRASH));
                for (OriginClient.Entry entry : page.entries().subList(keys.indexOf(counted) + 1, keys.size())) {
                    await(() -> uncounted.size() < MOST_UNCOUNTED);
                    uncounted.add(new Uncounted(token, entry, compare(entry, known.get(entry.key()))));
                }
                countAndSave();
                next = page.next();
            }
            await(uncounted::isEmpty);
        }

        private CompletableFuture<FetchReply> compare(OriginClient.Entry entry, @Nullable Version here)
                throws InterruptedException {
            if (here != null && (!here.getIsCopy() || OriginFetcher.isSame(here, entry.etag(), entry.size()))) {
                return CompletableFuture.completedFuture(FetchReply.newBuilder()
                        .setOutcome(here.getIsCopy() ? Outcome.ALREADY_COPIED : Outcome.CHANGED_HERE)
                        .build());
            }
            if (origin.getBytesPerSecond() > 0) {
                pause(rate.reserve(entry.size(), node.clock().nanos()));
            }
            while (!fetches.tryAcquire(INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
                countAndSave();
            }
            return CompletableFuture.supplyAsync(() -> fetch(entry), Thread::startVirtualThread);
        }

        private FetchReply fetch(OriginClient.Entry entry) {
            var listed = ListedAtOrigin.newBuilder().setEtag(entry.etag()).setSize(entry.size());
            try {
                return fetcher.fetchInBackground(
                        ObjectName.of(bucket, entry.key()),
                        origin,
                        listed.build(),
                        Deadline.after(node.clock(), TIME_FOR_AN_OBJECT));
            } catch (InvalidNameException e) {
                return FetchReply.newBuilder()
                        .setFailure(String.valueOf(e.getMessage()))
                        .build();
            } finally {
                fetches.release();
            }
        }

        private void endPass() throws InterruptedException {
            CopyPass pass = progress.getCurrent();
            progress.setLast(pass).clearCurrent().setPassesEnded(progress.getPassesEnded() + 1);
            save();
            if (pass.getFailed() > 0) {
                pause(PAUSE_AFTER_FAILURE);
            } else if (!pass.getFoundDifferences()) {
                node.settings().finish(bucket, origin, node.patience());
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
                count(
                        first.entry(),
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

    private static void count(OriginClient.Entry entry, FetchReply reply, CopyPass.Builder pass) {
        pass.setAfter(entry.key()).setListed(pass.getListed() + 1);
        switch (reply.getOutcome()) {
            case COPIED, ALREADY_COPIED ->
                pass.setCopied(pass.getCopied() + 1)
                        .setCopiedBytes(pass.getCopiedBytes() + entry.size())
                        .setFoundDifferences(pass.getFoundDifferences() || reply.getOutcome() == Outcome.COPIED);
            case CHANGED_HERE -> pass.setChangedHere(pass.getChangedHere() + 1);
            case ABSENT, ORIGIN_FAILED, STORE_FAILED, OUTCOME_UNSPECIFIED, UNRECOGNIZED -> {
                if (pass.getFailuresCount() < FAILURES_KEPT) {
                    pass.addFailuresBuilder()
                            .setKey(entry.key())
                            .setReason(
                                    reply.getOutcome() == Outcome.ABSENT
                                            ? "it lists the object, but does not have it"
                                            : reply.getFailure());
                }
                pass.setFailed(pass.getFailed() + 1);
            }
        }
    }
}
