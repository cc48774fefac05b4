package dev.driftwood.invocation.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.invocation.InlineEncoder;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.MemoryCluster;
import dev.driftwood.invocation.function.Functions;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.InvocationRecovery;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.trigger.SimulatedShards;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.TracedHop;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.Commits;
import dev.driftwood.store.commit.Committer;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.commit.KeyStamp;
import dev.driftwood.store.commit.TransactionDecider;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.wire.Cramped;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The real coordinator, ledger, recovery and store on 64 shards, with one thing going wrong at a chosen entry. */
class CommitCoordinatorTest {
    private static final List<String> KEYS = List.of("box/a", "box/b", "box/c", "box/d");
    private static final String ROUTED = InvocationIds.routed("id", KEYS.getFirst());

    private static final class Killed extends Error {}

    private SimulatedShards shards = sixtyFourShards();
    private MemoryCluster cluster = new MemoryCluster(shards);
    private final SplittableRandom nonces = new SplittableRandom(1);
    private Ending ending = Ending.newBuilder().setResult("done").build();
    private int largestClaimBytes;
    private int retries;
    private Supplier<Commits> commits = () -> cluster.commits();
    private Optional<ChangeSet.InLine> inLine = Optional.empty();

    @ParameterizedTest
    @CsvSource({
        "true, 0, 1, false",
        "true, 1, 1, false",
        "false, 1, 3, false",
        "true, 2, 5, false",
        "true, 4, 9, false",
        "false, 4, 11, false",
        "false, 4, 9, true"
    })
    void aCommitTakesNoMoreEntriesThanItsPathNeeds(boolean isRouted, int keys, int entries, boolean isInLine)
            throws Exception {
        letTheLastKeyDecide(isInLine);
        String id = isRouted ? ROUTED : "id";

        assertThat(new Run(id).commit(appends(keys))).isInstanceOf(CommitOutcome.Ended.class);

        assertThat(cluster.entries()).isEqualTo(entries);
        assertThat(entryOf(id).getWritesList())
                .extracting(write -> write.getKey() + " " + write.getVersion() + " " + write.getSize())
                .isEqualTo(KEYS.stream().limit(keys).map(key -> key + " 1 1").toList());
    }

    @Test
    void fourOutputsUnderAPlainIdTakeNineEntriesOfWhichTheFifthDecides() throws Exception {
        var put = new KeyEdit.Put(InlineEncoder.piecesOf("x"), Metadata.NONE);
        List<Change> outputs = KEYS.reversed().stream()
                .map(key -> new Change(ObjectName.parse(key), Optional.empty(), put, 0))
                .toList();
        new Run("id").commit(outputs);
        assertThat(cluster.entries()).isEqualTo(9);
        assertThat(entryOf("id").getWritesList())
                .extracting(AppliedWrite::getKey)
                .isEqualTo(KEYS.reversed());

        for (int done = 1; done < 9; done++) {
            startAfresh();
            killAfter(done);
            assertThatThrownBy(() -> new Run("id").commit(outputs)).isInstanceOf(Killed.class);
            cluster.beforeEachEntry(_ -> {});
            long size = done >= 5 ? 1 : 0;
            assertThat(sizes(4)).as("before recovery, after %d entries", done).containsOnly(size);

            recoverFor(InvocationDeadline.PROMISED_ANSWER);

            assertThat(entryOf("id").getWritesCount()).isEqualTo(4 * size);
            assertThat(sizes(4)).as("after %d entries", done).containsOnly(size);
        }
    }

    /** Each way to commit: one entry, a staged transaction, and a transaction that an append decides. */
    @ParameterizedTest
    @CsvSource({"box/a, false, 1", "box/b, false, 5", "box/b, true, 3"})
    void aCommitTakesEffectBeforeItsObjectIsDeletedOrNeverThoughTheObjectIsWrittenAgain(
            String output, boolean appends, int entries) throws Exception {
        for (int done = 0; done < entries; done++) {
            startAfresh();
            List<Change> changes = ofATrigger(output, appends);
            var atTheDelete = new ArrayList<Long>();
            once(cluster.entries() + done, () -> {
                editTheObject(new KeyEdit.Delete());
                atTheDelete.add(cluster.read("box/b").getSize());
                editTheObject(new KeyEdit.Put(List.of(), Metadata.NONE));
            });

            new Run(ROUTED).commit(changes);

            assertThat(atTheDelete)
                    .as("after %d entries", done)
                    .containsExactly(cluster.read("box/b").getSize());
            assertThat(cluster.read("box/a").getSize()).isZero();
            assertThat(entryOf(ROUTED).getEnding().getFault().getCode())
                    .isEqualTo(atTheDelete.contains(0L) ? "object_deleted" : "");
        }
    }

