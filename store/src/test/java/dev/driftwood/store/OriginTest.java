package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.MIB;
import static dev.driftwood.store.StoreRig.deadline;
import static dev.driftwood.store.StoreRig.random;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.shard.Etag;
import dev.driftwood.store.wire.CopyPass;
import dev.driftwood.store.wire.OriginRecord;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads, writes and listings in a bucket that follows an origin. */
class OriginTest extends OriginScenario {
    @Test
    void aCrowdSharesItsDownloadAndTheCopyKeepsItsEtagDateAndMetadata() {
        ByteString bytes = ByteString.copyFrom(random(MIB + 1));
        origin.objects.put("cat", bytes);

        List<CompletableFuture<ObjectVersion>> crowd = IntStream.range(0, 32)
                .mapToObj(i -> CompletableFuture.supplyAsync(
                        () -> nodes.get(i % 4)
                                .store()
                                .open(name("cat"), deadline())
                                .orElseThrow(),
                        Thread::startVirtualThread))
                .toList();

        assertThat(crowd.stream().map(CompletableFuture::join).distinct())
                .singleElement()
                .extracting(ObjectVersion::etag, ObjectVersion::modified, ObjectVersion::metadata)
                .containsExactly(Etag.of(bytes), FakeOrigin.DATE, FakeOrigin.METADATA);
        // Another holder takes over from one that seems to have stopped.
        assertThat(origin.downloads.get()).isBetween(1, 3);
        origin.isDown = true;
        assertThat(b.read(name("cat"))).isEqualTo(bytes.toByteArray());
    }

    @Test
    void whatIsWrittenOrDeletedWhileACopyIsOnItsWayWins() {
        assertThat(readDuring("written", key -> put(key, "new", Condition.ALWAYS)))
                .contains("new");
        assertThat(readDuring("deleted", this::delete)).isEmpty();
        assertThat(readDuring("forgotten", key -> {
                    put(key, "new", Condition.ALWAYS);
                    delete(key);
                    rig.ageEverything();
                }))
                .isEmpty();
    }

    @Test
    void aCopyThatOutlastsTheFollowingIsNotApplied() {
        assertThat(readDuring("late", _ -> store.origins().settings().remove(BUCKET, deadline())))
                .isEmpty();
    }

    @Test
    void anOriginThatFailsOrSendsOtherBytesGivesAnErrorAndNeverAbsence() {
        origin.put("cat", "meow");
        origin.damagesBytes = true;
        assertOriginFails(() -> read("cat"));

        origin.damagesBytes = false;
        origin.isDown = true;
        assertOriginFails(() -> read("cat"));
        assertOriginFails(() -> read("none"));
        assertOriginFails(() -> put("cat", "new", Condition.ABSENT));
        assertOriginFails(() -> list("", "", 10));
        put("other", "written", Condition.ALWAYS);
        delete("gone");
        assertThat(read("other")).contains("written");
        assertThat(read("gone")).isEmpty();

        origin.isDown = false;
        assertThat(read("cat")).contains("meow");
    }

    @Test
    void aFunctionsAppendThatHasNotLookedAtItsKeyFollowsTheOriginsBytes() {
        origin.put("log", "old,");
        var append = new KeyEdit.Append(List.of(new ContentPiece.Bytes(ByteString.copyFromUtf8("new"))));
        var changes = ChangeSet.of(List.of(new Change(name("log"), Optional.empty(), append, 0)));

        var _ = store.commits().prepare(changes, deadline()).commitOne(rig.homes.open(), 0, StoreRig::deadline);

        assertThat(read("log")).contains("old,new");
    }

    @Test
    void aBucketWithObjectsOnlyAtItsOriginIsNotEmpty() {
        origin.put("cat", "meow");
        assertThat(store.deleteBucket(BUCKET, deadline())).isEqualTo(ObjectStore.BucketRemoval.NOT_EMPTY);

        delete("cat");
        assertThat(store.deleteBucket(BUCKET, deadline())).isEqualTo(ObjectStore.BucketRemoval.REMOVED);
    }

