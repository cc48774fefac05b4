package dev.driftwood.store.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.commit.OtherShardSilent;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.index.IndexMachine;
import dev.driftwood.store.index.RangeCollector;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.shard.RowDecoder;
import dev.driftwood.store.wire.BucketRecord;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.IndexCommand;
import dev.driftwood.store.wire.IndexMode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IndexedListingTest extends ListingScenario {
    @Test
    void itListsWhatAskingEveryShardLists() {
        var random = new Random(1);
        Supplier<String> text = () -> random.ints(random.nextInt(1, 7), 0, 3)
                .mapToObj(i -> "ab/".substring(i, i + 1))
                .reduce("", String::concat);
        Stream.generate(text).limit(300).forEach(this::put);
        indexEverything();
        Stream.generate(text).limit(300).forEach(this::put);
        Stream.generate(text).limit(300).forEach(this::delete);

        for (String prefix : List.of("", "a", "b/", "ab/a")) {
            for (String delimiter : List.of("", "/", "ab")) {
                for (String start : List.of("", text.get(), text.get())) {
                    Listing scattered = listings.listSome(
                            new Listing.Request(BUCKET, prefix, delimiter, start, 1000), _ -> true, deadline());
                    assertThat(walk(prefix, delimiter, start, random.nextInt(1, 40)))
                            .isEqualTo(entriesOf(scattered));
                }
            }
        }
    }

    @Test
    void aPageAndAWriteNeedNoShardButThoseOfTheirKeys() {
        indexEverything();
        List<String> album = numbered("album/", 2);
        Stream.concat(album.stream(), numbered("other/", 100).stream()).forEach(this::put);
        List<GroupId> needed =
                album.stream().map(key -> shards.shardOf(name(key).hash())).toList();

        for (int shard = 1; shard <= SHARDS; shard++) {
            if (!needed.contains(new ShardId(shard))) {
                shards.down.add(new ShardId(shard));
                put(numbered("new" + shard + "/", 10).stream()
                        .filter(key ->
                                !shards.down.contains(shards.shardOf(name(key).hash())))
                        .findFirst()
                        .orElseThrow());
                assertThat(keys("album/")).isEqualTo(album);
                shards.down.clear();
            }
        }
    }

    @Test
    void aKeyThatIsWrittenAgainCostsTheIndexNothing() {
        indexEverything();
        put("busy");
        shards.interceptor = (_, machine, _) -> assertThat(machine).isNotEqualTo(IndexMachine.ID);

        put("busy");
    }

    @Test
    void aCommitAddsItsNamesToTheIndexInBatches() {
        indexEverything();
        var edit = new KeyEdit.Put(List.of(new ContentPiece.Bytes(ByteString.EMPTY)), Metadata.NONE);
        List<Change> changes = numbered("new/", 50).stream()
                .map(key -> new Change(name(key), Optional.empty(), edit, 0))
                .toList();
        var commands = new AtomicInteger();
        shards.interceptor = (_, machine, _) -> commands.addAndGet(machine.equals(IndexMachine.ID) ? 1 : 0);

        var _ = store.commits().prepare(ChangeSet.of(changes), deadline());

        assertThat(commands.get()).as("commands to the index").isLessThan(changes.size());
    }

    @Test
    void aWriteThatCannotReachTheIndexSaysWhichShardToWaitFor() {
        indexEverything();
        IntStream.rangeClosed(1, SHARDS).mapToObj(ShardId::new).forEach(shards.down::add);
        shards.down.remove(shards.shardOf(name("second").hash()));
        BucketRecord bucket = listings.indexes().describe(BUCKET, deadline()).orElseThrow();

        assertThatThrownBy(() -> listings.indexes()
                        .announce(List.of("box/second"), bucket, 1, Deadline.after(Duration.ofMillis(100))))
                .isInstanceOfSatisfying(
                        StoreException.Unavailable.class,
                        failure -> assertThat(shards.shardOf(OtherShardSilent.behind(failure)
                                        .orElseThrow()
                                        .shard()))
                                .isIn(shards.down));
    }

    @Test
    void aWriteThatWasAdmittedBeforeTheIndexWasMadeIsListed() {
        beforeNext(Command.KindCase.WRITE, this::indexEverything);

        put("late");

        assertThat(listings.isIndexed(BUCKET, "", deadline())).isTrue();
        assertThat(keys("")).containsExactly("late");
    }

    @Test
    void aCommittedRowIsListedBeforeItsWriterHasAppliedIt() {
        indexEverything();
        Transaction transaction = homes.open();
        var edit = new KeyEdit.Put(List.of(new ContentPiece.Bytes(ByteString.EMPTY)), Metadata.NONE);
        store.commits()
                .prepare(ChangeSet.of(List.of(new Change(name("staged"), Optional.empty(), edit, 0))), deadline())
                .stage(transaction, 0, Optional.empty(), deadline());
        assertThat(keys("")).isEmpty();

        assertThat(homes.commit(transaction)).isTrue();

        assertThat(keys("")).containsExactly("staged");
    }

    @Test
    void theNamesOfDeletedObjectsLeaveTheIndexThoughNobodyListsThem() {
        indexEverything();
        put("kept");
        numbered("deleted", 200).forEach(this::put);
        numbered("deleted", 200).forEach(this::delete);

        prune();

        assertThat(shards.indexRowsThatContain("deleted"))
                .as("the low name of one range in each copy")
                .isLessThanOrEqualTo(3);
        assertThat(keys("")).containsExactly("kept");
    }

    @Test
    void aKeyWhoseCurrentVersionIsADeleteMarkerStaysInTheIndex() {
        store.versioning().set(BUCKET, true, deadline());
        put("earlier");
        delete("earlier");
        indexEverything();
        delete("never written");

        prune();

        assertThat(keys("")).isEmpty();
        assertThat(entriesOf(store.list(new Listing.Request(BUCKET, "", "", "", 10, true), deadline())))
                .containsExactly("earlier", "never written");
    }

    @Test
    void aWriteWhoseNameIsPrunedWhileItIsOnItsWayAddsItAgain() {
        indexEverything();
        beforeNext(Command.KindCase.WRITE, () -> {
            assertThat(keys("")).isEmpty();
            prune();
            assertThat(shards.indexRowsThatContain("slow")).isZero();
        });

        put("slow");

        assertThat(keys("")).containsExactly("slow");
    }

    @Test
    void aRemovalThatIsOnItsWayLeavesANameThatHasBeenWrittenAgain() {
        indexEverything();
        put("again");
        delete("again");
        var write = new FutureTask<>(() -> put("again"), true);
        shards.interceptor = (_, machine, command) -> {
            if (machine.equals(IndexMachine.ID)
                    && RowDecoder.parse(command, IndexCommand.parser()).hasRemove()) {
                synchronized (write) {
                    write.run();
                }
            }
        };

        prune();

        assertThat(write).isDone();
        assertThat(keys("")).containsExactly("again");
    }

    @Test
    void anIndexIsNotBelievedAfterARevivalAndIsBuiltAgain() {
        indexEverything();
        numbered("", 50).forEach(this::put);

        shards.reviveWithoutIndexes();
        assertThat(keys("")).as("before the map has heard of it").isEqualTo(numbered("", 50));
        tellTheMap();
        assertThat(listings.isIndexed(BUCKET, "", deadline())).isFalse();

        listings.tend();
        put("0050");
        build();
        assertThat(indexes()).hasSize(1);
        assertThat(listings.isIndexed(BUCKET, "", deadline())).isTrue();
        assertThat(keys("")).isEqualTo(numbered("", 51));
    }

    @Test
    void splitsLeaveOneCopyOfEachRowAndTurningTheIndexOffLeavesNone() throws GroupFailure {
        var collector = new RangeCollector(shards, store.catalog(), listings.indexes(), MonotonicClock.SYSTEM);
        numbered("photo", 300).forEach(this::put);
        indexEverything();

        shards.splitAll();
        assertThat(shards.indexRowsThatContain("photo")).isGreaterThanOrEqualTo(4 * 300);
        collector.run();
        assertThat(shards.indexRowsThatContain("photo")).isLessThan(1000);
        assertThat(keys("")).as("by a map that has not heard of the splits").isEqualTo(numbered("photo", 300));

        listings.indexes().setMode(BUCKET, IndexMode.INDEX_MODE_OFF, deadline());
        listings.tend();
        collector.run();
        assertThat(shards.indexRowsThatContain("photo")).isZero();
        assertThat(keys("")).hasSize(300);
    }

    @Test
    void foldersThatAreOftenMissedGetAnIndexThatOtherWritesDoNotTouch() {
        put("old.jpg/small");
        for (String missing : numbered("out/", FolderMissCounter.MISSES_WORTH_AN_INDEX)) {
            listings.noteMissingFolder(BUCKET, missing + ".jpg/");
        }
        listings.tend();
        build();

        put("out/plain.jpg");
        put("deep/er/new.jpg/small");

        assertThat(shards.indexRowsThatContain("plain")).isZero();
        assertThat(callsFor(() -> {
                    assertThat(keys("out/missing.jpg/")).isEmpty();
                    assertThat(keys("old.jpg/")).containsExactly("old.jpg/small");
                    assertThat(keys("deep/er/new.jpg/")).containsExactly("deep/er/new.jpg/small");
                }))
                .isLessThan(SHARDS / 2);
    }

    private void prune() {
        listings.prune();
        listings.prune();
    }
}
