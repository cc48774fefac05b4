package dev.driftwood.store.peer;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.base.LastResult;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.QueryTarget;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.MultipartId;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.shard.OrphanedObjects;
import dev.driftwood.store.shard.RowDecoder;
import dev.driftwood.store.shard.ShardView;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.shard.WriteResultCodec;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.DeletedKeys;
import dev.driftwood.store.wire.ListReceipts;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Query;
import dev.driftwood.store.wire.ReceiptPage;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.ShardMoment;
import dev.driftwood.store.wire.ShardStatus;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Version;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** Every shard's {@link ObjectMachine}, in its own terms. Queries are linearizable, and tried until their deadline. */
public final class ShardClient {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

    private final Groups groups;
    private final MapCache maps;
    private final BucketIds buckets;
    private final LastResult<ClusterMap, Integer> lastRevival =
            new LastResult<>(map -> RecoveryEpoch.of(map.groups().stream()
                            .mapToLong(GroupPlacement::votersIndex)
                            .max()
                            .orElse(0))
                    .revival());

    /** All three are of one state. */
    public record Status(long clock, CommittedMembers roster, HashRange range) {}

    public ShardClient(Groups groups, MapCache maps, BucketIds buckets) {
        this.groups = groups;
        this.maps = maps;
        this.buckets = buckets;
    }

    /** By this node's map, which may not have heard of a split. Good for guesses and messages: calls go by the hash. */
    public ShardId of(KeyHash key) {
        return maps.current().shardFor(key);
    }

    public ShardId of(Ticket file) {
        return of(new KeyHash(file.getKeyHash()));
    }

    public boolean areKnown() {
        return maps.current().isFounded();
    }

    /** An upgrade that stops the cluster leaves its map's format as it was. */
    public boolean wereFoundedByV47OrEarlier() {
        return areKnown() && maps.current().format() <= FormatVersion.V47.number();
    }

    /** Whether this node's map has that node draining, and in no group any more. */
    public boolean haveAllLeft(NodeId leaver) {
        ClusterMap map = maps.current();
        return map.member(leaver).filter(Member::draining).isPresent()
                && map.groupsOn(leaver).isEmpty();
    }

    /** By this node's map. */
    public Set<NodeId> votersFor(Ticket file) {
        return votersFor(new KeyHash(file.getKeyHash()));
    }

    public Set<NodeId> votersFor(KeyHash key) {
        return Set.copyOf(maps.current().holders(of(key)));
    }

    public HashRange rangeAround(KeyHash key) {
        return maps.current().rangeAround(key);
    }

    public List<HashRange> ranges() {
        return maps.current().ranges();
    }

    /** The latest {@linkplain RecoveryEpoch#revival revival} of any group that this node's map has heard of. */
    public int lastRevival() {
        return lastRevival.of(maps.current());
    }

    public Applied propose(GroupRecipient to, Command command, Deadline deadline) throws NotApplied, OutcomeUnknown {
        return RowDecoder.parse(
                groups.propose(to, ObjectMachine.ID, command.toByteString(), deadline), Applied.parser());
    }

    /** Returns once every shard refuses the writes that an earlier revision of the segment admitted. */
    public void fence(SegmentRevision least, Deadline deadline) {
        if (!tryToFence(ranges(), least, (_, _) -> {}, deadline).isEmpty()) {
            throw new StoreException.Unavailable("some shards did not set a fence in time", null);
        }
    }

    /**
     * The same for some shards. Returns those that did not confirm it in time.
     *
     * @param behindIt is given each range once that is fenced. The range counts as missed if that is unavailable
     */
    public List<HashRange> tryToFence(
            List<HashRange> shards,
            SegmentRevision least,
            BiConsumer<HashRange, Deadline> behindIt,
            Deadline deadline) {
        return ShardSweep.asFarAsPossible(shards, () -> deadline, (hashes, until) -> {
            long last = Math.min(hashes.last(), fence(new KeyHash(hashes.first()), least, until));
            behindIt.accept(new HashRange(hashes.first(), last), until);
            return last;
        });
    }