    @Test
    void writesToItsObjectDoNotStopATriggersCommit() throws Exception {
        List<Change> changes = ofATrigger("box/b", false);
        editTheObject(new KeyEdit.Put(List.of(), Metadata.NONE));
        editTheObject(new KeyEdit.Append(InlineEncoder.piecesOf("x")));

        assertThat(new Run(ROUTED).commit(changes)).isInstanceOf(CommitOutcome.Ended.class);

        assertThat(cluster.read("box/b").getSize()).isOne();
    }

    /** Writes the object {@code box/a}, and returns what a call for that version commits. */
    private List<Change> ofATrigger(String output, boolean appends) {
        editTheObject(new KeyEdit.Put(List.of(), Metadata.NONE));
        KeyEdit edit = appends
                ? new KeyEdit.Append(InlineEncoder.piecesOf("x"))
                : new KeyEdit.Put(InlineEncoder.piecesOf("x"), Metadata.NONE);
        boolean isInPlace = output.equals("box/a");
        var object = new Change(
                ObjectName.parse("box/a"),
                Optional.empty(),
                isInPlace ? edit : new KeyEdit.None(),
                0,
                Optional.empty(),
                cluster.read("box/a").getNumber());
        return isInPlace
                ? List.of(object)
                : List.of(new Change(ObjectName.parse(output), Optional.empty(), edit, 0), object);
    }

    private void editTheObject(KeyEdit edit) {
        var change = new Change(ObjectName.parse("box/a"), Optional.empty(), edit, 0);
        try {
            new Run(InvocationIds.routed("edit" + nonces.nextLong(), "box/a")).commit(List.of(change));
        } catch (HomeUnreachable e) {
            throw new AssertionError(e);
        }
    }

    @Test
    void severalKeysInTheHomesShardTakeOneEntry() throws Exception {
        cluster = new MemoryCluster();

        new Run("id").commit(appends(4));

        assertThat(cluster.entries()).isOne();
        assertThat(sizes(4)).containsOnly(1L);
    }