    @Test
    void aVersionThatIsDeletedForGoodDoesNotComeBack() {
        store.versioning().set(BUCKET, true, deadline());
        origin.put("cat", "meow");
        origin.put("dog", "woof");

        assertThat(store.versioning().open(name("dog"), 0, deadline())).isPresent();
        store.write(new Mutation.Delete(name("cat"), Condition.ALWAYS, OptionalLong.of(0)), deadline());
        rig.ageEverything();

        assertThat(read("cat")).isEmpty();
        assertThat(list("", "", 10)).containsExactly("dog");
    }

    @Test
    void aDeleteMarkerFromBeforeTheFollowingHidesTheOriginsObject() {
        store.origins().settings().remove(BUCKET, deadline());
        put("cat", "ours", Condition.ALWAYS);
        store.versioning().set(BUCKET, true, deadline());
        delete("cat");
        origin.put("cat", "theirs");
        store.origins().settings().set(BUCKET, RECORD, deadline());

        assertThat(read("cat")).isEmpty();
        assertThat(list("", "", 10)).isEmpty();
        assertThat(store.versioning()
                        .open(name("cat"), 0, deadline())
                        .orElseThrow()
                        .size())
                .isEqualTo("ours".length());
    }

    @Test
    void deletesAreKeptThroughAChangeOfSettingsAndDroppedOnceTheFollowingHasEnded() {
        origin.put("cat", "meow");
        delete("cat");
        store.origins()
                .settings()
                .set(BUCKET, RECORD.toBuilder().setBytesPerSecond(1).build(), deadline());
        assertThat(read("cat")).isEmpty();

        OriginRecord ended =
                store.origins().settings().describe(BUCKET, deadline()).orElseThrow();
        store.origins().settings().finish(BUCKET, ended, 0, deadline());
        store.origins().settings().set(BUCKET, RECORD, deadline());
        a.groups().lead();
        a.store().origins().start();

        eventually()
                .until(() -> store.listings()
                        .knownKeys()
                        .among(BUCKET, List.of("cat"), ended.getId(), deadline())
                        .isEmpty());
        assertThat(read("cat")).isEmpty();
    }

    @Test
    void aCopyListsWhatFailsAndIsDoneOnlyOnceThatHasArrivedToo() {
        IntStream.range(10, 40).forEach(i -> origin.put("k" + i, "old " + i));
        origin.refused.add("k23");
        delete("k11");
        store.origins()
                .settings()
                .set(BUCKET, RECORD.toBuilder().setCopiesRest(true).build(), deadline());
        OriginRecord copying =
                store.origins().settings().describe(BUCKET, deadline()).orElseThrow();
        a.groups().lead();
        a.store().origins().start();

        CopyPass pass = eventually()
                .until(
                        () -> store.origins().progressOf(BUCKET, copying, deadline()),
                        progress -> progress.getPassesEnded() > 1)
                .getLast();
        assertThat(List.of(pass.getListed(), pass.getCopied(), pass.getChangedHere(), pass.getFailed()))
                .containsExactly(30L, 28L, 1L, 1L);
        assertThat(pass.getFailuresList()).singleElement().asString().contains("k23", "it refuses");
        assertThat(store.origins().settings().followed(BUCKET, deadline())).isPresent();

        origin.refused.clear();
        eventually()
                .until(() ->
                        store.origins().settings().followed(BUCKET, deadline()).isEmpty());
        origin.isDown = true;
        assertThat(read("k23")).contains("old 23");
        assertThat(list("", "", 100)).hasSize(29).doesNotContain("k11");
    }