    /** The same for one shard. Returns the hash above which that has no keys. */
    public long fence(KeyHash key, SegmentRevision least, Deadline deadline) {
        while (true) {
            try {
                return propose(key, Command.newBuilder().setFence(least).build(), deadline)
                        .getLastHash();
            } catch (NotApplied | OutcomeUnknown failure) {
                if (!deadline.pause(RETRY_PAUSE)) {
                    throw unavailable(key, failure);
                }
            }
        }
    }

    /** That of the map's group, which holds the catalog. */
    public RecoveryEpoch epochOfCatalog() {
        return RecoveryEpoch.of(maps.current()
                .group(GroupId.MAP)
                .map(GroupPlacement::votersIndex)
                .orElse(0L));
    }

    public Located locate(KeyHash key, Locate locate, Deadline deadline) {
        return withoutOrphans(
                locate, query(key, Query.newBuilder().setLocate(locate), Located.parser(), deadline), deadline);
    }

    /** Each holder gets its share of these, so each counts for all of them. The answer may still show an orphan. */
    Located locateAtAnyHolder(KeyHash key, Locate locate, Deadline deadline) {
        int callers = locate.getCallers() * maps.current().holders(of(key)).size();
        Query.Builder query = Query.newBuilder().setLocate(locate.toBuilder().setCallers(callers));
        return query(key, QueryTarget.ANY_REPLICA, query, Located.parser(), deadline);
    }

    Located withoutOrphans(Locate locate, Located located, Deadline deadline) {
        Predicate<Version> isOrphan = version -> locate.getVersion() == 0
                && version.getBucketId() != 0
                && isOrphan(version, BucketIds.bucketOf(locate.getName()), located.getMayBeOrphan(), deadline);
        Located shown = isOrphan.test(located.getVersion())
                ? located.toBuilder().clearVersion().clearExtents().build()
                : located;
        return shown.getHistoryCount() == 0
                ? shown
                : shown.toBuilder()
                        .clearHistory()
                        .addAllHistory(shown.getHistoryList().stream()
                                .filter(isOrphan.negate())
                                .toList())
                        .build();
    }

    private boolean isOrphan(Version version, String bucket, boolean isShardRevived, Deadline deadline) {
        return isShardRevived
                ? OrphanedObjects.isHidden(version, buckets.sight(bucket, deadline))
                : OrphanedObjects.isOfAnotherBucket(version, presumedId(bucket, deadline))
                        && OrphanedObjects.isOfALostBucket(version, buckets.sightOrLastKnown(bucket, deadline));
    }

    /** Once the catalog has been revived, an old copy of it may still have a bucket that was lost. */
    private long presumedId(String bucket, Deadline deadline) {
        return epochOfCatalog().number() == 0 || bucket.equals(ObjectName.SYSTEM_BUCKET)
                ? buckets.lastKnownId(bucket)
                : buckets.sightOrLastKnown(bucket, deadline).getId();
    }

    public Scanned scan(KeyHash key, Scan scan, Deadline deadline) {
        String bucket = BucketIds.bucketOf(scan.getPrefix());
        Scan.Builder request = scan.toBuilder().setPresumedBucketId(presumedId(bucket, deadline));
        Scanned scanned = query(key, Query.newBuilder().setScan(request), Scanned.parser(), deadline);
        if (!scanned.getNeedsBucket()) {
            return scanned;
        }
        request.setBucket(buckets.sight(bucket, deadline));
        return query(key, Query.newBuilder().setScan(request), Scanned.parser(), deadline);
    }

    public DeletedKeys deletedSince(KeyHash key, ShardMoment moment, Deadline deadline) {
        return query(key, Query.newBuilder().setDeletedSince(moment), DeletedKeys.parser(), deadline);
    }

