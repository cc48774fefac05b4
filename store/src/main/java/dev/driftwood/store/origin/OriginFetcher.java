package dev.driftwood.store.origin;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.RequestCoalescer;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.store.BucketOrigins;
import dev.driftwood.store.object.Absence;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.InvalidNameException;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.OriginCopy;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.object.Original;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.wire.FetchReply;
import dev.driftwood.store.wire.FetchReply.Outcome;
import dev.driftwood.store.wire.FetchRequest;
import dev.driftwood.store.wire.FetchRequest.Reach;
import dev.driftwood.store.wire.ListedAtOrigin;
import dev.driftwood.store.wire.OriginRecord;
import java.io.IOException;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Copies single objects. All nodes ask the same holder for a key, and that makes one copy at a time, so an object is downloaded once however
 * many wait for it. The copy goes on after they have given up. Thread-safe.
 */
final class OriginFetcher {

    /** What one node copies at once in the background, counted in small objects. */
    static final int BACKGROUND_PLACES = 64;

    private static final int PLACES_OF_A_FILE = 8;

    /** Once the cores are the limit, more copies at once gain little, and callers wait behind them all. */
    private static final int SLOWDOWN_WHILE_BUSY = 8;

    /** Background work leaves half of these to callers. */
    private static final int DOWNLOADS_AT_ONCE = 2 * BACKGROUND_PLACES;

    private static final Duration TIME_FOR_AN_OBJECT = Duration.ofMinutes(10);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    private static final String TOO_SLOW = "the object has not arrived from it in time. Try again";

    private static final Rpc<FetchRequest, FetchReply> FETCH = Rpc.of(
                    "origin.fetch", TrafficClass.BULK, FetchRequest.parser(), FetchReply.parser())
            .endingWhenLate();

    private final Origins.Node node;
    private final Origins origins;
    private final BooleanSupplier isBusy;
    private final Semaphore downloads = new Semaphore(DOWNLOADS_AT_ONCE);
    private final Semaphore background = new Semaphore(BACKGROUND_PLACES, true);
    private final RequestCoalescer<FetchRequest, FetchReply> flights = new RequestCoalescer<>(
            request -> List.of(request.getName(), request.getOrigin(), request.getReach()),
            _ -> 0,
            (requests, _) -> Collections.nCopies(requests.size(), answer(requests)));

    OriginFetcher(Origins.Node node, Origins origins, BooleanSupplier isBusy) {
        this.node = node;
        this.origins = origins;
        this.isBusy = isBusy;
        node.transport().serve(FETCH, (request, caller) -> serve(request, caller.deadline()));
    }

    /** For a caller who waits. It throws a {@link StoreException} in place of an outcome that is a failure. */
    Outcome fetch(ObjectName name, OriginRecord origin, Reach reach, Deadline deadline) {
        FetchReply reply = askAHolder(name, requestFor(name, origin, reach).build(), deadline);
        return switch (reply.getOutcome()) {
            case COPIED, ALREADY_COPIED, CHANGED_HERE, ABSENT -> reply.getOutcome();
            case ORIGIN_FAILED -> throw new OriginFailure(reply.getFailure(), true).asUnavailable();
            case STORE_FAILED, OUTCOME_UNSPECIFIED, UNRECOGNIZED ->
                throw new StoreException.Unavailable("copying " + name + " failed: " + reply.getFailure(), null);
        };
    }

    /** For a tool that names what fails, and goes on. */
    FetchReply tryToFetch(ObjectName name, OriginRecord origin, Reach reach, Deadline deadline) {
        return askAHolder(name, requestFor(name, origin, reach).build(), deadline);
    }

