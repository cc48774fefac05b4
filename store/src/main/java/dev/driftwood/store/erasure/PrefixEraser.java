package dev.driftwood.store.erasure;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.BucketOrigins;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.peer.ShardSweep;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Erase;
import dev.driftwood.store.wire.Erased;
import dev.driftwood.store.wire.Notify;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;

/**
 * Drops a prefix's rows in every shard, then draws a number, and then tells every shard that number. So a shard that has been told a number has
 * dropped the rows of every erasure with a lower one, however they overlapped. It may be repeated after any failure.
 */
public record PrefixEraser(ObjectStore store, ShardClient shards, InstantSource wallClock, MonotonicClock clock) {
    /** Its version is the number of the last erasure. */
    private static final ObjectName COUNTER = ObjectName.system("erasures");

    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
    private static final int DELETES_AT_ONCE = 64;

    /** The counts leave out the steps whose answers were lost. */
    public record Result(long erasure, long objects, long otherVersions, boolean hasOrigin) {}

    /** Returns once nothing that was under the prefix before the call can be read. */
    public Result erase(Bucket bucket, String start) {
        // A restored delete is not kept for undoing, and an unmatched event finds its triggers later.
        Write delete = Write.newBuilder()
                .setName(bucket.name() + "/" + start)
                .setDelete(true)
                .setIsRestored(true)
                .setBucketId(bucket.id())
                .setAdmittedBy(
                        BucketOrigins.revisionFor(bucket.name(), store.catalog().latest(patience())))
                .setModifiedMillis(wallClock.millis())
                .setNotify(Notify.newBuilder().addSubscriptions(Outbox.UNMATCHED))
                .build();
        boolean hasOrigin =
                store.origins().settings().describe(bucket.name(), patience()).isPresent();
        var objects = new LongAdder();
        var otherVersions = new LongAdder();
        objects.add(delete.getAdmittedBy().getOrigin() != 0 ? deleteUncopied(bucket.name(), start) : 0);
        ShardSweep.wholly(
                shards.ranges(),
                this::patience,
                (hashes, deadline) -> dropRows(hashes, delete, objects, otherVersions, deadline));
        long erasure = write(new Mutation.Put(COUNTER, ByteString.EMPTY, Metadata.NONE, Condition.ALWAYS));
        Command note = Command.newBuilder().setNoteErasure(erasure).build();
        ShardSweep.wholly(
                shards.ranges(),
                this::patience,
                (hashes, deadline) -> send(hashes, note, deadline).getLastHash());
        return new Result(erasure, objects.sum(), otherVersions.sum(), hasOrigin);
    }

    /** It is 0 if there has been none. */
    public long lastErasure(Deadline deadline) {
        return store.open(COUNTER, deadline).map(ObjectVersion::version).orElse(0L);
    }

    /** A delete here keeps a key from being copied from the origin. */
    private long deleteUncopied(String bucket, String start) {
        return store.listAll(bucket, start, "", "", this::patience)
                .filter(object -> object.version() == ObjectVersion.NOT_COPIED)
                .gather(Gatherers.mapConcurrent(
                        DELETES_AT_ONCE, object -> write(new Mutation.Delete(object.name(), Condition.ALWAYS))))
                .count();
    }

    private long write(Mutation mutation) {
        if (store.write(mutation, patience()) instanceof WriteResult.Written written) {
            return written.version();
        }
        throw new StoreException.Unavailable(mutation.name() + " could not be changed", null);
    }

    private long dropRows(HashRange hashes, Write delete, LongAdder objects, LongAdder otherVersions, Deadline first) {
        Erase.Builder step = Erase.newBuilder().setDelete(delete);
        for (Deadline deadline = first; ; ) {
            Erased erased = send(hashes, Command.newBuilder().setErase(step).build(), deadline)
                    .getErased();
            objects.add(erased.getObjects());
            otherVersions.add(erased.getOtherVersions());
            if (erased.hasLastHash()) {
                return erased.getLastHash();
            } else if (!erased.getIsBlocked() || !erased.getFrom().equals(step.getFrom())) {
                deadline = patience();
            } else if (!deadline.pause(RETRY_PAUSE)) {
                throw new StoreException.Unavailable("a commit to one of the keys has yet to be decided", null);
            }
            step.setSteps(erased.getSteps()).setFrom(erased.getFrom());
        }
    }

    private Applied send(HashRange hashes, Command command, Deadline deadline) {
        var key = new KeyHash(hashes.first());
        while (true) {
            try {
                return shards.propose(key, command, deadline);
            } catch (NotApplied | OutcomeUnknown failure) {
                if (!deadline.pause(RETRY_PAUSE)) {
                    throw new StoreException.Unavailable(shards.of(key) + " did not answer in time", failure);
                }
            }
        }
    }

    Deadline patience() {
        return Deadline.after(clock, ShardSweep.TIME_TO_SIT_OUT_A_CRASH);
    }
}