    /** Empty unless a version that is still kept reads from this file. */
    public Optional<StoredFile> fileNamed(Ticket file, Deadline deadline) {
        Query.Builder query = Query.newBuilder().setFileNamed(file);
        return Optional.of(query(new KeyHash(file.getKeyHash()), query, StoredFile.parser(), deadline))
                .filter(StoredFile::hasTicket);
    }

    public Optional<WriteResult> endOf(MultipartId upload, Deadline deadline) {
        Query.Builder query = Query.newBuilder().setEndOfMultipart(WriteCommands.ticketOf(upload));
        Applied end = query(upload.key(), query, Applied.parser(), deadline);
        return end.hasResult() ? Optional.of(WriteResultCodec.decode(end.getResult())) : Optional.empty();
    }

    public ReceiptPage listReceipts(KeyHash key, ListReceipts query, Deadline deadline) {
        return query(key, Query.newBuilder().setReceipts(query), ReceiptPage.parser(), deadline);
    }

    public Status status(KeyHash key, Deadline deadline) {
        ShardStatus status = query(key, Query.newBuilder().setStatus(true), ShardStatus.parser(), deadline);
        return new Status(
                status.getClock(),
                new CommittedMembers(
                        status.getRosterIndex(), ids(status.getVotersList()), ids(status.getListenersList())),
                new HashRange(status.getFirstHash(), status.getLastHash()));
    }

    /** The shards that have a replica running on this node. */
    public Set<ShardId> here() {
        return groups.replicas().stream()
                .map(Replica::group)
                .filter(ShardId.class::isInstance)
                .map(ShardId.class::cast)
                .collect(toSet());
    }

    /** Every replica that is running on this node, the map's included. */
    public List<Replica> replicasHere() {
        return groups.replicas();
    }

    /** How far this node's replica has applied its log, or -1. It costs no read of the table. */
    public long appliedHere(ShardId shard) {
        return groups.replica(shard).map(replica -> replica.context().index()).orElse(-1L);
    }

    public boolean isHere(ShardId shard) {
        return groups.replica(shard).isPresent();
    }

    public boolean isHere(KeyHash key) {
        return isHere(of(key));
    }

    /** See {@link Groups#noteHeadway}. */
    public void noteHeadway(long bytesToCheck) {
        groups.noteHeadway(bytesToCheck);
    }

    public boolean hasLostRowsHere(ShardId shard) {
        return groups.replica(shard).map(Replica::hasLostRows).orElse(false);
    }

    public boolean isLedHere(ShardId shard) {
        return groups.replica(shard).map(Replica::isLeader).orElse(false);
    }

    /** Reads one state of this node's replica, which is committed but may be old. Empty if there is no replica. */
    public <T> Optional<T> readHere(ShardId shard, BiFunction<ShardView, ApplyContext, T> reader) {
        return groups.replica(shard).flatMap(replica -> {
            try {
                return Optional.of(replica.read(
                        ObjectMachine.ID,
                        (table, context) -> reader.apply(
                                new ShardView(table, context.range(), RecoveryEpoch.of(context.index())), context)));
            } catch (NotApplied _) {
                return Optional.empty();
            }
        });
    }

    private <T> T query(KeyHash key, Query.Builder query, Parser<T> answers, Deadline deadline) {
        return query(key, QueryTarget.QUICKEST, query, answers, deadline);
    }

    private <T> T query(KeyHash key, QueryTarget by, Query.Builder query, Parser<T> answers, Deadline deadline) {
        ByteString encoded = query.build().toByteString();
        while (true) {
            try {
                return RowDecoder.parse(groups.query(key, by, ObjectMachine.ID, encoded, deadline), answers);
            } catch (NotApplied failure) {
                if (!deadline.pause(RETRY_PAUSE)) {
                    throw unavailable(key, failure);
                }
            }
        }
    }

    private StoreException unavailable(KeyHash key, Exception failure) {
        return new StoreException.Unavailable(
                "no majority of " + of(key) + " answered in time: " + failure.getMessage(), failure);
    }

    private static Set<NodeId> ids(List<String> names) {
        return names.stream().map(NodeId::parse).collect(toSet());
    }
}