    @Test
    void everyAnswerIsThatOfOneStoreWithTheObjectsOfBoth() {
        var random = new Random(78);
        var model = new TreeMap<String, String>();
        List<String> keys = Stream.of("", "a/", "a/b/", "a-", "b/", "c/", "d/e/")
                .flatMap(folder -> IntStream.range(0, 12).mapToObj(i -> folder + "k" + i))
                .toList();
        keys.stream().filter(_ -> random.nextInt(4) > 0).forEach(key -> model.put(key, "old " + key));
        model.forEach(origin::put);

        for (int step = 0; step < 400; step++) {
            store = nodes.get(random.nextInt(nodes.size())).store();
            String key = keys.get(random.nextInt(keys.size()));
            String text = "step " + step;
            String before = model.get(key);
            switch (random.nextInt(9)) {
                case 0 -> assertThat(read(key)).isEqualTo(Optional.ofNullable(before));
                case 1 -> {
                    assertThat(put(key, text, Condition.ABSENT)).isEqualTo(before == null);
                    model.putIfAbsent(key, text);
                }
                case 2 -> {
                    var isOld = new Condition.EtagIs(Etag.of(ByteString.copyFromUtf8("old " + key)));
                    assertThat(put(key, text, isOld)).isEqualTo(model.replace(key, "old " + key, text));
                }
                case 3 -> {
                    store.write(new Mutation.Append(name(key), ByteString.copyFromUtf8(text)), deadline());
                    model.merge(key, text, String::concat);
                }
                case 4 -> {
                    delete(key);
                    model.remove(key);
                    rig.ageEverything();
                }
                case 5 -> {
                    String folder = key.substring(0, key.lastIndexOf('k') + 1 + random.nextInt(2));
                    List.copyOf(model.subMap(folder, folder + "~").keySet()).forEach(each -> {
                        delete(each);
                        model.remove(each);
                    });
                }
                default -> {
                    String prefix = key.substring(0, random.nextInt(3));
                    String delimiter = random.nextBoolean() ? "/" : "";
                    var whole = new Listing.Request(BUCKET, prefix, delimiter, "", 0);
                    assertThat(list(prefix, delimiter, 1 + random.nextInt(20)))
                            .as("step %d: %s", step, whole)
                            .isEqualTo(FakeOrigin.entries(model.keySet(), whole).toList());
                }
            }
        }
        keys.forEach(key -> assertThat(read(key)).isEqualTo(Optional.ofNullable(model.get(key))));
    }

    @Test
    void aPageLooksIntoFewMoreThinnedFoldersThanItShows() {
        List<String> folders =
                IntStream.range(10, 40).mapToObj(i -> "f" + i + "/").toList();
        folders.forEach(folder -> {
            origin.put(folder + "kept", "old");
            origin.put(folder + "deleted", "old");
            delete(folder + "deleted");
        });
        origin.pageEntries = folders.size();
        var asked = new AtomicInteger();
        origin.beforeList = _ -> asked.incrementAndGet();

        Listing page = store.list(new Listing.Request(BUCKET, "", "/", "", 3), deadline());

        assertThat(page.commonPrefixes()).isEqualTo(folders.subList(0, 3));
        assertThat(asked.get()).isLessThan(folders.size() / 2);
        assertThat(list("", "/", 1000)).isEqualTo(folders);
    }

    @Test
    void theCopyOfTheRestRemovesWhatTheOriginHasDeleted() {
        origin.put("cat", "meow");
        read("cat");
        origin.objects.remove("cat");

        copyTheRest();

        assertThat(read("cat")).as("the copy that was left").isEmpty();
    }

    @Test
    void aDeleteOutlastsTheRemovalOfItsOrigin() {
        List.of("before", "after", "kept").forEach(key -> origin.put(key, "old"));
        read("after");
        delete("before");
        store.origins().settings().remove(BUCKET, deadline());
        delete("after");
        store.origins().settings().remove(BUCKET, deadline());
        rig.ageEverything();

        follow(RECORD.toBuilder());

        assertThat(read("before")).isEmpty();
        assertThat(read("after")).isEmpty();
        assertThat(list("", "", 10)).containsExactly("kept");
    }

    @Test
    void theDeletesOfAnOriginThatWasRemovedHideNothingOfAnotherBucket() {
        origin.put("cat", "meow");
        delete("cat");
        store.origins().settings().remove(BUCKET, deadline());

        follow(RECORD.toBuilder().setBucket("second"));

        assertThat(read("cat")).contains("meow");
    }

    /** Reads a key of the origin's, and runs the rival once the origin has found the object. */
    private Optional<String> readDuring(String key, Consumer<String> rival) {
        origin.put(key, "old");
        origin.beforeReply = () -> rival.accept(key);
        return read(key);
    }

    private static void assertOriginFails(Runnable call) {
        assertThatThrownBy(call::run)
                .isInstanceOf(StoreException.Unavailable.class)
                .hasCauseInstanceOf(OriginFailure.class);
    }
}
