package dev.driftwood.store.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.VirtualClock;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.ScriptedHomes;
import dev.driftwood.store.listing.ScatterScan;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The real commit over {@link MemoryShards}, in virtual time. Objects are text. */
abstract class CommitScenario {
    static final long TRIGGER = 7;
    static final CommitResult STAGED = new CommitResult.Staged();

    /** A split parts these two. */
    static final ObjectName LOW = nameIn(HashRange.ALL.lowerHalf());

    static final ObjectName HIGH = nameIn(HashRange.ALL.upperHalf());

    final VirtualClock clock = new VirtualClock(0);
    final MemoryShards shards = new MemoryShards();
    final ScriptedHomes homes = new ScriptedHomes();
    final StagedRowResolver rows = new StagedRowResolver(shards, homes);
    final Commits commits = new Committer(shards, CommitScenario::encode, homes);

    private record Inline(Write.Builder write) implements WriteEncoder.Encoded {
        @Override
        public void adaptTo(Applied refusal, Deadline deadline) {
            throw new AssertionError(refusal);
        }
    }

    private static WriteEncoder.Encoded encode(Change change, List<Long> causes, Deadline deadline) {
        Write.Builder write = WriteCommands.change(change, causes, Instant.EPOCH);
        write.getNotifyBuilder().addSubscriptions(TRIGGER);
        return new Inline(write);
    }

    private static ObjectName nameIn(HashRange range) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> name("key" + i))
                .filter(name -> range.contains(name.hash()))
                .findFirst()
                .orElseThrow();
    }

    static ObjectName name(String key) {
        return ObjectName.of("box", key);
    }

    static KeyEdit putting(String text) {
        return new KeyEdit.Put(List.of(new ContentPiece.Bytes(ByteString.copyFromUtf8(text))), Metadata.NONE);
    }

    static KeyEdit appending(String text) {
        return new KeyEdit.Append(List.of(new ContentPiece.Bytes(ByteString.copyFromUtf8(text))));
    }

    static Change blind(ObjectName name, KeyEdit edit) {
        return new Change(name, Optional.empty(), edit, 0);
    }

    /** Expects the key as it is now. */
    Change checked(ObjectName name, KeyEdit edit) {
        return new Change(name, Optional.of(lookUp(name).stamp()), edit, 0);
    }

    Deadline deadline() {
        return Deadline.after(clock, Duration.ofSeconds(10));
    }

    Duration elapsed() {
        return Duration.ofNanos(clock.nanos());
    }

    PreparedChanges prepare(Change... changes) {
        return commits.prepare(ChangeSet.of(List.of(changes)), deadline());
    }

    CommitResult stage(Transaction transaction, Change... changes) {
        return prepare(changes).stage(transaction, 0, Optional.empty(), deadline());
    }

    Transaction staged(Change... changes) {
        Transaction transaction = homes.open();
        assertThat(stage(transaction, changes)).isEqualTo(STAGED);
        return transaction;
    }

    Transaction committed(Change... changes) {
        Transaction transaction = staged(changes);
        assertThat(homes.commit(transaction)).isTrue();
        return transaction;
    }

    Map<ObjectName, WriteResult.Written> finish(Transaction transaction, ObjectName... names) {
        var writes = commits.apply(transaction, List.of(names), deadline());
        homes.end(transaction);
        return writes;
    }

    CommitResult commitOne(Change change) {
        return prepare(change).commitOne(homes.open(), 0, () -> deadline());
    }

    void write(ObjectName name, KeyEdit edit) {
        assertThat(commitOne(blind(name, edit))).isInstanceOf(CommitResult.Applied.class);
    }

    KeyState lookUp(ObjectName name) {
        return KeyState.of(name, rows.look(name, deadline()));
    }

    Optional<String> read(ObjectName name) {
        Locate whole = Locate.newBuilder().setName(name.toString()).build();
        Located found = rows.locate(() -> shards.locate(name.hash(), whole, deadline()), deadline());
        return Optional.of(found)
                .filter(Located::hasVersion)
                .map(key -> key.getExtentsList().stream()
                        .map(extent -> extent.getInline().toStringUtf8())
                        .collect(Collectors.joining()));
    }

    Listing list(String delimiter, int limit) {
        return ScatterScan.list(
                (hash, scan, deadline) -> rows.scan(scan, each -> shards.scan(hash, each), deadline),
                shards.ranges().subList(0, 1),
                new Listing.Request("box", "", delimiter, "", limit),
                deadline());
    }

    List<String> keys(int limit) {
        return list("", limit).objects().stream()
                .map(object -> object.name().key())
                .toList();
    }
}