    FetchReply fetchInBackground(String bucket, OriginRecord origin, OriginClient.Entry entry, Reach reach) {
        try {
            ObjectName name = ObjectName.of(bucket, entry.key());
            return askAHolder(
                    name,
                    requestFor(name, origin, reach).setListed(entry.asListed()).build(),
                    Deadline.after(node.clock(), TIME_FOR_AN_OBJECT));
        } catch (InvalidNameException e) {
            return FetchReply.newBuilder()
                    .setFailure(String.valueOf(e.getMessage()))
                    .build();
        }
    }

    private static FetchRequest.Builder requestFor(ObjectName name, OriginRecord origin, Reach reach) {
        return FetchRequest.newBuilder()
                .setName(name.toString())
                .setOrigin(origin.getId())
                .setReach(reach);
    }

    private FetchReply askAHolder(ObjectName name, FetchRequest request, Deadline deadline) {
        do {
            var holders =
                    new ArrayList<>(node.maps().get().holders(node.shards().of(name.hash())));
            Collections.rotate(holders, (int) name.hash().value());
            for (NodeId holder : holders) {
                try {
                    return node.transport().call(holder, FETCH, request, deadline);
                } catch (CallFailed _) {
                    // A holder that is only waiting for the origin goes on, and the next would download it too.
                    if (deadline.remaining().compareTo(RETRY_PAUSE) < 0) {
                        return failed(Outcome.ORIGIN_FAILED, TOO_SLOW);
                    }
                }
            }
        } while (deadline.pause(RETRY_PAUSE));
        return failed(Outcome.ORIGIN_FAILED, TOO_SLOW);
    }

    private FetchReply serve(FetchRequest request, Deadline deadline) throws InterruptedException {
        if (!request.hasListed()) {
            return await(request, deadline);
        }
        int share = request.getListed().getSize() > ObjectMachine.MAX_INLINE_BYTES ? PLACES_OF_A_FILE : 1;
        int places = isBusy.getAsBoolean() ? share * SLOWDOWN_WHILE_BUSY : share;
        if (!background.tryAcquire(places, deadline.remainingNanos(), TimeUnit.NANOSECONDS)) {
            return failed(Outcome.ORIGIN_FAILED, TOO_SLOW);
        }
        try {
            return await(request, deadline);
        } finally {
            background.release(places);
        }
    }

    private FetchReply await(FetchRequest request, Deadline deadline) {
        CompletableFuture<FetchReply> reply = flights.callDetached(request, deadline);
        return reply.isDone() && !reply.isCancelled() ? reply.join() : failed(Outcome.ORIGIN_FAILED, TOO_SLOW);
    }

    /** @param requests for one key and one origin */
    private FetchReply answer(List<FetchRequest> requests) throws InterruptedException {
        FetchRequest request =
                requests.stream().filter(FetchRequest::hasListed).findAny().orElse(requests.getFirst());
        try {
            return FetchReply.newBuilder().setOutcome(copyIfNeeded(request)).build();
        } catch (OriginFailure failure) {
            return failed(Outcome.ORIGIN_FAILED, String.valueOf(failure.getMessage())).toBuilder()
                    .setMayPass(failure.mayPassLater())
                    .build();
        } catch (StoreException failure) {
            return failed(Outcome.STORE_FAILED, String.valueOf(failure.getMessage()));
        }
    }

    private Outcome copyIfNeeded(FetchRequest request) throws OriginFailure, InterruptedException {
        ObjectName name = ObjectName.parse(request.getName());
        BucketOrigins settings = node.settings();
        Optional<OriginRecord> origin = settings.followed(name.bucket(), node.patience())
                .filter(known -> known.getId() == request.getOrigin())
                .or(() -> settings.describe(name.bucket(), node.patience()).filter(now -> !now.getIsDone()));
        if (origin.isEmpty()) {
            return Outcome.CHANGED_HERE;
        }
        Optional<KnownKey> here =
                knownOf(name, origin.get()).filter(known -> !known.lacksWhatItDisplaced(request.getReach()));
        if (here.filter(known -> !known.isCopy()).isPresent()) {
            return Outcome.CHANGED_HERE;
        } else if (here.filter(copy -> !request.hasListed() || isUpToDate(name, copy, request.getListed()))
                .isPresent()) {
            return Outcome.ALREADY_COPIED;
        } else if (!downloads.tryAcquire(node.patience().remainingNanos(), TimeUnit.NANOSECONDS)) {
            throw new OriginFailure("too many objects are on their way from it", true);
        }
        try {
            return origins.ask(client -> download(client, origin.get(), name, here), node.patience());
        } finally {
            downloads.release();
        }
    }

