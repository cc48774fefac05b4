package dev.driftwood.store.origin;

import static dev.driftwood.store.origin.OriginClient.BY_UTF8;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.listing.PageSource.Pages;
import dev.driftwood.store.object.Absence;
import dev.driftwood.store.object.InvalidNameException;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.wire.OriginRecord;
import dev.driftwood.store.wire.Versioning;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Lists a bucket together with its origin: what is here, and what is there and has not been deleted here. A copy changes neither what
 * the origin shows nor what has been deleted, so the three listings need not be of one moment. Thread-safe.
 */
final class MergedPages {

    private static final ObjectVersion.Place AT_ORIGIN =
            new ObjectVersion.Place(0, 0, 0, false, false, false, Absence.NONE, Optional.empty());

    /** Each holds a few megabytes at most. */
    private static final int PAGES_AT_ONCE = 8;

    private static final int FOLDERS_AT_ONCE = 8;

    /** Most folders show an object at once. */
    private static final int FIRST_LOOK_INTO_A_FOLDER = 16;

    private final Origins.Node node;
    private final Origins origins;
    private final Semaphore places = new Semaphore(PAGES_AT_ONCE, true);

    MergedPages(Origins.Node node, Origins origins) {
        this.node = node;
        this.origins = origins;
    }

    Pages over(Pages shards) {
        return (request, deadline) -> {
            Optional<OriginRecord> origin = node.settings().followed(request.bucket(), deadline);
            if (origin.isEmpty() || request.limit() == 0) {
                return shards.list(request, deadline);
            }
            Listing page = inAPlace(new Merge(shards, origin.get(), deadline), request);
            // Once the bucket has stopped following, deletes leave no row and the rows go. Other nodes may know that
            // before a lease ends.
            return node.settings()
                            .describe(request.bucket(), deadline)
                            .filter(now -> !now.getIsDone()
                                    && now.getId() == origin.get().getId())
                            .isPresent()
                    ? page
                    : over(shards).list(request, deadline);
        };
    }

    private Listing inAPlace(Merge merge, Listing.Request request) {
        try {
            if (!places.tryAcquire(merge.deadline.remainingNanos(), TimeUnit.NANOSECONDS)) {
                throw new OriginFailure("too many listings are waiting for it", true);
            }
            try {
                return merge.page(request);
            } finally {
                places.release();
            }
        } catch (OriginFailure failure) {
            throw failure.asUnavailable();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new OriginFailure("this node is closing", true).asUnavailable();
        }
    }

    /** It continues no walk, since pages that were read ahead may lack what has been copied since. */
    private static Listing.Request like(Listing.Request request, String after, int limit, boolean withHistory) {
        return new Listing.Request(request.bucket(), request.prefix(), request.delimiter(), after, limit, withHistory);
    }

    private final class Merge {
        private final Pages shards;
        private final OriginRecord origin;
        private final Deadline deadline;

        /** After this, a page that deletes have thinned out is left short. */
        private final Deadline toFill;

        Merge(Pages shards, OriginRecord origin, Deadline deadline) {
            this.shards = shards;
            this.origin = origin;
            this.deadline = deadline;
            this.toFill = deadline.atMost(deadline.remaining().dividedBy(2));
        }

        Listing page(Listing.Request request) throws OriginFailure {
            NavigableMap<String, Optional<ObjectVersion>> entries = new TreeMap<>(BY_UTF8);
            Optional<String> next =
                    addStretch(like(request, request.after(), request.limit(), request.withHistory()), entries);
            while (next.isPresent() && entries.size() < request.limit() && !toFill.hasPassed()) {
                next = addStretch(like(request, next.get(), Listing.MAX_ENTRIES, request.withHistory()), entries);
            }
            while (entries.size() > request.limit()) {
                entries.pollLastEntry();
                next = Optional.of(entries.lastKey());
            }
            return new Listing(
                    entries.values().stream().flatMap(Optional::stream).toList(),
                    entries.keySet().stream()
                            .filter(key ->
                                    entries.getOrDefault(key, Optional.empty()).isEmpty())
                            .toList(),
                    next);
        }

