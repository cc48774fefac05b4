package dev.driftwood.store;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.commit.KeyState;
import dev.driftwood.store.commit.StagedRowResolver;
import dev.driftwood.store.listing.PageSource;
import dev.driftwood.store.listing.ScatterScan;
import dev.driftwood.store.listing.ShardScanner;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.origin.Origins;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.ShardView;
import dev.driftwood.store.shard.VersionCodec;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.BucketRecord;
import dev.driftwood.store.wire.FetchRequest.Reach;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Versioning;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Turns a bucket's versioning on, and finds the versions that it keeps. A delete for good is a write. */
public final class BucketVersioning {
    private static final String SETTING = "versioning";

    /** A time in milliseconds, since which every write has obeyed the enabled versioning. It is saved only afterwards. */
    private static final String ENABLED_SINCE = "versioned-since";

    private static final int LOOK_UPS_AT_ONCE = 16;

    /** A page asks for no more of a key at first, so that many keys with long histories take little memory. */
    private static final int FIRST_OF_A_KEY = 64;

    private final ObjectCalls store;
    private final Catalog catalog;
    private final ShardClient shards;
    private final StagedRowResolver rows;
    private final Supplier<Origins> origins;

    /** A version, or else the common prefix that {@code key} is. */
    public record Entry(String key, Optional<ObjectVersion> version) {}

    BucketVersioning(
            ObjectCalls store, Catalog catalog, ShardClient shards, StagedRowResolver rows, Supplier<Origins> origins) {
        this.origins = origins;
        this.store = store;
        this.catalog = catalog;
        this.shards = shards;
        this.rows = rows;
    }

    /** Returns false if there is no such bucket, and otherwise once every write obeys it. Versioning can be suspended, but not ended. */
    public boolean set(String bucket, boolean isEnabled, Deadline deadline) {
        return change(bucket, _ -> encode(isEnabled ? Versioning.ENABLED : Versioning.SUSPENDED), deadline);
    }

    /** Like {@link #set}, but versioning that has been suspended stays so. */
    public boolean enableIfNeverSet(String bucket, Deadline deadline) {
        return change(bucket, present -> present.or(() -> encode(Versioning.ENABLED)), deadline);
    }

    private boolean change(String bucket, UnaryOperator<Optional<ByteString>> change, Deadline deadline) {
        var settings = new BucketSettings(catalog);
        Map<String, ByteString> before = settings.all(bucket, deadline);
        Optional<ByteString> state = Optional.ofNullable(before.get(SETTING));
        boolean wasEnabled = state.equals(encode(Versioning.ENABLED));
        boolean enables = !wasEnabled && change.apply(state).equals(encode(Versioning.ENABLED));
        if (enables && before.containsKey(ENABLED_SINCE)) {
            var _ = settings.save(bucket, ENABLED_SINCE, (_, _) -> Optional.empty(), deadline);
        }
        boolean exists = settings.setAndFence(
                bucket, SETTING, change, shards, (range, until) -> awaitStagedRows(bucket, range, until), deadline);
        if (exists && enables) {
            noteEnabled(bucket, deadline);
        }
        return exists;
    }

    private void noteEnabled(String bucket, Deadline deadline) {
        try {
            var _ = new BucketSettings(catalog)
                    .save(bucket, ENABLED_SINCE, (_, now) -> Optional.of(encode(now)), deadline);
        } catch (StoreException _) {
            // The date of the bucket's entry stands in for it.
        }
    }

    /** Since when every delete has left a version. Nothing unless versioning is enabled. */
    public Optional<Instant> enabledSince(String bucket, Deadline deadline) {
        return BucketEntries.liveIn(catalog.latest(deadline), bucket)
                .filter(entry -> of(entry.value()) == Versioning.ENABLED)
                .map(entry -> Instant.ofEpochMilli(Long.parseLong(
                        dated(entry).getSettingsOrThrow(ENABLED_SINCE).toStringUtf8())));
    }

    /** Its record, which then says since when versioning has been enabled, if it is. That was no later than the entry's last change. */
    public static BucketRecord dated(CatalogSection.Entry<BucketRecord> entry) {
        BucketRecord record = entry.value();
        return of(record) != Versioning.ENABLED || record.containsSettings(ENABLED_SINCE)
                ? record
                : record.toBuilder()
                        .putSettings(ENABLED_SINCE, encode(entry.modified()))
                        .build();
    }

    private static ByteString encode(Instant time) {
        return ByteString.copyFromUtf8(Long.toString(time.toEpochMilli()));
    }

    /** A fence stops no row that is staged already, and such a row is applied as the old setting had it. */
    private void awaitStagedRows(String bucket, HashRange range, Deadline deadline) {
        ShardScanner asAWriter =
                (hash, scan, until) -> rows.scanAsWriter(scan, each -> shards.scan(hash, each, until), until);
        ScatterScan.meetStagedRows(asAWriter, List.of(range), bucket + "/", deadline);
    }

    private static Optional<ByteString> encode(Versioning state) {
        return Optional.of(ByteString.copyFromUtf8(state.name()));
    }