    private boolean isUpToDate(ObjectName name, KnownKey copy, ListedAtOrigin listed) {
        try {
            return copy.isSameAs(listed)
                    && (!copy.mayHaveOldMetadata()
                            || hasTheMetadata(name, copy, origins.client().metadataOf(copy.origin(), name.key())));
        } catch (OriginFailure _) {
            // A store need not know tags. The object's own reply says whether it has any.
            return false;
        }
    }

    /** What a shard lists of a key lacks it. A copy has no id, and a plain look-up could wait for this very fetch. */
    private boolean hasTheMetadata(ObjectName name, KnownKey copy, Metadata atOrigin) {
        return node.store()
                .versioning()
                .open(name, 0, node.patience())
                .filter(here -> here.version() == copy.newest().getNumber() && copy.agree(here.metadata(), atOrigin))
                .isPresent();
    }

    private Optional<KnownKey> knownOf(ObjectName name, OriginRecord origin) {
        return Optional.ofNullable(node.knownAmong(name.bucket(), List.of(name.key()), origin, node.patience())
                .get(name.key()));
    }

    private Outcome download(OriginClient client, OriginRecord origin, ObjectName name, Optional<KnownKey> earlier)
            throws OriginFailure {
        Optional<OriginClient.Download> found = client.get(origin, name.key());
        if (found.isEmpty()) {
            return earlier.isPresent() ? Outcome.ALREADY_COPIED : Outcome.ABSENT;
        }
        try (OriginClient.Download object = found.get()) {
            var sent = new OriginClient.Entry(name.key(), false, object.size(), object.etag(), object.modified());
            if (earlier.filter(copy -> copy.isSameAs(sent.asListed()) && hasTheMetadata(name, copy, object.metadata()))
                    .isPresent()) {
                return Outcome.ALREADY_COPIED;
            } else if (object.size() > ObjectMachine.MAX_OBJECT_BYTES) {
                throw new OriginFailure("its object is larger than 5 GiB", false);
            }
            var put = new PutRequest(
                            name,
                            object.metadata(),
                            earlier.filter(copy -> !copy.newest().getIsDeleteMarker())
                                    .<Condition>map(copy -> new Condition.VersionIs(
                                            copy.newest().getNumber()))
                                    .orElse(Condition.ABSENT),
                            Map::of,
                            Optional.of(new Original(
                                    object.etag(),
                                    object.modified(),
                                    false,
                                    false,
                                    0,
                                    0,
                                    Absence.NONE,
                                    Optional.empty())))
                    .as(new OriginCopy(origin, object.md5()));
            // Another copy or a write may have come first. The next comparison tells which.
            return node.store()
                                    .put(
                                            put,
                                            Channels.newChannel(object.body()),
                                            node.patience().remaining())
                            instanceof WriteResult.Rejected
                    ? Outcome.ABSENT
                    : Outcome.COPIED;
        } catch (OriginFailure failure) {
            throw failure;
        } catch (IOException e) {
            throw new OriginFailure("its reply broke off (" + e.getClass().getSimpleName() + ")", true);
        } catch (StoreException failure) {
            throw OriginFailure.behind(failure).orElseThrow(() -> failure);
        }
    }

    private static FetchReply failed(Outcome outcome, String why) {
        return FetchReply.newBuilder()
                .setOutcome(outcome)
                .setFailure(why)
                .setMayPass(true)
                .build();
    }
}
