package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.LifecycleRule;
import dev.driftwood.store.wire.LifecycleRules;
import dev.driftwood.store.wire.OriginRecord;
import dev.driftwood.store.wire.Version;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** What becomes of an origin's object whose key is written or deleted before it has been copied. */
class DisplacedObjectsTest extends OriginScenario {

    @Override
    void configure() {
        rig.keepDeleted = Duration.ofDays(1);
    }

    @Test
    void aDeleteNeedsNoOriginAndCanBeUndoneOnceTheObjectHasBeenFetched() {
        origin.objects.put("cat", ByteString.copyFrom(StoreRig.random(StoreRig.MIB)));
        origin.isDown = true;
        delete("cat");
        assertThat(displaced()).containsExactly("cat");
        assertThat(store.origins().tryToCopy(name("cat"), deadline())).isPresent();

        origin.isDown = false;
        assertThat(store.origins().tryToCopy(name("cat"), deadline())).isEmpty();

        assertThat(displaced()).isEmpty();
        assertThat(read("cat")).isEmpty();
        undelete("cat");
        assertThat(b.read(name("cat"))).isEqualTo(origin.objects.get("cat").toByteArray());
    }

    @Test
    void theCopyOfTheRestBringsWhatAnUndeleteNeeds() {
        origin.put("cat", "meow");
        delete("cat");
        put("cat", "later", Condition.ALWAYS);
        delete("cat");

        assertThat(copyTheRest().getLacksUntilMillis()).isZero();

        assertThat(read("cat")).isEmpty();
        undelete("cat");
        assertThat(read("cat")).contains("meow");
    }

    @Test
    void oneThatTheOriginCannotGiveHoldsUpNoCopyAndIsNoted() {
        origin.put("archived", "meow");
        origin.refused.add("archived");
        delete("archived");

        assertThat(copyTheRest().getLacksUntilMillis()).isPositive();
    }

    @Test
    void aVersionedWriteKeepsTheOriginsObjectAsAVersion() {
        store.versioning().set(BUCKET, true, deadline());
        origin.put("put", "old");
        origin.put("deleted", "old");

        put("put", "newer", Condition.ALWAYS);
        delete("deleted");
        put("fresh", "newer", Condition.ALWAYS);

        assertThat(historyOf("put")).map(ObjectVersion::size).containsExactly(5L, 3L);
        assertThat(historyOf("deleted")).map(ObjectVersion::size).containsExactly(0L, 3L);
        assertThat(historyOf("fresh"))
                .singleElement()
                .matches(version -> !version.place().hadPredecessor());
    }

    @Test
    void aVersionedWriteNeedsNoOriginAndItsPredecessorJoinsTheHistoryLater() {
        store.versioning().set(BUCKET, true, deadline());
        origin.put("put", "old");
        origin.put("deleted", "old");
        origin.isDown = true;
        put("put", "newer", Condition.ALWAYS);
        delete("deleted");
        assertThat(historyOf("put"))
                .singleElement()
                .matches(version -> version.place().hadPredecessor());
        origin.isDown = false;

        long marker = historyOf("deleted").getFirst().place().id();
        store.write(new Mutation.Delete(name("deleted"), Condition.ALWAYS, OptionalLong.of(marker)), deadline());
        copyTheRest();

        assertThat(read("deleted")).contains("old");
        assertThat(read("put")).contains("newer");
        assertThat(historyOf("put")).map(ObjectVersion::size).containsExactly(5L, 3L);
    }

    @Test
    void oneThatIsDamagedAtTheOriginHoldsUpNoCopy() {
        origin.put("rotten", "meow");
        origin.damagesBytes = true;
        delete("rotten");

        assertThat(copyTheRest().getLacksUntilMillis()).isPositive();
    }

    @Test
    void aVersionOutlastsBothThrottlingAndARuleForLoneMarkers() {
        store.versioning().set(BUCKET, true, deadline());
        origin.put("cat", "old");
        origin.throttlesDownloads = true;
        delete("cat");
        var rule = LifecycleRule.newBuilder().setIsEnabled(true).setExpireLoneDeleteMarkers(true);
        store.setLifecycle(
                BUCKET, Optional.of(LifecycleRules.newBuilder().addRules(rule).build()), deadline());
        OriginRecord copying = follow(RECORD.toBuilder().setCopiesRest(true));
        startTheCopier();
        a.store().lifecycleEnforcer().run();

        assertThat(eventually()
                        .until(
                                () -> store.origins().progressOf(BUCKET, copying, deadline()),
                                progress -> progress.getPassesEnded() > 1)
                        .getLast()
                        .getFailed())
                .isOne();
        origin.throttlesDownloads = false;
        awaitDone();

        assertThat(historyOf("cat")).map(ObjectVersion::size).containsExactly(0L, 3L);
    }

    @Test
    void aPassIsToldNoneOfACopysMetadata() {
        origin.put("cat", "meow");
        origin.tags.put("cat", "a=b");
        read("cat");
        long id = store.origins()
                .settings()
                .describe(BUCKET, deadline())
                .orElseThrow()
                .getId();

        assertThat(store.listings()
                        .knownKeys()
                        .among(BUCKET, List.of("cat"), id, deadline())
                        .values())
                .map(Version::getUserMetadataMap)
                .containsExactly(Map.of());
    }

    private List<String> displaced() {
        return store
                .origins()
                .overridden(new Listing.Request(BUCKET, "", "", "", 10, true), deadline())
                .objects()
                .stream()
                .filter(object -> object.version() != 0)
                .map(object -> object.name().key())
                .toList();
    }

    private List<ObjectVersion> historyOf(String key) {
        return store.versioning().before(name(key), Long.MAX_VALUE, 10, deadline());
    }

    private void undelete(String key) {
        ObjectVersion first = store.listings()
                .deletedAfter(store.bucket(BUCKET, deadline()).orElseThrow(), 0)
                .find(key, deadline())
                .orElseThrow()
                .version();
        assertThat(store.write(new Mutation.PutBack(first, Condition.ABSENT), deadline()))
                .isInstanceOf(WriteResult.Written.class);
    }
}
