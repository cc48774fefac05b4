package dev.driftwood.store.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