        /** Adds the entries as far as one page of each store reaches, and returns that place unless both have ended. */
        private Optional<String> addStretch(
                Listing.Request request, NavigableMap<String, Optional<ObjectVersion>> entries) throws OriginFailure {
            OriginClient.Page theirs = origins.ask(client -> client.list(origin, request, deadline), deadline);
            Listing ours = shards.list(request, deadline);
            Optional<String> end =
                    Stream.concat(ours.next().stream(), theirs.next().stream()).min(BY_UTF8);
            ours.objects().forEach(object -> entries.put(object.name().key(), Optional.of(object)));
            ours.commonPrefixes().forEach(prefix -> entries.put(prefix, Optional.empty()));
            end.ifPresent(last -> entries.tailMap(last, false).clear());
            List<OriginClient.Entry> onlyThere = theirs.entries().stream()
                    .filter(entry -> end.isEmpty() || BY_UTF8.compare(entry.key(), end.get()) <= 0)
                    .filter(entry -> !entries.containsKey(entry.key()))
                    .toList();
            Set<String> deleted = deletedAmong(onlyThere, request);
            var thinned = new ArrayList<String>();
            for (OriginClient.Entry entry : onlyThere) {
                if (!entry.isPrefix()) {
                    versionOf(request.bucket(), entry)
                            .filter(_ -> !deleted.contains(entry.key()))
                            .ifPresent(version -> entries.put(entry.key(), Optional.of(version)));
                } else if (deleted.contains(entry.key())) {
                    thinned.add(entry.key());
                } else {
                    entries.put(entry.key(), Optional.empty());
                }
            }
            return addUnlessEmpty(thinned, request, entries).or(() -> end);
        }

        /** For folders that deletes may have emptied. If the page is full or its time is up before the last, it ends there, and says where. */
        private Optional<String> addUnlessEmpty(
                List<String> folders, Listing.Request request, NavigableMap<String, Optional<ObjectVersion>> entries) {
            for (int from = 0; from < folders.size(); from += FOLDERS_AT_ONCE) {
                if (from > 0) {
                    String last = folders.get(from - 1);
                    if (toFill.hasPassed() || entries.headMap(last, true).size() >= request.limit()) {
                        entries.tailMap(last, false).clear();
                        return Optional.of(last);
                    }
                }
                folders.stream()
                        .skip(from)
                        .limit(FOLDERS_AT_ONCE)
                        .gather(Gatherers.mapConcurrent(
                                FOLDERS_AT_ONCE,
                                folder -> Optional.of(folder).filter(_ -> hasAnObject(request.bucket(), folder))))
                        .flatMap(Optional::stream)
                        .forEach(folder -> entries.put(folder, Optional.empty()));
            }
            return Optional.empty();
        }

        /** The keys that have been deleted here, and the common prefixes that have such a key. */
        private Set<String> deletedAmong(List<OriginClient.Entry> entries, Listing.Request request) {
            var wanted = new TreeSet<>(BY_UTF8);
            entries.forEach(entry -> wanted.add(entry.key()));
            var deleted = new HashSet<String>();
            Pages rows = (page, until) -> node.store().listings().knownKeys().deleted(page, origin.getId(), until);
            // A delete marker may be older than the following.
            boolean hasMarkers = node.store().versioning().lastKnown(request.bucket()) != Versioning.UNVERSIONED;
            for (Pages source : hasMarkers ? List.of(rows, shards) : List.of(rows)) {
                Optional<String> after = Optional.of(request.after());
                while (after.map(wanted::higher).isPresent()) {
                    Listing page = source.list(like(request, after.get(), Listing.MAX_ENTRIES, true), deadline);
                    page.objects().stream()
                            .filter(object -> object.place().isDeleteMarker())
                            .map(object -> object.name().key())
                            .filter(wanted::contains)
                            .forEach(deleted::add);
                    page.commonPrefixes().stream().filter(wanted::contains).forEach(deleted::add);
                    after = page.next();
                }
            }
            return deleted;
        }

        private boolean hasAnObject(String bucket, String folder) {
            NavigableMap<String, Optional<ObjectVersion>> found = new TreeMap<>(BY_UTF8);
            Optional<String> after = Optional.of("");
            try {
                for (int limit = FIRST_LOOK_INTO_A_FOLDER;
                        after.isPresent() && found.isEmpty();
                        limit = Listing.MAX_ENTRIES) {
                    after = addStretch(new Listing.Request(bucket, folder, "", after.get(), limit), found);
                }
            } catch (OriginFailure failure) {
                throw failure.asUnavailable();
            }
            return !found.isEmpty();
        }
    }

    /** Nothing for a key that no object here can have. */
    private static Optional<ObjectVersion> versionOf(String bucket, OriginClient.Entry entry) {
        try {
            return Optional.of(new ObjectVersion(
                    ObjectName.of(bucket, entry.key()),
                    ObjectVersion.NOT_COPIED,
                    entry.size(),
                    entry.etag(),
                    entry.modified(),
                    Instant.EPOCH,
                    Metadata.NONE,
                    AT_ORIGIN));
        } catch (InvalidNameException _) {
            return Optional.empty();
        }
    }
}
