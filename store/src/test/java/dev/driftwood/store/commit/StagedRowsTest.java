package dev.driftwood.store.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.listing.ScatterScan;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.shard.HomeShardChanges;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.Reservation;
import dev.driftwood.store.wire.Stage;
import dev.driftwood.store.wire.StageRows;
import dev.driftwood.store.wire.StoredFile;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StagedRowsTest extends CommitScenario {
    private static final KeyEdit CHECK = new KeyEdit.None();
    private static final KeyEdit DELETE = new KeyEdit.Delete();

    @Test
    void nobodySeesAnOpenRoundAndEverybodySeesAllOfACommittedOne() {
        write(LOW, putting("old"));
        Transaction transaction = staged(blind(LOW, DELETE), blind(HIGH, putting("new")));
        assertThat(read(LOW)).contains("old");
        assertThat(read(HIGH)).isEmpty();
        assertThat(keys(10)).containsExactly(LOW.key());
        assertThat(elapsed()).as("the readers' wait").isZero();

        homes.commit(transaction);

        assertThat(read(HIGH)).contains("new");
        assertThat(keys(10)).containsExactly(HIGH.key());
        assertThat(read(LOW)).isEmpty();
    }

    @Test
    void meetingTheStagedRowsAppliesEveryCommittedOneAndWaitsForNoOther() {
        IntStream.range(0, 50).forEach(i -> write(name("a" + i), putting("old")));
        IntStream.range(0, 300).forEach(i -> committed(blind(name("z".repeat(200) + i), putting("new"))));
        staged(blind(name("open"), putting("open")));

        ScatterScan.meetStagedRows(
                (hash, scan, deadline) -> rows.scan(scan, each -> shards.scan(hash, each), deadline),
                shards.ranges(),
                "box/",
                deadline());

        assertThat(shards.stagedKeys()).isOne();
        assertThat(elapsed()).isZero();
        assertThat(keys(1000)).hasSize(350);
    }

    @Test
    void aReaderLooksAgainIfTheRoundFinishesBeforeItAsks() {
        Transaction transaction = committed(blind(LOW, putting("new")));
        shards.afterLook = () -> finish(transaction, LOW);

        assertThat(read(LOW)).contains("new");
    }

    @Test
    void aHomeThatIsDownBlocksOnlyTheKeysThatItsRoundWrites() {
        write(name("other"), putting("other"));
        staged(blind(LOW, putting("new")), checked(HIGH, CHECK));
        homes.isDown = true;

        assertThatThrownBy(() -> read(LOW)).isInstanceOf(StoreException.Unavailable.class);
        assertThatThrownBy(() -> write(LOW, DELETE)).isInstanceOf(StoreException.Unavailable.class);
        assertThat(read(HIGH)).isEmpty();
        assertThat(read(name("other"))).contains("other");
    }

    @Test
    void aRowAppliesOnceHoweverLateItsCommandsComeAgain() {
        Transaction transaction = committed(blind(LOW, appending("line")));
        assertThat(read(LOW)).contains("line");
        var versions = commits.apply(transaction, List.of(LOW), deadline());

        List.copyOf(shards.log).forEach(sent -> shards.apply(sent.key(), sent.command()));

        assertThat(versions.get(LOW)).extracting(WriteResult.Written::version).isEqualTo(1L);
        assertThat(finish(transaction, LOW)).isEqualTo(versions);
        assertThat(read(LOW)).contains("line");
    }

    @Test
    void theMarkMakesAShardForgetARoundAndRefuseIt() {
        Transaction transaction = committed(blind(LOW, appending("line")));
        finish(transaction, LOW);

        var _ = commits.settle(homes.open(), HIGH, transaction.sequence() + 1, deadline());

        assertThat(commits.apply(transaction, List.of(LOW), deadline())).isEmpty();
        assertThat(stage(transaction, blind(LOW, appending("line")))).isEqualTo(new CommitResult.Barred());
        assertThat(shards.stagedKeys()).isZero();
    }

    @Test
    void aChangedKeyIsAConflictAndItsShardStagesNothing() {
        Change stale = checked(LOW, putting("mine"));
        write(LOW, putting("theirs"));

        assertThat(stage(homes.open(), blind(HIGH, putting("mine")), stale)).isEqualTo(new CommitResult.Conflict(LOW));
        assertThat(shards.stagedKeys()).isZero();
    }

    @Test
    void twoHoldersOfALockThatNeverReachesTheStoreConflict() {
        Change first = checked(LOW, DELETE);
        Change second = checked(LOW, DELETE);

        finish(committed(first), LOW);

        assertThat(stage(homes.open(), second)).isEqualTo(new CommitResult.Conflict(LOW));
    }

    @Test
    void forgettingATombstoneIsNoChangeToItsKey() {
        write(LOW, DELETE);
        Change change = checked(LOW, putting("new"));
        shards.collect();

        assertThat(commitOne(change)).isInstanceOf(CommitResult.Applied.class);
    }

    @Test
    void anAbsentKeyThatWasWrittenDeletedAndForgottenHasChanged() {
        Change check = checked(LOW, new KeyEdit.None());
        Change lock = checked(LOW, DELETE);
        write(LOW, putting("brief"));
        write(LOW, DELETE);
        shards.collect();

        assertThat(stage(homes.open(), check)).isEqualTo(new CommitResult.Conflict(LOW));
        assertThat(commitOne(lock)).isEqualTo(new CommitResult.Conflict(LOW));
    }

    @Test
    void aPromisedVersionIsMadeEvenIfTheFloorRisesAfterItWasStaged() {
        KeyState key = lookUp(LOW);
        Transaction transaction =
                committed(new Change(LOW, Optional.of(key.stamp()), appending("two"), key.nextVersion() + 1));
        IntStream.range(0, 5).forEach(_ -> write(HIGH, DELETE));
        shards.collect();

        assertThat(finish(transaction, LOW).get(LOW))
                .extracting(WriteResult.Written::version)
                .isEqualTo(key.nextVersion() + 1);
    }

    @Test
    void aPromisedVersionThatTheFloorHasPassedIsAConflict() {
        KeyState key = lookUp(LOW);
        write(HIGH, DELETE);
        shards.collect();

        assertThat(commitOne(new Change(LOW, Optional.of(key.stamp()), putting("new"), key.nextVersion())))
                .isEqualTo(new CommitResult.Conflict(LOW));
    }

    @Test
    void checksShareAKeyAndKeepWritersOut() {
        staged(checked(LOW, CHECK));
        staged(checked(LOW, CHECK));

        assertThat(stage(homes.open(), blind(LOW, appending("line")))).isEqualTo(new CommitResult.GaveWay(LOW));
    }

    @Test
    void blindAppendsLandInTheOrderOfTheirCommits() {
        Transaction first = committed(blind(LOW, appending("a")), blind(HIGH, appending("a")));
        Transaction second = committed(blind(LOW, appending("b")), blind(HIGH, appending("b")));
        write(LOW, appending("c"));
        finish(second, LOW, HIGH);
        finish(first, LOW, HIGH);

        assertThat(read(LOW)).contains("abc");
        assertThat(read(HIGH)).contains("ab");
        assertThat(elapsed()).isZero();
    }

    @Test
    void blindAppendsOfV40StillShareAKeyInEveryPath() {
        shards.tableOf(LOW.hash()).takeCommandsFrom(FormatVersion.V40);
        Transaction first = committed(blind(LOW, appending("a")));
        Transaction aborted = staged(blind(LOW, appending("never")));
        staged(blind(LOW, appending("open")));
        write(LOW, appending("b"));
        homes.end(aborted);
        finish(first, LOW);

        assertThat(read(LOW)).contains("ba");
        assertThat(elapsed()).isZero();
    }

    @Test
    void aReaderOfABusyLogReturnsThoughItAlwaysFindsNewRows() {
        committed(blind(LOW, appending("a")));
        shards.afterLook = () -> committed(blind(LOW, appending("b")));

        assertThat(read(LOW)).contains("a");
        assertThat(keys(10)).containsExactly(LOW.key());
    }

    @Test
    void stagedAppendsHaveTheirRoomReserved() {
        var nearlyAll = Content.newBuilder()
                .setFile(StoredFile.newBuilder().setSize(ObjectMachine.MAX_OBJECT_BYTES - 3))
                .build();
        var huge = new ContentPiece.Uploaded(nearlyAll.toByteString(), ObjectMachine.MAX_OBJECT_BYTES - 3);
        write(LOW, new KeyEdit.Append(List.of(huge)));
        Transaction transaction = committed(blind(LOW, appending("ab")));

        assertThat(commitOne(blind(LOW, appending("cd"))))
                .isEqualTo(new CommitResult.Rejected(LOW, WriteResult.Reason.TOO_LARGE));
        assertThat(finish(transaction, LOW)).containsKey(LOW);
    }

    @Test
    void aWriterAbortsARoundThatStaysOpenForASecond() {
        Transaction transaction = staged(blind(LOW, putting("slow")));

        write(LOW, putting("plain"));

        assertThat(elapsed()).isBetween(Duration.ofSeconds(1), Duration.ofMillis(1100));
        assertThat(homes.commit(transaction)).isFalse();
        assertThat(read(LOW)).contains("plain");
    }

    @Test
    void aWriterAppliesACommittedRowBeforeItsOwnWrite() {
        committed(blind(LOW, putting("first")));

        write(LOW, appending(" second"));

        assertThat(read(LOW)).contains("first second");
    }

    @Test
    void ofTwoRoundsTheYoungerGivesWayAtOnceAndTheOlderWaits() {
        Transaction older = homes.open();
        Transaction middle = staged(blind(LOW, putting("middle")));

        assertThat(stage(homes.open(), blind(LOW, putting("younger")))).isEqualTo(new CommitResult.GaveWay(LOW));
        assertThat(elapsed()).isZero();
        assertThat(stage(older, blind(LOW, putting("older")))).isEqualTo(STAGED);
        assertThat(homes.commit(middle)).isFalse();
    }

    @Test
    void aStreamOfBlindAppendsDoesNotStarveAPut() {
        committed(blind(LOW, appending("a")));
        var others = new AtomicInteger();
        shards.beforeProposal = command -> {
            if (command.hasWrite()) {
                assertThat(others.incrementAndGet()).isLessThan(10);
                Transaction transaction = homes.open();
                var stage = StageRows.newBuilder().setRound(transaction.toWire());
                stage.getChangesBuilder()
                        .addWrites(WriteCommands.change(blind(LOW, appending("b")), List.of(), Instant.EPOCH));
                shards.apply(LOW.hash(), Command.newBuilder().setStage(stage).build());
                homes.commit(transaction);
            }
        };

        write(LOW, putting("put"));

        assertThat(read(LOW)).contains("put");
        assertThat(shards.stagedKeys()).isZero();
    }

    @Test
    void aDeadHoldersReservationHoldsAWriterUpForOneLease() {
        var reservation = Reservation.newBuilder().setName(LOW.toString()).setHolder(5);
        shards.apply(LOW.hash(), Command.newBuilder().setReserve(reservation).build());

        write(LOW, appending("line"));

        assertThat(elapsed()).isBetween(KeyLock.LONGEST_LEASE, KeyLock.LONGEST_LEASE.plusMillis(100));
        assertThat(shards.stagedKeys()).isZero();
    }

    @Test
    void anUpdateOfAReservedKeyConflictsAtOnceAndSoHoldsNoRowsWhileItWaits() {
        var reservation = Reservation.newBuilder().setName(LOW.toString()).setHolder(5);
        shards.apply(LOW.hash(), Command.newBuilder().setReserve(reservation).build());

        assertThat(stage(homes.open(), checked(HIGH, putting("new")), checked(LOW, putting("new"))))
                .isEqualTo(new CommitResult.Conflict(LOW));
        assertThat(elapsed()).isZero();
    }

    @Test
    void checksThatKeepComingShutNoWriterOut() {
        assertThatAWriterGetsPast(() -> checked(LOW, new KeyEdit.None()), checked(LOW, putting("new")), 2);
    }

    @Test
    void norDoRoundsThatKeepReplacingItsKey() {
        assertThatAWriterGetsPast(() -> checked(LOW, putting("rival")), blind(LOW, putting("new")), 3);
    }

    /** A new rival tries to stage its row just before each of the writer's sends. */
    private void assertThatAWriterGetsPast(Supplier<Change> rival, Change write, int sends) {
        shards.beforeProposal = command -> {
            if (command.hasWrite()) {
                var _ = stage(homes.open(), rival.get());
            }
        };

        assertThat(commitOne(write)).isInstanceOf(CommitResult.Applied.class);

        assertThat(shards.log).filteredOn(sent -> sent.command().hasWrite()).hasSize(sends);
        assertThat(read(LOW)).contains("new");
        assertThat(shards.stagedKeys()).isZero();
    }

    /** Logs of earlier formats have only such reservations. */
    @Test
    void aTurnsReservationLetsChecksPass() {
        var reservation = Reservation.newBuilder().setName(LOW.toString()).setHolder(5);
        shards.apply(LOW.hash(), Command.newBuilder().setReserve(reservation).build());

        assertThat(stage(homes.open(), checked(LOW, new KeyEdit.None()))).isEqualTo(STAGED);
    }

    @Test
    void rowsFollowASplitThatNoMapHasHeardOf() {
        Transaction transaction = committed(blind(LOW, putting("low")), blind(HIGH, putting("high")));
        shards.split();
        shards.collect();
        assertThat(shards.stagedKeys()).isEqualTo(2);

        assertThat(finish(transaction, LOW, HIGH)).containsOnlyKeys(LOW, HIGH);
        finish(committed(blind(LOW, appending("er")), blind(HIGH, appending("er"))), LOW, HIGH);

        assertThat(read(LOW)).contains("lower");
        assertThat(read(HIGH)).contains("higher");
        assertThat(shards.stagedKeys()).isZero();
    }

    @Test
    void anEventIsQueuedWhenItsRowIsAppliedAndNeverForOneThatIsDropped() {
        Transaction aborted = staged(blind(HIGH, putting("never")));
        Transaction transaction = committed(blind(LOW, putting("new")));
        var outbox = Outbox.beside(shards.tableOf(LOW.hash()).of(ObjectMachine.ID));
        assertThat(outbox.events(TRIGGER, Stage.WAITING, 0)).isEmpty();

        commits.drop(aborted, List.of(HIGH), deadline());
        finish(transaction, LOW);
        finish(transaction, LOW);

        assertThat(outbox.events(TRIGGER, Stage.WAITING, 0))
                .map(Event::getObject)
                .containsExactly(LOW.toString());
    }

    @Test
    void aRoundOfManyKeysIsCutIntoCommandsAndAppliedInStepsThatFit() {
        Change[] changes = IntStream.range(0, 600)
                .mapToObj(i -> blind(name("k".repeat(500) + i), putting("x".repeat(5000))))
                .toArray(Change[]::new);
        Transaction transaction = committed(changes);
        shards.tableOf(LOW.hash()).of(ObjectMachine.ID).fillEveryEntry();

        assertThat(keys(1000)).hasSize(changes.length);
        assertThat(commits.apply(transaction, prepare(changes).names(), deadline()))
                .hasSize(changes.length);
    }

    @Test
    void aListingFindsACommittedRowBehindMoreOpenOnesThanOneReplyHolds() {
        staged(IntStream.range(0, 200)
                .mapToObj(i -> blind(name("a".repeat(500) + i), putting("")))
                .toArray(Change[]::new));
        committed(blind(name("z"), putting("")));

        assertThat(keys(10)).containsExactly("z");
    }

    @Test
    void aListingResolvesRowsInFoldersAndThoseThatADeleteBringsIntoItsPage() {
        List.of("a/1", "b", "c", "d").forEach(key -> write(name(key), putting("")));
        committed(blind(name("a/1"), DELETE), blind(name("b"), DELETE));
        committed(blind(name("bb/1"), putting("")));
        committed(blind(name("c"), DELETE));

        Listing page = list("/", 2);

        assertThat(page.commonPrefixes()).containsExactly("bb/");
        assertThat(page.objects()).map(object -> object.name().key()).containsExactly("d");
    }

    @Test
    void keysAtHomeAreCheckedAndAppliedInOneEntryOrNotAtAll() {
        PreparedChanges first = prepare(checked(LOW, putting("first")), blind(HIGH, putting("first")));
        PreparedChanges second = prepare(blind(HIGH, putting("second")), checked(LOW, putting("second")));

        assertThat(commitAtHome(first)).containsInstanceOf(CommitResult.Applied.class);
        assertThat(commitAtHome(second)).contains(new CommitResult.Conflict(LOW));
        assertThat(read(HIGH)).contains("first");
        assertThat(shards.log).isEmpty();
    }

    @Test
    void aCommitAtHomeClearsTheRowsInItsWayAndIsSentAgain() {
        committed(blind(LOW, putting("first")));
        PreparedChanges changes = prepare(blind(LOW, appending(" second")));

        assertThat(commitAtHome(changes)).isEmpty();
        assertThat(commitAtHome(changes)).containsInstanceOf(CommitResult.Applied.class);
        assertThat(read(LOW)).contains("first second");
    }

    @Test
    void aHomeThatHasSplitAppliesNothingInOneEntryAndStagesItsOwnHalf() {
        shards.split();
        PreparedChanges changes = prepare(blind(LOW, putting("low")), blind(HIGH, putting("high")));
        assertThat(commitAtHome(changes)).isEmpty();
        assertThat(changes.forOneEntryAt(LOW.hash())).isEmpty();
        assertThat(read(LOW)).isEmpty();

        Transaction transaction = homes.open();
        MemoryTable home = shards.tableOf(LOW.hash());
        ApplyContext context = shards.contextOf(LOW.hash());
        HomeShardChanges.Answer plan = HomeShardChanges.stage(
                transaction, 0, changes.forPlanAt(LOW.hash()).orElseThrow(), Optional.empty(), home, context);
        assertThat(changes.stage(transaction, 0, Optional.of(plan.encoded()), deadline()))
                .isEqualTo(STAGED);
        homes.commit(transaction);

        assertThat(shards.log).hasSize(1);
        assertThat(HomeShardChanges.apply(transaction, changes.names(), home, context))
                .containsOnlyKeys(LOW);
        assertThat(read(HIGH)).contains("high");
    }

    @Test
    void aSingleChangeKeepsItsFirstResultAndIsBarredOnceSettled() {
        Transaction conflicted = homes.open();
        Change stale = checked(LOW, putting("stale"));
        write(LOW, DELETE);
        assertThat(prepare(stale).commitOne(conflicted, 0, () -> deadline())).isEqualTo(new CommitResult.Conflict(LOW));
        shards.collect();
        assertThat(prepare(stale).commitOne(conflicted, 0, () -> deadline())).isEqualTo(new CommitResult.Conflict(LOW));

        Transaction settled = homes.open();
        assertThat(commits.settle(settled, LOW, 0, deadline())).isEmpty();
        assertThat(prepare(stale).commitOne(settled, 0, () -> deadline())).isEqualTo(new CommitResult.Barred());
        assertThat(read(LOW)).isEmpty();
    }

    private Optional<CommitResult> commitAtHome(PreparedChanges changes) {
        KeyHash home = LOW.hash();
        HomeShardChanges.Answer answer = HomeShardChanges.commit(
                changes.forOneEntryAt(home).orElseThrow(), shards.tableOf(home), shards.contextOf(home));
        return changes.interpret(answer.encoded(), deadline());
    }
}
