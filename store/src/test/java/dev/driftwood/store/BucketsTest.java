package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.ObjectStore.BucketRemoval;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.catalog.CatalogMachine;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.CommitResult;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.commit.PreparedChanges;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.wire.BucketRecord;
import dev.driftwood.store.wire.BucketState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node {@code a} deletes the bucket, and the outsider writes to it. */
class BucketsTest extends StoreScenario {
    private static final String BUCKET = "album";
    private static final ByteString TEXT = ByteString.copyFromUtf8("text");
    private static final WriteResult NO_SUCH_BUCKET = new WriteResult.Rejected(WriteResult.Reason.NO_SUCH_BUCKET);

    /** After a split, it is in the half that no node's map knows of. */
    private static final ObjectName PHOTO = IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> ObjectName.of(BUCKET, "photo" + i))
            .filter(name -> HashRange.ALL.upperHalf().contains(name.hash()))
            .findFirst()
            .orElseThrow();

    private static final Mutation.Put PUT = new Mutation.Put(PHOTO, TEXT, Metadata.NONE, Condition.ALWAYS);
    private static final ChangeSet PUTTING_THE_PHOTO = ChangeSet.of(List.of(new Change(
            PHOTO, Optional.empty(), new KeyEdit.Put(List.of(new ContentPiece.Bytes(TEXT)), Metadata.NONE), 0)));

    enum Kind {
        SMALL,
        STREAMED,
        NUMBERED_APPEND;

        WriteResult write(ObjectStore store) throws IOException {
            return switch (this) {
                case SMALL -> store.write(PUT, deadline());
                case STREAMED ->
                    store.put(
                            new PutRequest(PHOTO, Metadata.NONE, Condition.ALWAYS),
                            Channels.newChannel(new ByteArrayInputStream(new byte[StoreRig.MIB])),
                            StoreRig.PATIENCE);
                case NUMBERED_APPEND -> {
                    var append = new Change(
                            PHOTO, Optional.empty(), new KeyEdit.Append(List.of(new ContentPiece.Bytes(TEXT))), 0);
                    CommitResult result = store.commits()
                            .prepare(ChangeSet.of(List.of(append)), deadline())
                            .commitOne(new Transaction(PHOTO.hash(), 1, 1, 0, 0), 0, () -> deadline());
                    yield result instanceof CommitResult.Rejected(var _, var reason)
                            ? new WriteResult.Rejected(reason)
                            : List.copyOf(((CommitResult.Applied) result)
                                            .writes()
                                            .values())
                                    .getFirst();
                }
            };
        }
    }

    private static final class Crash extends RuntimeException {}

    @BeforeEach
    void createBucketWithASetting() {
        assertThat(a.store().createBucket(BUCKET, deadline())).isTrue();
        // Directly, since nothing here needs to wait for the leases.
        a.store().catalog().change(deadline(), transaction -> {
            var record =
                    transaction.get(BucketEntries.BUCKETS, BUCKET).orElseThrow().value();
            return transaction.put(
                    BucketEntries.BUCKETS,
                    BUCKET,
                    record.toBuilder().putSettings("policy", TEXT).build());
        });
    }

    @ParameterizedTest
    @EnumSource
    void aWriteThatIsHeldUpWhileItsBucketIsDeletedIsRefusedEvenByAShardThatHasJustSplit(Kind kind) throws IOException {
        rig.log.split();
        holdUpTheWriteWhile(() -> assertThat(delete()).isEqualTo(BucketRemoval.REMOVED));

        assertThat(kind.write(outsider.store())).isEqualTo(NO_SUCH_BUCKET);
        assertGone();
    }

    @Test
    void aWriteThatWasPreparedBeforeTheDeletionDoesNotApplyInAHalfThatSplitsOffAfterIt() {
        ByteString prepared = prepareThePhoto();
        assertThat(delete()).isEqualTo(BucketRemoval.REMOVED);
        rig.log.split();

        assertThat(rig.log.commitAtHome(PHOTO.hash(), prepared).writes()).isEmpty();
        assertGone();
    }

    @Test
    void aRoundThatWasStagedBeforeVersioningDestroysNothingAfterIt() {
        rig.log.split();
        ByteString old = ByteString.copyFromUtf8("old");
        assertThat(a.store().write(new Mutation.Put(PHOTO, old, Metadata.NONE, Condition.ALWAYS), deadline()))
                .isInstanceOf(WriteResult.Written.class);
        Transaction before = stageThePhoto();

        assertThat(a.store().versioning().set(BUCKET, true, deadline())).isTrue();

        assertThat(rig.homes.commit(before) || rig.homes.commit(stageThePhoto()))
                .isTrue();
        assertThat(a.read(PHOTO)).isEqualTo(TEXT.toByteArray());
        assertThat(a.store().versioning().before(PHOTO, Long.MAX_VALUE, 10, deadline()))
                .extracting(version -> version.size())
                .containsExactly((long) TEXT.size(), (long) old.size());
    }

    @Test
    void aBucketIsNotDeletedUnderACommittedRow() {
        Transaction transaction = stageThePhoto();
        outsider.groups().intercept((_, machine, isProposal) -> {
            if (isProposal && machine.equals(ObjectMachine.ID)) {
                var _ = rig.homes.commit(transaction);
            }
        });

        assertThat(outsider.store().deleteBucket(PHOTO.bucket(), deadline())).isEqualTo(BucketRemoval.NOT_EMPTY);
        assertThat(a.read(PHOTO)).isEqualTo(TEXT.toByteArray());
    }

    @Test
    void deletingABucketAbortsARoundThatStaysOpenInIt() {
        Transaction transaction = stageThePhoto();

        assertThat(delete()).isEqualTo(BucketRemoval.REMOVED);
        assertThat(rig.homes.commit(transaction)).isFalse();
        assertGone();
    }

    @Test
    void nothingIsStagedInABucketThatWasDeletedAfterTheChangesWerePrepared() {
        PreparedChanges prepared = outsider.store().commits().prepare(PUTTING_THE_PHOTO, deadline());
        assertThat(delete()).isEqualTo(BucketRemoval.REMOVED);

        assertThat(prepared.stage(rig.homes.open(), 0, Optional.empty(), deadline()))
                .isEqualTo(new CommitResult.Rejected(PHOTO, WriteResult.Reason.NO_SUCH_BUCKET));
    }

    @Test
    void aRevivedShardStagesRowsOnceItHasItsFencesBack() {
        rig.log.leaveAReplicaOfTheShardBehind().run();
        Transaction transaction = stageThePhoto();

        assertThat(rig.homes.commit(transaction)).isTrue();
        assertThat(a.read(PHOTO)).isEqualTo(TEXT.toByteArray());
    }

    private Transaction stageThePhoto() {
        Transaction transaction = rig.homes.open();
        assertThat(outsider.store()
                        .commits()
                        .prepare(PUTTING_THE_PHOTO, deadline())
                        .stage(transaction, 0, Optional.empty(), deadline()))
                .isEqualTo(new CommitResult.Staged());
        return transaction;
    }

    private ByteString prepareThePhoto() {
        return outsider.store()
                .commits()
                .prepare(PUTTING_THE_PHOTO, deadline())
                .forOneEntryAt(PHOTO.hash())
                .orElseThrow();
    }

    @Test
    void aWriteThatWasMeantForADeletedBucketStaysOutOfTheNextOfThatName() {
        holdUpTheWriteWhile(() -> {
            assertThat(delete()).isEqualTo(BucketRemoval.REMOVED);
            assertThat(b.store().createBucket(BUCKET, deadline())).isTrue();
        });

        assertThatThrownBy(() -> outsider.store().write(PUT, deadline()))
                .isInstanceOf(StoreException.Unavailable.class);
        assertThat(objects().objects()).isEmpty();
        assertThat(outsider.store().write(PUT, deadline())).isInstanceOf(WriteResult.Written.class);
    }

    @Test
    void aNodeThatCannotReadTheCatalogConfirmsNoWriteToADeletedBucket() {
        assertThat(outsider.store().bucketExists(BUCKET, deadline())).isTrue();
        outsider.groups().intercept((_, machine, _) -> failIf(machine.equals(CatalogMachine.ID)));
        assertThat(outsider.store().write(new Mutation.Delete(PHOTO, Condition.ALWAYS), deadline()))
                .isInstanceOf(WriteResult.Written.class);
        assertThat(delete()).isEqualTo(BucketRemoval.REMOVED);

        assertThatThrownBy(() -> outsider.store().write(PUT, Deadline.after(Duration.ofSeconds(3))))
                .isInstanceOf(StoreException.Unavailable.class);
        assertGone();
    }

    @Test
    void aNodeThatCannotReadTheCatalogConfirmsNoIdleDeleteInADeletedBucketOnFullDisks() {
        var idle = new Mutation.Delete(PHOTO, Condition.ALWAYS);
        rig.log.script(ScriptedLog.Fate.SHORT_OF_ROOM);
        assertThat(outsider.store().write(idle, deadline())).isInstanceOf(WriteResult.Written.class);
        outsider.groups().intercept((_, machine, _) -> failIf(machine.equals(CatalogMachine.ID)));
        assertThat(delete()).isEqualTo(BucketRemoval.REMOVED);

        assertThatThrownBy(() -> outsider.store().write(idle, Deadline.after(Duration.ofSeconds(3))))
                .isInstanceOf(StoreException.Unavailable.class);
    }

    @Test
    void aDeleteHidesAnObjectOnFullDisksThoughItsVersionsAreKept() {
        assertThat(outsider.store().versioning().set(BUCKET, true, deadline())).isTrue();
        assertThat(outsider.store().write(PUT, deadline())).isInstanceOf(WriteResult.Written.class);
        rig.log.script(ScriptedLog.Fate.SHORT_OF_ROOM);

        assertThat(outsider.store().write(new Mutation.Delete(PHOTO, Condition.ALWAYS), deadline()))
                .isInstanceOfSatisfying(
                        WriteResult.Written.class,
                        written -> assertThat(written.isDeleteMarker()).isTrue());
    }

    @Test
    void anIdleDeleteOnFullDisksThatIsHeldUpWhileItsBucketIsDeletedFindsNoBucket() {
        rig.log.script(ScriptedLog.Fate.SHORT_OF_ROOM);
        holdUpTheWriteWhile(() -> assertThat(delete()).isEqualTo(BucketRemoval.REMOVED));

        assertThat(outsider.store().write(new Mutation.Delete(PHOTO, Condition.ALWAYS), deadline()))
                .isEqualTo(NO_SUCH_BUCKET);
    }

    @Test
    void aMarkWhoseRemovalWasLostInARevivalDoesNotLeaveItsRemoverWritingToADeletedBucket() {
        beforeStep(2, () -> {
            throw new Crash();
        });
        assertThatThrownBy(this::delete).isInstanceOf(Crash.class);
        Runnable revival = rig.log.leaveAReplicaOfTheMapBehind();
        outsider.groups()
                .intercept((to, machine, _) -> failIf(machine.equals(CatalogMachine.ID) && !to.equals(GroupId.MAP)));
        assertThat(outsider.store().write(new Mutation.Delete(PHOTO, Condition.ALWAYS), deadline()))
                .isInstanceOf(WriteResult.Written.class);
        outsider.groups().intercept((_, machine, _) -> failIf(machine.equals(CatalogMachine.ID)));
        revival.run();
        assertThat(b.store().deleteBucket(BUCKET, deadline())).isEqualTo(BucketRemoval.REMOVED);

        assertThatThrownBy(() -> outsider.store().write(PUT, Deadline.after(Duration.ofSeconds(3))))
                .isInstanceOf(StoreException.Unavailable.class);
        assertGone();
    }

    @Test
    void aDeletionThatOutlastsARevivalSeesTheWriteThatALostRemovalOfItsMarkLetIn() {
        outsider.groups()
                .intercept((to, machine, _) -> failIf(machine.equals(CatalogMachine.ID) && !to.equals(GroupId.MAP)));
        beforeStep(4, () -> {
            Runnable revival = rig.log.leaveAReplicaOfTheMapBehind();
            assertThat(outsider.store().write(PUT, deadline())).isInstanceOf(WriteResult.Written.class);
            revival.run();
        });

        assertThat(delete()).isEqualTo(BucketRemoval.NOT_EMPTY);
        assertWhole();
    }

    @Test
    void aShardThatIsRevivedFromBeforeADeletionStillRefusesALateWrite() {
        holdUpTheWriteWhile(() -> {
            Runnable revival = rig.log.leaveAReplicaOfTheShardBehind();
            assertThat(delete()).isEqualTo(BucketRemoval.REMOVED);
            revival.run();
        });

        assertThat(outsider.store().write(PUT, deadline())).as("the late write").isEqualTo(NO_SUCH_BUCKET);
        assertGone();
    }

    @Test
    void aRevivedShardAppliesNoWriteThatWasPreparedBeforeADeletion() {
        ByteString prepared = prepareThePhoto();
        Runnable revival = rig.log.leaveAReplicaOfTheShardBehind();
        assertThat(delete()).isEqualTo(BucketRemoval.REMOVED);
        revival.run();
        assertThat(rig.log.commitAtHome(PHOTO.hash(), prepared).writes()).isEmpty();

        assertThat(b.store().createBucket("second", deadline())).isTrue();
        var other = new Mutation.Put(ObjectName.of("second", "photo"), TEXT, Metadata.NONE, Condition.ALWAYS);
        assertThat(b.store().write(other, deadline())).isInstanceOf(WriteResult.Written.class);
        assertThat(rig.log.commitAtHome(PHOTO.hash(), prepared).writes()).isEmpty();
    }

    @Test
    void fencesThatWereReadBeforeASecondRevivalDoNotCountAfterIt() {
        rig.log.leaveAReplicaOfTheShardBehind().run();
        var proposals = new AtomicInteger();
        outsider.groups().intercept((_, _, isProposal) -> {
            if (isProposal && proposals.incrementAndGet() == 2) {
                Runnable revival = rig.log.leaveAReplicaOfTheShardBehind();
                assertThat(delete()).isEqualTo(BucketRemoval.REMOVED);
                revival.run();
            }
        });

        assertThat(outsider.store().write(PUT, deadline())).isEqualTo(NO_SUCH_BUCKET);
        assertGone();
    }

    @Test
    void anObjectWhoseDeleteARevivalHasLostIsShownByNeitherItsDeletedBucketNorTheNext() {
        var inAFolder = ObjectName.of(BUCKET, "folder/photo");
        Runnable revival = deleteTheBucketBehindAReplicasBack(PHOTO, inAFolder);
        revival.run();
        assertThat(outsider.store().open(PHOTO, deadline())).isEmpty();
        assertGone();

        assertThat(b.store().createBucket(BUCKET, deadline())).isTrue();

        for (Node node : List.of(a, outsider)) {
            assertThat(node.store().open(PHOTO, deadline())).isEmpty();
            assertThat(node.store().list(new Listing.Request(BUCKET, "", "/", "", 10), deadline()))
                    .isEqualTo(new Listing(List.of(), List.of(), Optional.empty()));
        }
        assertThat(delete()).isEqualTo(BucketRemoval.REMOVED);
    }

    @Test
    void writesToANewBucketFindNoObjectThatALaterRevivalBringsBackFromTheOldOne() {
        var log = ObjectName.of(BUCKET, "log");
        Runnable revival = deleteTheBucketBehindAReplicasBack(PHOTO, log);
        assertThat(b.store().createBucket(BUCKET, deadline())).isTrue();
        revival.run();

        var line = ByteString.copyFromUtf8("line");
        outsider.store().write(new Mutation.Append(log, line), deadline());
        assertThat(c.read(log)).isEqualTo(line.toByteArray());
        assertThat(outsider.store().write(new Mutation.Delete(PHOTO, new Condition.Present()), deadline()))
                .isEqualTo(new WriteResult.ConditionFailed(false));
        var once = new Mutation.Put(PHOTO, line, Metadata.NONE, new Condition.Absent());
        assertThat(outsider.store().write(once, deadline())).isInstanceOf(WriteResult.Written.class);

        rig.log.leaveAReplicaOfTheShardBehind().run();
        assertThat(objects().objects()).hasSize(2);
    }

    @Test
    void objectsThatARevivalBringsBackIntoADeletedBucketAreCollectedAndNoOthers() {
        assertThat(a.store().createBucket("kept", deadline())).isTrue();
        var kept = ObjectName.of("kept", "photo");
        List.of(kept, NAME).forEach(name -> a.store().write(textAt(name), deadline()));
        ObjectName[] deleted = IntStream.range(0, 100)
                .mapToObj(i -> ObjectName.of(BUCKET, "photo" + i))
                .toArray(ObjectName[]::new);
        deleteTheBucketBehindAReplicasBack(deleted).run();
        assertThat(b.store().createBucket(BUCKET, deadline())).isTrue();
        outsider.store().write(textAt(deleted[0]), deadline());
        rig.log.leaveAReplicaOfTheShardBehind().run();

        a.store().start();

        eventually().until(() -> Stream.of(deleted).skip(1).noneMatch(this::isInTheTable));
        for (ObjectName name : List.of(kept, NAME, deleted[0])) {
            assertThat(outsider.read(name)).isEqualTo(TEXT.toByteArray());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theObjectsOfABucketWhoseCreationARevivalHasLostAreMovedToOneOfTheirOwn(boolean isMadeAgain) {
        var log = ObjectName.of("accounts", "log");
        writeToABucketWhoseCreationIsLost(log);
        if (isMadeAgain) {
            assertThat(b.store().createBucket(log.bucket(), deadline())).isTrue();
        }
        deleteTheBucketBehindAReplicasBack(PHOTO).run();
        assertThat(c.store().open(log, deadline()))
                .as("under its bucket's name")
                .isEmpty();

        a.store().start();
        b.store().start();
        eventually().until(() -> !isInTheTable(PHOTO) && !isInTheTable(log));

        List<String> recovered = c.store().buckets(deadline()).stream()
                .map(Bucket::name)
                .filter(name -> name.startsWith("recovered-"))
                .toList();
        assertThat(recovered).as("none for the bucket that was deleted").hasSize(1);
        rig.log.leaveAReplicaOfTheShardBehind().run();
        assertThat(c.read(ObjectName.of(recovered.getFirst(), "log"))).isEqualTo(TEXT.toByteArray());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteToARemadeBucketDoesNotDestroyTheLostObjectOfItsKey(boolean isDelete) {
        var log = ObjectName.of("accounts", "log");
        writeToABucketWhoseCreationIsLost(log);
        assertThat(b.store().createBucket(log.bucket(), deadline())).isTrue();
        var line = ByteString.copyFromUtf8("line");
        if (isDelete) {
            b.store().write(new Mutation.Delete(log, Condition.ALWAYS), deadline());
        }
        b.store().write(new Mutation.Append(log, line), deadline());
        // The rig's map has no epochs, so only a shard's revival starts the collector.
        rig.log.leaveAReplicaOfTheShardBehind().run();

        a.store().start();

        eventually()
                .untilAsserted(() -> assertThat(c.store().buckets(deadline()))
                        .filteredOn(bucket -> bucket.name().startsWith("recovered-"))
                        .map(bucket -> ObjectName.of(bucket.name(), "log"))
                        .filteredOn(copy -> c.store().open(copy, deadline()).isPresent())
                        .map(c::read)
                        .containsExactly(TEXT.toByteArray()));
        assertThat(c.read(log)).isEqualTo(line.toByteArray());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMovedObjectKeepsItsEtagAndTimeAndItsVersionUnlessItsNewShardIsPastThat(boolean isPast) {
        var log = ObjectName.of("accounts", "log");
        // The rig's map has no epochs, so only a shard's revival starts the collector.
        rig.log.leaveAReplicaOfTheShardBehind().run();
        var before = new ArrayList<ObjectVersion>();
        writeToABucketWhoseCreationIsLost(log, () -> {
            outsider.store().write(new Mutation.Append(log, TEXT), deadline());
            before.add(outsider.store().open(log, deadline()).orElseThrow());
        });
        if (isPast) {
            rig.log.leaveAReplicaOfTheShardBehind().run();
        }

        a.store().start();
        eventually().until(() -> !isInTheTable(log));

        ObjectVersion moved = c.store().open(recovered("log"), deadline()).orElseThrow();
        assertThat(moved.etag()).isEqualTo(before.getFirst().etag());
        assertThat(moved.modified()).isEqualTo(before.getFirst().modified());
        assertThat(Long.signum(moved.version() - before.getFirst().version())).isEqualTo(isPast ? 1 : 0);
    }

    @Test
    void anUnreadableObjectOfALostBucketIsKeptAndHoldsUpNoOther() throws IOException {
        var first = ObjectName.of("accounts", "a");
        var unreadable = ObjectName.of("accounts", "m");
        var last = ObjectName.of("accounts", "z");
        writeToABucketWhoseCreationIsLost(first, () -> {
            var large = ByteString.copyFrom(StoreRig.random(StoreRig.MIB));
            outsider.store().write(new Mutation.Put(unreadable, large, Metadata.NONE, Condition.ALWAYS), deadline());
            outsider.store().write(textAt(last), deadline());
        });
        for (var holder : List.of(a, b, c)) {
            eventually().until(() -> holder.files().size() == 1);
            Files.delete(holder.files().getFirst().toPath());
        }
        rig.log.leaveAReplicaOfTheShardBehind().run();

        a.store().start();

        eventually().until(() -> !isInTheTable(first) && !isInTheTable(last));
        assertThat(c.read(recovered("z"))).isEqualTo(TEXT.toByteArray());
        assertThat(isInTheTable(unreadable)).isTrue();
    }

    private ObjectName recovered(String key) {
        return c.store().buckets(deadline()).stream()
                .map(Bucket::name)
                .filter(name -> name.startsWith("recovered-"))
                .map(name -> ObjectName.of(name, key))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aNodeThatStillBelievesInALostBucketAddsNothingBehindTheCollector() {
        var log = ObjectName.of("accounts", "log");
        // The rig's map has no epochs, so only a shard's revival starts the collector.
        rig.log.leaveAReplicaOfTheShardBehind().run();
        writeToABucketWhoseCreationIsLost(log);
        a.store().start();
        eventually().until(() -> !isInTheTable(log));
        outsider.groups().intercept((_, machine, _) -> failIf(machine.equals(CatalogMachine.ID)));

        assertThatThrownBy(() -> outsider.store().write(textAt(log), Deadline.after(Duration.ofSeconds(3))))
                .isInstanceOf(StoreException.Unavailable.class);
        assertThat(isInTheTable(log)).isFalse();
    }

    @Test
    void aBucketThatIsMadeAgainAtOnceShowsNothingOfItsLostNamesakeInAShardThatWasNotRevived() {
        var log = ObjectName.of("accounts", "folder/log");
        writeToABucketWhoseCreationIsLost(log);
        assertThat(b.store().createBucket(log.bucket(), deadline())).isTrue();

        assertThat(c.store().open(log, deadline()))
                .as("on a node that has seen neither bucket")
                .isEmpty();
        assertThat(b.store().open(log, deadline())).isEmpty();
        for (Node node : List.of(a, b)) {
            assertThat(node.store().list(new Listing.Request(log.bucket(), "", "/", "", 10), deadline()))
                    .isEqualTo(new Listing(List.of(), List.of(), Optional.empty()));
        }
        var line = ByteString.copyFromUtf8("line");
        b.store().write(new Mutation.Append(log, line), deadline());
        assertThat(c.read(log)).isEqualTo(line.toByteArray());
    }

    @Test
    void aBucketThatV37MadeAgainAfterARevivalLostItsCreationKeepsItsObjectsThroughTheNext() {
        var log = ObjectName.of("accounts", "log");
        writeToABucketWhoseCreationIsLost(log);
        BucketRecord.Builder ofV37 = BucketRecord.newBuilder().setId(37).setState(BucketState.OPEN);
        b.store().catalog().change(deadline(), transaction -> BucketEntries.put(log.bucket(), ofV37, transaction));
        assertThat(c.read(log)).isEqualTo(TEXT.toByteArray());

        deleteTheBucketBehindAReplicasBack(PHOTO).run();
        a.store().start();
        // Names are taken in order, so the collector has then judged both.
        eventually().until(() -> !isInTheTable(PHOTO));

        assertThat(c.store().open(log, deadline())).isPresent();
        assertThat(c.store()
                        .list(new Listing.Request(log.bucket(), "", "", "", 10), deadline())
                        .objects())
                .hasSize(1);
        b.store().write(new Mutation.Append(log, TEXT), deadline());
        assertThat(c.read(log)).isEqualTo(TEXT.concat(TEXT).toByteArray());
    }

    @Test
    void anObjectThatOutlivedItsBucketsLostCreationIsNotShownOnceItsNextBucketHasBeenDeleted() {
        var log = ObjectName.of("accounts", "log");
        writeToABucketWhoseCreationIsLost(log);
        assertThat(b.store().createBucket(log.bucket(), deadline())).isTrue();
        Runnable revival = rig.log.leaveAReplicaOfTheShardBehind();
        b.store().write(new Mutation.Delete(log, Condition.ALWAYS), deadline());
        assertThat(b.store().deleteBucket(log.bucket(), deadline())).isEqualTo(BucketRemoval.REMOVED);
        revival.run();
        assertThat(c.store().open(log, deadline()))
                .as("while no bucket has the name")
                .isEmpty();
        assertThat(b.store().createBucket(log.bucket(), deadline())).isTrue();

        assertThat(c.store().open(log, deadline())).as("the deleted object").isEmpty();
        assertThat(c.store()
                        .list(new Listing.Request(log.bucket(), "", "", "", 10), deadline())
                        .objects())
                .isEmpty();
        b.store().write(new Mutation.Append(log, TEXT), deadline());
        assertThat(c.read(log)).isEqualTo(TEXT.toByteArray());
    }

    @Test
    void aDeletedObjectStaysHiddenThoughTheCatalogRemembersNothingOfItsBucket() {
        var log = ObjectName.of("accounts", "log");
        writeToABucketWhoseCreationIsLost(log);
        assertThat(b.store().createBucket(log.bucket(), deadline())).isTrue();
        Runnable revival = rig.log.leaveAReplicaOfTheShardBehind();
        b.store().write(new Mutation.Delete(log, Condition.ALWAYS), deadline());
        // This leaves no trace of the name, as any number of later deletions would.
        b.store().catalog().remove(BucketEntries.BUCKETS, log.bucket(), deadline());
        assertThat(b.store().createBucket(log.bucket(), deadline())).isTrue();
        revival.run();

        assertThat(c.store().open(log, deadline())).as("the deleted object").isEmpty();
    }

    @Test
    void anObjectOfADeletedBucketStaysHiddenThroughRevivalsOfTheMapsGroup() {
        Runnable revival = deleteTheBucketBehindAReplicasBack(PHOTO);
        rig.log.leaveAReplicaOfTheMapBehind().run();
        assertThat(b.store().createBucket(BUCKET, deadline())).isTrue();
        rig.log.leaveAReplicaOfTheMapBehind().run();
        assertThat(new BucketSettings(b.store().catalog()).set(BUCKET, "policy", Optional.of(TEXT), deadline()))
                .isTrue();
        revival.run();

        assertThat(c.store().open(PHOTO, deadline())).isEmpty();
        assertThat(objects().objects()).isEmpty();
        var once = new Mutation.Put(PHOTO, TEXT, Metadata.NONE, new Condition.Absent());
        assertThat(c.store().write(once, deadline())).isInstanceOf(WriteResult.Written.class);
    }

    @Test
    void aNodeThatHasSeenOnlyTheOldBucketHidesNoObjectOfTheNewOneAfterARevival() {
        assertThat(outsider.store().bucketExists(BUCKET, deadline())).isTrue();
        outsider.groups().intercept((_, machine, _) -> failIf(machine.equals(CatalogMachine.ID)));
        assertThat(delete()).isEqualTo(BucketRemoval.REMOVED);
        assertThat(b.store().createBucket(BUCKET, deadline())).isTrue();
        b.store().write(PUT, deadline());
        assertThat(outsider.store().open(PHOTO, deadline())).isPresent();
        rig.log.leaveAReplicaOfTheShardBehind().run();

        assertThatThrownBy(() -> outsider.store().open(PHOTO, Deadline.after(Duration.ofSeconds(1))))
                .isInstanceOf(StoreException.Unavailable.class);
        assertThat(c.store().open(PHOTO, deadline())).isPresent();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void aWriteAtAnyStepOfADeletionEitherIsRefusedOrKeepsTheBucketWhole(int step) {
        assertThat(outsider.store().bucketExists(BUCKET, deadline())).isTrue();
        var written = new AtomicReference<WriteResult>();
        beforeStep(step, () -> {
            written.set(outsider.store().write(PUT, deadline()));
            assertThat(isListed()).isEqualTo(written.get() instanceof WriteResult.Written);
        });

        if (delete() == BucketRemoval.REMOVED) {
            assertThat(written).hasValue(NO_SUCH_BUCKET);
            assertGone();
        } else {
            assertThat(written.get()).isInstanceOf(WriteResult.Written.class);
            assertWhole();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void aCrashAtAnyStepOfADeletionLeavesTheBucketWholeOrGone(int step) {
        assertThat(outsider.store().bucketExists(BUCKET, deadline())).isTrue();
        beforeStep(step, () -> {
            throw new Crash();
        });
        assertThatThrownBy(this::delete).isInstanceOf(Crash.class);

        if (outsider.store().write(PUT, deadline()) instanceof WriteResult.Written) {
            assertWhole();
        } else {
            assertGone();
            assertThat(b.store().createBucket(BUCKET, deadline())).isTrue();
            assertThat(policyAt(outsider)).isEmpty();
            assertThat(outsider.store().write(PUT, deadline())).isInstanceOf(WriteResult.Written.class);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void aSettingThatIsRemovedDuringARefusedDeletionStaysRemoved(int step) {
        beforeStep(step, () -> {
            assertThat(new BucketSettings(b.store().catalog()).set(BUCKET, "policy", Optional.empty(), deadline()))
                    .isTrue();
            assertThat(outsider.store().write(PUT, deadline())).isInstanceOf(WriteResult.Written.class);
        });

        assertThat(delete()).isEqualTo(BucketRemoval.NOT_EMPTY);
        assertThat(policyAt(c)).isEmpty();
    }

    @Test
    void aDeletionThatLosesAShardHalfWayChangesNothing() {
        var isMarked = new AtomicBoolean();
        a.groups().intercept((to, machine, isProposal) -> {
            isMarked.compareAndSet(false, isProposal && to.equals(GroupId.MAP));
            failIf(isMarked.get() && machine.equals(ObjectMachine.ID));
        });

        assertThatThrownBy(() -> a.store().deleteBucket(BUCKET, Deadline.after(Duration.ofSeconds(2))))
                .isInstanceOf(StoreException.Unavailable.class);
        assertThat(outsider.store().write(PUT, deadline())).isInstanceOf(WriteResult.Written.class);
        assertWhole();
    }

    @Test
    void aRepeatedCreationSucceedsOnlyOnceTheBucketWouldOutliveTheMapsGroup() {
        a.groups().intercept((to, _, _) -> failIf(!to.equals(GroupId.MAP)));
        assertThatThrownBy(() -> a.store().createBucket("second", Deadline.after(Duration.ofSeconds(2))))
                .isInstanceOf(StoreException.OutcomeUnknown.class);

        assertThat(b.store().createBucket("second", deadline())).isFalse();

        c.groups().intercept((to, _, _) -> failIf(to.equals(GroupId.MAP)));
        assertThat(c.store().bucketExists("second", deadline())).isTrue();
        assertThat(c.store().createBucket("second", deadline())).isFalse();
    }

    /** Returns what revives the shard from that replica, which still has the objects. */
    private Runnable deleteTheBucketBehindAReplicasBack(ObjectName... objects) {
        Stream.of(objects).forEach(name -> a.store().write(textAt(name), deadline()));
        Runnable revival = rig.log.leaveAReplicaOfTheShardBehind();
        Stream.of(objects).forEach(name -> a.store().write(new Mutation.Delete(name, Condition.ALWAYS), deadline()));
        assertThat(delete()).isEqualTo(BucketRemoval.REMOVED);
        return revival;
    }

    /** Only the outsider and the map's group hear of the bucket. Then the one is cut off, and the other is revived. */
    private void writeToABucketWhoseCreationIsLost(ObjectName name) {
        writeToABucketWhoseCreationIsLost(name, () -> {});
    }

    private void writeToABucketWhoseCreationIsLost(ObjectName name, Runnable moreWrites) {
        Runnable revival = rig.log.leaveAReplicaOfTheMapBehind();
        outsider.groups()
                .intercept((to, machine, _) -> failIf(machine.equals(CatalogMachine.ID) && !to.equals(GroupId.MAP)));
        assertThatThrownBy(() -> outsider.store().createBucket(name.bucket(), Deadline.after(Duration.ofSeconds(2))))
                .isInstanceOf(StoreException.OutcomeUnknown.class);
        assertThat(outsider.store().write(textAt(name), deadline())).isInstanceOf(WriteResult.Written.class);
        moreWrites.run();
        outsider.groups().intercept((_, _, _) -> failIf(true));
        revival.run();
    }

    private static Mutation textAt(ObjectName name) {
        return new Mutation.Put(name, TEXT, Metadata.NONE, Condition.ALWAYS);
    }

    private boolean isInTheTable(ObjectName name) {
        return !a.store().looksReplacedHere(name, Long.MAX_VALUE);
    }

    private void holdUpTheWriteWhile(Runnable interlude) {
        var isFirst = new AtomicBoolean(true);
        outsider.groups().intercept((_, _, isProposal) -> {
            if (isProposal && isFirst.getAndSet(false)) {
                interlude.run();
            }
        });
    }

    /** A step is a call to a shard, or a change at the catalog's primary. */
    private void beforeStep(int step, Runnable interlude) {
        var steps = new AtomicInteger();
        a.groups().intercept((to, machine, isProposal) -> {
            boolean isStep = machine.equals(ObjectMachine.ID) || (isProposal && to.equals(GroupId.MAP));
            if (isStep && steps.getAndIncrement() == step) {
                interlude.run();
            }
        });
    }

    private static void failIf(boolean isCutOff) throws NotApplied {
        if (isCutOff) {
            throw new NotApplied("cut off");
        }
    }

    private BucketRemoval delete() {
        return a.store().deleteBucket(BUCKET, deadline());
    }

    private void assertWhole() {
        assertThat(isListed()).isTrue();
        assertThat(policyAt(c)).contains(TEXT);
        assertThat(objects().objects()).hasSize(1);
    }

    private void assertGone() {
        assertThat(isListed()).isFalse();
        assertThat(objects().objects()).isEmpty();
    }

    private boolean isListed() {
        return !c.store().buckets(deadline()).isEmpty();
    }

    private Listing objects() {
        return c.store().list(new Listing.Request(BUCKET, "", "", "", 10), deadline());
    }

    private static Optional<ByteString> policyAt(Node node) {
        return new BucketSettings(node.store().catalog()).get(BUCKET, "policy", deadline());
    }
}
