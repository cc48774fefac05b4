package dev.driftwood.store.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is done to a bucket without an index. */
class ManyShardsTest extends ListingScenario {
    @Test
    void aWalkAsksEachShardOnceForManyPages() {
        numbered("", 1000).forEach(this::put);

        int calls = callsFor(() -> assertThat(walk("", "", "", 20)).isEqualTo(numbered("", 1000)));

        assertThat(calls).as("for fifty pages").isLessThan(10 * SHARDS);
    }

    @Test
    void whatOneWalkHasReadAheadIsShownToNoOther() {
        numbered("", 10).forEach(this::put);
        assertThat(pageAfter("0001", 1)).containsExactly("0002", "0003");

        put("0003a");

        assertThat(pageAfter("0003", 2)).containsExactly("0003a", "0004");
        assertThat(pageAfter("0003", Listing.NO_WALK)).containsExactly("0003a", "0004");
        assertThat(pageAfter("0003", 1)).containsExactly("0004", "0005");
        assertThat(pageAfter("0003", 1)).as("when it is asked for again").containsExactly("0003a", "0004");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 100})
    void aScanReturnsEachObjectOnceWithOneQueryAPageThoughShardsSplitUnderIt(int parts) {
        numbered("in/", 1500).forEach(this::put);
        put("out");
        List<String> scanned = new ArrayList<>();
        int pages = 0;
        shards.calls.set(0);

        for (int part = 0; part < parts; part++) {
            for (var cursor = Optional.of(ScanPage.Cursor.startOf(part, parts)); cursor.isPresent(); ) {
                ScanPage page = listings.scan(BUCKET, "in/", 3, cursor.get(), deadline());
                page.objects().forEach(object -> scanned.add(object.name().key()));
                cursor = page.next();
                if (++pages <= 2) {
                    shards.splitAll();
                }
            }
        }

        assertThat(scanned.stream().sorted()).containsExactlyElementsOf(numbered("in/", 1500));
        assertThat(shards.calls).hasValue(pages);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResentPageNeedsOnlyTheShardThatWasDownThoughThatHasSplitSince(boolean isOfAWalk) {
        numbered("", 100).forEach(this::put);
        var plain = new Listing.Request(BUCKET, "", "", "", 1000);
        Listing.Request request = isOfAWalk ? plain.inWalk(7) : plain.ofCall("one");
        failToListWhileDown(request, new ShardId(1));

        shards.down.add(new ShardId(2));
        shards.splitAll();
        shards.down.remove(new ShardId(1));

        assertThat(entriesOf(store.list(request, deadline()))).isEqualTo(numbered("", 100));
    }

    @Test
    void anotherCallIsNotGivenThatPage() {
        var plain = new Listing.Request(BUCKET, "", "", "", 1000);
        failToListWhileDown(
                plain.ofCall("one"),
                shards.shardOf(new KeyHash(~name("new").hash().value())));

        put("new");
        shards.down.clear();

        assertThat(entriesOf(store.list(plain.ofCall("two"), deadline()))).containsExactly("new");
        assertThat(entriesOf(store.list(plain, deadline()))).containsExactly("new");
    }

    @Test
    void aScanNeedsOnlyTheShardOfItsPage() {
        numbered("", 300).forEach(this::put);
        List<String> scanned = new ArrayList<>();

        for (var cursor = Optional.of(ScanPage.Cursor.startOf(0, 1)); cursor.isPresent(); ) {
            IntStream.rangeClosed(1, SHARDS).mapToObj(ShardId::new).forEach(shards.down::add);
            shards.down.remove(shards.shardOf(new KeyHash(cursor.get().hashes().first())));
            ScanPage page = listings.scan(BUCKET, "", 3, cursor.get(), deadline());
            page.objects().forEach(object -> scanned.add(object.name().key()));
            cursor = page.next();
        }

        assertThat(scanned.stream().sorted()).containsExactlyElementsOf(numbered("", 300));
    }

    @Test
    void aBucketIsDeletedThoughSomeShardIsAlwaysDown() {
        failToDeleteWhileDown(new ShardId(1));
        shards.down.add(new ShardId(2));

        assertThat(store.deleteBucket(BUCKET, deadline())).isEqualTo(ObjectStore.BucketRemoval.REMOVED);
    }

    @Test
    void anObjectInTheShardThatWasDownKeepsItsBucket() {
        put("hidden");
        failToDeleteWhileDown(shards.shardOf(name("hidden").hash()));

        assertThat(store.deleteBucket(BUCKET, deadline())).isEqualTo(ObjectStore.BucketRemoval.NOT_EMPTY);
    }

    @Test
    void soDoesOneThatIsWrittenToAShardThatHadBeenFoundEmpty() {
        failToDeleteWhileDown(shards.shardOf(new KeyHash(~name("new").hash().value())));
        put("new");

        assertThat(store.deleteBucket(BUCKET, deadline())).isEqualTo(ObjectStore.BucketRemoval.NOT_EMPTY);
    }

    @Test
    void versioningIsEnabledThoughSomeShardIsAlwaysDown() {
        shards.down.add(new ShardId(1));
        do {
            assertThatThrownBy(() -> store.versioning().set(BUCKET, true, Deadline.after(Duration.ofSeconds(3))))
                    .isInstanceOf(StoreException.class);
        } while (listings.indexes()
                        .describe(BUCKET, deadline())
                        .orElseThrow()
                        .getUnfenced()
                        .getShardsCount()
                != 1);
        shards.down.clear();
        shards.down.add(new ShardId(2));

        assertThat(callsFor(() -> store.versioning().set(BUCKET, true, deadline())))
                .as("a fence and a look for staged rows, both in the shard that was missed")
                .isEqualTo(2);
    }

    private void failToListWhileDown(Listing.Request request, GroupId shard) {
        shards.down.add(shard);
        shards.reached.clear();
        assertThatThrownBy(() -> store.list(request, Deadline.after(Duration.ofMillis(100))))
                .isInstanceOf(StoreException.Unavailable.class);
        await().atMost(Duration.ofSeconds(30))
                .until(() -> shards.reached.stream()
                                .filter(ShardId.class::isInstance)
                                .count()
                        == SHARDS - 1);
    }

    private void failToDeleteWhileDown(GroupId shard) {
        shards.down.add(shard);
        // A busy machine may need several tries to hear from all the others.
        do {
            assertThatThrownBy(() -> store.deleteBucket(BUCKET, Deadline.after(Duration.ofSeconds(1))))
                    .isInstanceOf(StoreException.Unavailable.class);
        } while (listings.indexes()
                        .describe(BUCKET, deadline())
                        .orElseThrow()
                        .getUnchecked()
                        .getShardsCount()
                != 1);
        shards.down.clear();
    }

    private List<String> pageAfter(String key, long walk) {
        return entriesOf(store.list(new Listing.Request(BUCKET, "", "", key, 2).inWalk(walk), deadline()));
    }
}