    public Versioning get(String bucket, Deadline deadline) {
        return catalog.get(BucketEntries.BUCKETS, bucket, deadline)
                .map(entry -> of(entry.value()))
                .orElse(Versioning.UNVERSIONED);
    }

    /** It may be of any age, and never blocks. */
    public Versioning lastKnown(String bucket) {
        return in(catalog.lastKnown(), bucket);
    }

    static Versioning in(CatalogSnapshot snapshot, String bucket) {
        return BucketEntries.liveIn(snapshot, bucket)
                .map(entry -> of(entry.value()))
                .orElse(Versioning.UNVERSIONED);
    }

    public static Versioning of(BucketRecord bucket) {
        return bucket.containsSettings(SETTING)
                ? Versioning.valueOf(bucket.getSettingsOrThrow(SETTING).toStringUtf8())
                : Versioning.UNVERSIONED;
    }

    /** The version or the delete marker that has this id. */
    public Optional<ObjectVersion> open(ObjectName name, long id, Deadline deadline) {
        if (id == 0) {
            origins.get().copy(name, Reach.VERSIONS, deadline);
        }
        return KeyState.of(
                        name,
                        locate(
                                name,
                                WriteCommands.locateHead(name).toBuilder()
                                        .setVersionId(id)
                                        .build(),
                                deadline))
                .current();
    }

    /** Some of a key's versions and delete markers whose first numbers are lower, the newest first, as a listing has them. */
    public List<ObjectVersion> before(ObjectName name, long firstNumber, int limit, Deadline deadline) {
        Locate request = WriteCommands.locateHead(name).toBuilder()
                .setHistoryBefore(firstNumber)
                .setHistoryLimit(limit)
                .build();
        return locate(name, request, deadline).getHistoryList().stream()
                .map(version -> VersionCodec.decode(name, version))
                .toList();
    }

    /**
     * A page of all versions, by key and then the newest first. It has one more than the limit if another page follows.
     *
     * @param before if given, the page begins with the versions of the key {@code after} that have lower first numbers
     */
    public List<Entry> list(Listing.Request keys, OptionalLong before, Deadline deadline) {
        return list(store::list, keys, before, deadline);
    }

    /** The same, of the keys that these pages have. */
    public List<Entry> list(PageSource.Pages pages, Listing.Request keys, OptionalLong before, Deadline deadline) {
        int wanted = keys.limit() + 1;
        var page = new ArrayList<Entry>();
        if (before.isPresent() && keys.after().startsWith(keys.prefix())) {
            addOlder(ObjectName.of(keys.bucket(), keys.after()), before.getAsLong(), page, wanted, deadline);
        }
        Optional<String> after = Optional.of(keys.after());
        while (after.isPresent() && page.size() < wanted) {
            Listing listing = pages.list(
                    new Listing.Request(
                                    keys.bucket(),
                                    keys.prefix(),
                                    keys.delimiter(),
                                    after.get(),
                                    wanted - page.size(),
                                    keys.withHistory())
                            .ofCall(keys.call()),
                    deadline);
            Stream.concat(
                            listing.objects().stream().map(BucketVersioning::entryOf),
                            listing.commonPrefixes().stream().map(prefix -> new Entry(prefix, Optional.empty())))
                    .sorted(Comparator.comparing(entry -> ByteString.copyFromUtf8(entry.key()), ShardView.ORDER))
                    .gather(Gatherers.mapConcurrent(LOOK_UPS_AT_ONCE, entry -> withItsHistory(entry, deadline)))
                    .takeWhile(_ -> page.size() < wanted)
                    .forEachOrdered(ofKey -> {
                        page.addAll(ofKey);
                        ofKey.stream()
                                .skip(FIRST_OF_A_KEY - 1L)
                                .findAny()
                                .flatMap(Entry::version)
                                .filter(_ -> page.size() < wanted)
                                .ifPresent(last ->
                                        addOlder(last.name(), last.place().firstNumber(), page, wanted, deadline));
                    });
            after = listing.next();
        }
        return page.subList(0, Math.min(page.size(), wanted));
    }

    private List<Entry> withItsHistory(Entry listed, Deadline deadline) {
        return listed.version()
                .filter(newest -> newest.place().hasHistory())
                .map(newest -> before(newest.name(), Long.MAX_VALUE, FIRST_OF_A_KEY, deadline).stream()
                        .map(BucketVersioning::entryOf)
                        .toList())
                .orElse(List.of(listed));
    }

    private void addOlder(ObjectName name, long before, List<Entry> page, int wanted, Deadline deadline) {
        before(name, before, wanted - page.size(), deadline).forEach(version -> page.add(entryOf(version)));
    }

    private static Entry entryOf(ObjectVersion version) {
        return new Entry(version.name().key(), Optional.of(version));
    }

    private Located locate(ObjectName name, Locate request, Deadline deadline) {
        return rows.locate(() -> shards.locate(name.hash(), request, deadline), deadline);
    }
}