    /** No other attempt is ever run, so only the transaction itself can write. */
    @ParameterizedTest
    @CsvSource({
        "false, 1, 3, 2, false",
        "true, 4, 9, 5, false",
        "false, 4, 11, 6, false",
        "false, 4, 9, 5, true",
        "true, 4, 8, 4, true"
    })
    void whereverItsAttemptDiesAnInvocationWritesAllOrNothing(
            boolean isRouted, int keys, int entries, int decisive, boolean isInLine) throws Exception {
        letTheLastKeyDecide(isInLine);
        String id = isRouted ? ROUTED : "id";
        for (boolean isRead : List.of(false, true)) {
            for (int done = 1; done < entries; done++) {
                startAfresh();
                killAfter(done);
                assertThatThrownBy(() -> new Run(id).commit(appends(keys))).isInstanceOf(Killed.class);
                cluster.beforeEachEntry(_ -> {});
                long size = done >= decisive ? 1 : 0;
                if (isRead) {
                    assertThat(sizes(keys))
                            .as("before recovery, after %d entries", done)
                            .containsOnly(size);
                }

                recoverFor(InvocationDeadline.PROMISED_ANSWER);

                Entry entry = entryOf(id);
                assertThat(entry.getEnding().getResult()).isEqualTo(size == 1 ? "done" : "");
                assertThat(entry.getEnding().hasFault()).isEqualTo(size == 0);
                assertThat(entry.getWritesCount()).isEqualTo(size * keys);
                assertThat(retries == 0).as("no attempt was started").isEqualTo(size == 1);
                assertThat(sizes(keys)).as("after %d entries", done).containsOnly(size);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 3, false", "4, 11, false", "4, 9, true"})
    void anAttemptThatWakesAfterItsDeadlineChangesNothingThatWasDecided(int keys, int entries, boolean isInLine)
            throws Exception {
        letTheLastKeyDecide(isInLine);
        for (int done = 1; done < entries; done++) {
            startAfresh();
            once(done, () -> recoverFor(InvocationDeadline.PROMISED_ANSWER));

            try {
                new Run("id").commit(appends(keys));
            } catch (StoreException _) {
                // Its own patience has run out meanwhile.
            }

            assertThat(sizes(keys))
                    .as("after %d entries", done)
                    .containsOnly(entryOf("id").getEnding().hasFault() ? 0L : 1L);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 3, false", "4, 11, false", "4, 9, true"})
    void ofTwoAttemptsOneCommits(int keys, int entries, boolean isInLine) throws Exception {
        letTheLastKeyDecide(isInLine);
        for (int done = 1; done < entries; done++) {
            startAfresh();
            var first = new Run("id");
            once(done, () -> first.rival().commit(appends(keys)));

            first.commit(appends(keys));

            assertThat(sizes(keys)).as("after %d entries", done).containsOnly(1L);
        }
    }

    /** Otherwise its sibling could be overwritten, and the transaction be committed all the same. */
    @Test
    void aWriterThatMeetsARowOfSuchARoundBarsItsAppend() throws Exception {
        letTheLastKeyDecide(true);
        once(4, () -> {
            inLine = Optional.empty();
            new Run("other").commit(withFirstChecked(1, 0));
        });

        assertThat(new Run("id").commit(withFirstChecked(4, 0)))
                .isEqualTo(new CommitOutcome.Conflict(ObjectName.parse("box/a")));
        assertThat(sizes(4)).containsExactly(1L, 0L, 0L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "7, 1"})
    void anAppendInLineCommitsOnlyOnTheSizeThatWasPredicted(long predicted, long size) throws Exception {
        new Run("other").commit(appends(1));
        inLine = Optional.of(new ChangeSet.InLine(ObjectName.parse("box/a"), OptionalLong.of(predicted)));

        new Run("id").commit(withFirstChecked(2, 1));

        assertThat(sizes(2)).containsExactly(size, size - 1);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aSplitAtAnyStepChangesNothing(boolean isInLine) throws Exception {
        letTheLastKeyDecide(isInLine);
        for (int done = 0; done < 9; done++) {
            startAfresh();
            once(done, () -> shards.all().forEach(shards::split));

            new Run(ROUTED).commit(appends(4));

            assertThat(entryOf(ROUTED).getWritesCount())
                    .as("after %d entries", done)
                    .isEqualTo(4);
            assertThat(sizes(4)).containsOnly(1L);
        }
    }

    @ParameterizedTest
    @CsvSource({"true, 1, false", "false, 1, false", "true, 4, false", "false, 4, false", "false, 4, true"})
    void aChangedKeyIsAConflictThatWritesNothingAndCountsAsNoAttempt(boolean isRouted, int keys, boolean isInLine)
            throws Exception {
        letTheLastKeyDecide(isInLine);
        String id = isRouted ? ROUTED : "id";
        new Run("other").commit(appends(1));
        var run = new Run(id);

        assertThat(run.commit(withFirstChecked(keys, 0)))
                .isEqualTo(new CommitOutcome.Conflict(ObjectName.parse("box/a")));
        assertThat(sizes(4)).containsExactly(1L, 0L, 0L, 0L);

        assertThat(run.commit(withFirstChecked(keys, 1))).isInstanceOf(CommitOutcome.Ended.class);
        assertThat(entryOf(id).getAttempts()).isOne();
        assertThat(entryOf(id).getWrites(0).getVersion()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 1", "false, 4"})
    void oneThatStillLosesAtItsDeadlineFailsAsConflict(boolean isRouted, int keys) throws Exception {
        String id = isRouted ? ROUTED : "id";
        new Run("other").commit(appends(1));
        var run = new Run(id);
        run.commit(withFirstChecked(keys, 0));

        recoverFor(InvocationDeadline.PROMISED_ANSWER, recovery -> recovery.heardFrom(run.number()));

        Fault fault = entryOf(id).getEnding().getFault();
        assertThat(fault.getCode()).isEqualTo("conflict");
        assertThat(fault.getMessage()).contains("box/a");
        assertThat(fault.getOfFunction()).isFalse();
        assertThat(retries).isZero();
    }

    @Test
    void aRoundThatGivesWayIsPlannedAgainWithoutAnotherRun() throws Exception {
        killAfter(2);
        assertThatThrownBy(() -> new Run("older").commit(withFirstChecked(3, 0)))
                .isInstanceOf(Killed.class);
        cluster.beforeEachEntry(_ -> {});
        cluster.clock.sleep(Duration.ofSeconds(1));

        assertThat(new Run("id").commit(appends(4))).isInstanceOf(CommitOutcome.Ended.class);

        assertThat(entryOf("older").hasRound())
                .as("the older round is still open")
                .isFalse();
        assertThat(cluster.clock.nanos())
                .as("it has waited for the older one")
                .isGreaterThanOrEqualTo(Duration.ofSeconds(2).toNanos());
        assertThat(sizes(4)).containsOnly(1L);
    }

    @Test
    void aSendThatMeetsTheRowOfASilentHomeWaitsForThatHome() throws Exception {
        killAfter(2);
        assertThatThrownBy(() -> new Run("older").commit(withFirstChecked(3, 0)))
                .isInstanceOf(Killed.class);
        cluster.beforeEachEntry(_ -> {});
        var silent = (TransactionDecider) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {TransactionDecider.class}, (_, _, _) -> {
                    throw new StoreException.Unavailable("silent", null);
                });
        commits = () -> new Committer(cluster, new InlineEncoder(), silent);

        assertThat(new Run(ROUTED).commit(appends(1))).isInstanceOf(CommitOutcome.Stopped.class);

        assertThat(entryOf(ROUTED).getBlocked().getKeyHash())
                .isEqualTo(InvocationIds.homeOf("older").value());
    }

    @Test
    void neitherACheckNorALockThatCameAndWentIsListed() throws Exception {
        var absent = Optional.of(new KeyStamp(0, false, 1));

        new Run("id")
                .commit(List.of(
                        new Change(ObjectName.parse("box/db.lock/"), absent, new KeyEdit.Delete(), 0),
                        new Change(ObjectName.parse("box/read"), absent, new KeyEdit.None(), 0),
                        new Change(
                                ObjectName.parse("box/db"),
                                absent,
                                new KeyEdit.Put(InlineEncoder.piecesOf("x"), Metadata.NONE),
                                0)));

        assertThat(entryOf("id").getWritesList())
                .containsExactly(
                        AppliedWrite.newBuilder().setKey("box/db").setVersion(1).build());
    }

    @ParameterizedTest
    @CsvSource({"true, 1, false", "false, 1, false", "true, 4, false", "false, 4, false", "false, 4, true"})
    void oneFullShardFailsItWithNothingWritten(boolean isRouted, int keys, boolean isInLine) throws Exception {
        letTheLastKeyDecide(isInLine);
        String id = isRouted ? ROUTED : "id";
        var full = dev.driftwood.store.wire.Command.newBuilder()
                .setCramped(Cramped.newBuilder().setHolder("s0").setCramped(true));
        var _ = cluster.propose(KeyHash.of(KEYS.get(keys - 1)), full.build(), cluster.deadline());

        new Run(id).commit(appends(keys));

        assertThat(entryOf(id).getEnding().getFault().getCode()).isEqualTo("disk_full");
        assertThat(sizes(4)).containsOnly(0L);
    }

    @Test
    void namesThatDoNotFitInOneEntryFailItAndThoseThatJustDoAreCommitted() throws Exception {
        IntFunction<List<Change>> longNames = count -> IntStream.range(0, count)
                .mapToObj(i -> InlineEncoder.append("box/%01020d".formatted(i), "x"))
                .toList();

        new Run("over").commit(longNames.apply(CommitCoordinator.MAX_NAMES_BYTES / 1024 + 1));
        new Run("within").commit(longNames.apply(CommitCoordinator.MAX_NAMES_BYTES / 1024));

        assertThat(entryOf("over").getEnding().getFault().getCode()).isEqualTo("history_limit");
        assertThat(entryOf("within").getWritesList()).hasSize(768).allMatch(write -> write.getVersion() == 1);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 1", "false, 1", "true, 4"})
    void theLargestEndingIsCommittedBesideTheLargestInlineWriteButNotSentWithAClaim(boolean isRouted, int keys)
            throws Exception {
        String id = isRouted ? ROUTED : "id";
        // A byte that is not UTF-8 is decoded to this, which takes three.
        String wide = "\uFFFD";
        TracedHop hop = TracedHop.newBuilder()
                .setEffect("read")
                .setKey("box/" + wide.repeat(341))
                .setNode("n".repeat(63))
                .setPlacement("local")
                .build();
        ending = Ending.newBuilder()
                .setResult(wide.repeat(Functions.MAX_RESULT_BYTES))
                .setLog(wide.repeat(8 << 10))
                .addAllTrace(Collections.nCopies(128, hop))
                .build();

        CommitOutcome decision = new Run(id)
                .commit(KEYS.stream()
                        .limit(keys)
                        .map(key -> InlineEncoder.append(key, "x".repeat(ObjectMachine.MAX_INLINE_BYTES)))
                        .toList());

        assertThat(decision).isEqualTo(new CommitOutcome.Ended(Optional.of(entryOf(id))));
        assertThat(entryOf(id).getEnding()).isEqualTo(ending);
        assertThat(largestClaimBytes).isLessThan(2 * ObjectMachine.MAX_INLINE_BYTES);
    }

    /** One attempt, which has started before its send is accepted. */
    private final class Run implements CommittingAttempt {
        private final PendingSubmission send;
        private @Nullable InvocationNumber number;

        Run(String id) {
            this(new PendingSubmission(
                    cluster.homes,
                    Request.newBuilder()
                            .setId(id)
                            .setTimeMillis(cluster.clock.nanos() / 1_000_000)
                            .build(),
                    () -> Duration.ZERO));
        }

        private Run(PendingSubmission send) {
            this.send = send;
        }

        Run rival() {
            var rival = new Run(send);
            rival.number = number;
            return rival;
        }

        CommitOutcome commit(List<Change> changes) throws HomeUnreachable {
            var store = (ObjectCalls) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {ObjectCalls.class},
                    (_, method, _) -> method.getName().equals("commits") ? commits.get() : null);
            return new CommitCoordinator(
                            cluster.homes,
                            (_, first) -> {
                                largestClaimBytes = Math.max(largestClaimBytes, first.getSerializedSize());
                                return Optional.of(send.claim(first));
                            },
                            store,
                            LookUps.breakerOfOneHealthyShard(),
                            cluster.clock,
                            nonces::nextLong,
                            Runnable::run)
                    .commit(
                            this,
                            ending,
                            new ChangeSet(
                                    changes,
                                    Map::of,
                                    List.of(),
                                    0,
                                    inLine.filter(append -> changes.stream()
                                            .anyMatch(change -> change.name().equals(append.name())))));
        }

        @Override
        public Request request() {
            return send.request();
        }

        @Override
        public boolean isAccepted() {
            return number != null;
        }

        @Override
        public InvocationNumber number() {
            return Objects.requireNonNull(number);
        }

        @Override
        public void acceptedAs(InvocationNumber accepted) {
            number = accepted;
        }
    }

    private interface Event {
        void happen() throws HomeUnreachable;
    }

    private void once(int entriesBefore, Event event) {
        cluster.beforeEachEntry(done -> {
            try {
                if (done == entriesBefore) {
                    event.happen();
                }
            } catch (HomeUnreachable e) {
                throw new AssertionError(e);
            }
        });
    }

    private void letTheLastKeyDecide(boolean isInLine) {
        inLine = Optional.of(new ChangeSet.InLine(ObjectName.parse(KEYS.getLast()), OptionalLong.empty()))
                .filter(_ -> isInLine);
    }

    private void killAfter(int entries) {
        once(entries, () -> {
            throw new Killed();
        });
    }

    private void recoverFor(Duration time) {
        recoverFor(time, _ -> {});
    }

    /** Attempts are counted, and never run. */
    private void recoverFor(Duration time, Consumer<InvocationRecovery> beforeEachReview) {
        retries += cluster.recoverFor(time, beforeEachReview);
    }

    private void startAfresh() {
        shards = sixtyFourShards();
        cluster = new MemoryCluster(shards);
        retries = 0;
    }

    private static SimulatedShards sixtyFourShards() {
        var shards = new SimulatedShards();
        IntStream.range(0, 6).forEach(_ -> shards.all().forEach(shards::split));
        return shards;
    }

    private static List<Change> appends(int keys) {
        return KEYS.stream()
                .limit(keys)
                .map(key -> InlineEncoder.append(key, "x"))
                .toList();
    }

    private static List<Change> withFirstChecked(int keys, long version) {
        List<Change> changes = new ArrayList<>(appends(keys));
        Change first = changes.getFirst();
        var expected = new KeyStamp(version, version > 0, version + 1);
        changes.set(0, new Change(first.name(), Optional.of(expected), first.edit(), 0));
        return changes;
    }

    private List<Long> sizes(int keys) {
        return KEYS.stream().limit(keys).map(key -> cluster.read(key).getSize()).toList();
    }

    private Entry entryOf(String id) throws HomeUnreachable {
        return cluster.homes.find(id).orElseThrow();
    }
}
