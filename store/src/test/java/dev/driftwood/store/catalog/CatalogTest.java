package dev.driftwood.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Int64Value;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogTest {
    private static final CatalogSection<Int64Value> NUMBERS = new CatalogSection<>("numbers", Int64Value.parser());
    private static final CatalogSection<BytesValue> BLOBS = new CatalogSection<>("blobs", BytesValue.parser());
    private static final List<GroupRecipient> MIRRORS = List.copyOf(CatalogQuorums.MIRRORS);

    private final Map<GroupRecipient, MemoryTable> tables = new HashMap<>();
    private final AtomicLong nanos = new AtomicLong();
    private final AtomicInteger queries = new AtomicInteger();
    private volatile long logIndex;

    /** A node, whose calls reach only the groups that the test allows. Sleeping moves every node's clock. */
    private final class Node implements GroupCalls, MonotonicClock {
        final Catalog catalog = new Catalog(this, this, InstantSource.system());
        final AtomicBoolean losesNextReply = new AtomicBoolean();
        volatile Duration queryTime = Duration.ZERO;
        volatile Set<GroupRecipient> reachable = Set.copyOf(CatalogQuorums.ALL);

        Node reaching(Collection<GroupRecipient> groups) {
            reachable = Set.copyOf(groups);
            return this;
        }

        long put(String name, long value) {
            return catalog.change(patiently(), transaction -> transaction.put(NUMBERS, name, Int64Value.of(value)));
        }

        Optional<Long> get(String name, Deadline deadline) {
            return catalog.get(NUMBERS, name, deadline)
                    .map(entry -> entry.value().getValue());
        }

        @Override
        public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline)
                throws NotApplied, OutcomeUnknown {
            synchronized (tables) {
                ByteString result = new CatalogMachine().apply(command, tableOf(to), context());
                if (losesNextReply.getAndSet(false)) {
                    throw new OutcomeUnknown("the reply was lost");
                }
                return result;
            }
        }

        @Override
        public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline)
                throws NotApplied {
            if (to.equals(CatalogQuorums.PRIMARY) && queryTime.isPositive()) {
                var _ = Deadline.after(queryTime).pause(queryTime);
            }
            synchronized (tables) {
                queries.incrementAndGet();
                return new CatalogMachine().query(query, tableOf(to), context());
            }
        }

        @Override
        public long nanos() {
            return nanos.get();
        }

        @Override
        public void sleep(Duration time) {
            nanos.addAndGet(time.toNanos());
        }

        private MemoryTable tableOf(GroupRecipient group) throws NotApplied {
            if (!reachable.contains(group)) {
                throw new NotApplied("it has no majority");
            }
            return tables.computeIfAbsent(group, _ -> new MemoryTable());
        }

        private ApplyContext context() {
            return new ApplyContext(GroupId.MAP, logIndex, CommittedMembers.UNKNOWN, HashRange.ALL);
        }
    }

    @Test
    void guardedWorkChangesNothingOnceItsConditionHasEndedEvenDuringItsTransaction() {
        var late = new Node();
        var rival = new Node();
        var isFirstTry = new AtomicBoolean(true);

        assertThatThrownBy(() -> CatalogGuard.whileHolds(
                        transaction -> transaction.get(NUMBERS, "ended").isEmpty(), () -> {
                            late.put("before", 1);
                            return late.catalog.change(patiently(), transaction -> {
                                if (isFirstTry.getAndSet(false)) {
                                    rival.put("ended", 1);
                                }
                                return transaction.put(NUMBERS, "after", Int64Value.of(1));
                            });
                        }))
                .isInstanceOf(CatalogGuard.NoLongerHolds.class);

        assertThat(rival.get("before", patiently())).isPresent();
        assertThat(rival.get("after", patiently())).isEmpty();
    }

    @Test
    void whileItsLeaseLastsANodeAnswersFromMemoryButFindsANewNameAtOnce() {
        Node writer = new Node();
        Node reader = new Node();
        writer.put("old", 1);
        assertThat(reader.get("old", patiently())).hasValue(1L);

        reader.reaching(List.of());
        assertThat(reader.get("old", briefly())).hasValue(1L);

        writer.put("new", 2);
        assertThat(reader.reaching(CatalogQuorums.ALL).get("new", patiently())).hasValue(2L);
    }

    @Test
    void aLeaseThatIsPassedOnEndsWithItsSourceHoweverLongTheReplyTakes() {
        Node parent = new Node();
        Node child = new Node();
        parent.put("key", 1);
        assertThat(child.get("key", patiently())).hasValue(1L);
        child.sleep(ReadLease.LENGTH);
        child.reaching(List.of()).catalog.lease().extendFrom((digest, wanted, _) -> {
            Duration left = parent.catalog.lease().confirm(digest, wanted, patiently());
            parent.sleep(Duration.ofMillis(500));
            return left;
        });

        var _ = child.catalog.recent(patiently());
        assertThat(child.catalog.leased()).isPresent();

        child.sleep(ReadLease.LENGTH.minusMillis(500));
        assertThat(child.catalog.leased()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSlowPrimaryIsWaitedForOnlyWhileItsHeartbeatsShowThatItIsWell(boolean isWell) {
        Node reader = new Node();
        reader.queryTime = Duration.ofMillis(isWell ? 500 : 1400);
        reader.catalog.lease().extendFrom(new LeaseSource() {
            @Override
            public Duration confirm(long digest, Duration wanted, Deadline deadline) {
                return Duration.ZERO;
            }

            @Override
            public boolean isPrimaryWell() {
                return isWell;
            }
        });

        assertThat(reader.get("absent", patiently())).isEmpty();

        assertThat(queries.get() == 1).as("only the primary was asked").isEqualTo(isWell);
    }

    @Test
    void noLeaseIsPassedOnToANodeWithAnOlderCopy() {
        Node parent = new Node();
        Node child = new Node();
        child.catalog.lease().extendFrom(parent.catalog.lease());
        parent.put("key", 1);
        assertThat(child.get("key", patiently())).hasValue(1L);

        parent.catalog.remove(NUMBERS, "key", patiently());

        assertThat(child.catalog.recent(patiently()).get(NUMBERS, "key")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 2000})
    void thePrimaryRenewsUnderAHundredLeasesASecondHoweverManyNodesAreBusy(int count) {
        Map<NodeId, Node> nodes = new HashMap<>();
        IntStream.range(0, count).forEach(i -> nodes.put(new NodeId("s" + i, i), new Node()));
        List<Member> members = nodes.keySet().stream()
                .map(id -> new Member(id, Role.STORAGE, "rack", new Address("machine", 1)))
                .toList();
        var map = new ClusterMap(1, 1, members, ClusterMap.NONE.shards(), List.of());
        nodes.forEach((id, node) -> LeaseTree.parentOf(id, map)
                .map(nodes::get)
                .ifPresent(parent -> node.catalog
                        .lease()
                        .extendFrom(
                                (digest, wanted, _) -> parent.catalog.lease().confirm(digest, wanted, patiently()))));

        for (int second = 0; second < 3; second++) {
            for (Node node : nodes.values()) {
                var _ = node.catalog.recent(patiently());
                node.sleep(Duration.ofSeconds(1).dividedBy(count));
            }
        }

        assertThat(queries).hasValueLessThan(3 * 100);
    }

    @Test
    void aChangeThatLosesToOthersUntilItIsTooLateToPublishIsRefusedAndNotLeftInDoubt() {
        Node rival = new Node();
        Node withSlowMirrors = new Node().reaching(List.of(CatalogQuorums.PRIMARY));
        Deadline deadline = Deadline.after(Duration.ofSeconds(2));
        var hasLost = new AtomicBoolean();

        assertThatThrownBy(() -> withSlowMirrors.catalog.change(deadline, transaction -> {
                    if (!hasLost.getAndSet(true)) {
                        rival.put("contested", 1);
                        deadline.await(() -> deadline.remaining().toMillis() < 500);
                    }
                    return transaction.put(NUMBERS, "contested", Int64Value.of(2));
                }))
                .isInstanceOf(StoreException.Unavailable.class);

        assertThat(new Node().get("contested", patiently())).hasValue(1L);
    }

    /** Each try that loses costs the primary a commit, behind which the winners wait until they are in doubt. */
    @Test
    void theChangesOfOneNodeThatHaveLostAreTriedAgainOneAtATime() throws InterruptedException {
        int changes = 16;
        Node node = new Node();
        var tries = new AtomicInteger();
        var retrying = new AtomicInteger();
        var mostAtOnce = new AtomicInteger();
        Function<CatalogTransaction, Long> body = transaction -> {
            int number = tries.incrementAndGet();
            patiently().await(() -> tries.get() >= changes);
            if (number > changes) {
                mostAtOnce.accumulateAndGet(retrying.incrementAndGet(), Math::max);
                briefly().await(() -> mostAtOnce.get() > 1);
                retrying.decrementAndGet();
            }
            return increment(transaction);
        };
        List<Thread> threads = IntStream.range(0, changes)
                .mapToObj(_ -> Thread.startVirtualThread(() -> node.catalog.change(patiently(), body)))
                .toList();
        for (Thread thread : threads) {
            thread.join();
        }

        assertThat(new Node().get("count", patiently())).hasValue((long) changes);
        assertThat(mostAtOnce).hasValue(1);
    }

    @Test
    void aNodeThatIsCutOffStopsUsingAnEntryBeforeItsRemovalReturns() {
        Node writer = new Node();
        Node cutOff = new Node();
        writer.put("key", 1);
        assertThat(cutOff.get("key", patiently())).isPresent();
        cutOff.reaching(List.of());

        assertThat(writer.catalog.remove(NUMBERS, "key", patiently())).isTrue();

        assertThatThrownBy(() -> cutOff.get("key", briefly())).isInstanceOf(StoreException.Unavailable.class);
        assertThat(cutOff.catalog.getOrLastKnown(NUMBERS, "key", briefly())).isPresent();
    }

    @Test
    @ExpectedToFail(
            issue = "Keys and new calls are refused when most of the cluster is gone",
            with = "the catalog cannot be read")
    void aKeyGoesOnWorkingAtANodeThatReachesOnlyAFewShards() {
        new Node().put("key", 1);
        awaitMirrors(1);
        Node node = new Node();
        assertThat(node.get("key", patiently())).isPresent();

        node.reaching(MIRRORS.subList(0, MIRRORS.size() / 4)).sleep(Duration.ofMinutes(1));

        assertThat(node.get("key", briefly())).isPresent();
    }

    @Test
    void withoutThePrimaryANewNodeLearnsAChangeFromTheOneMirrorThatItsQuorumSharesWithTheWriters() {
        new Node().put("key", 1);
        awaitMirrors(1);
        int missed = MIRRORS.size() - CatalogQuorums.MIRRORS_TO_WRITE;
        new Node()
                .reaching(withPrimary(MIRRORS.subList(missed, MIRRORS.size())))
                .put("key", 2);

        assertThat(new Node().reaching(MIRRORS.subList(0, missed + 1)).get("key", patiently()))
                .hasValue(2L);
        assertThatThrownBy(() -> new Node().reaching(MIRRORS.subList(0, missed)).get("key", briefly()))
                .isInstanceOf(StoreException.Unavailable.class);
    }

    @Test
    void aChangeSaysWhetherItMayHaveTakenEffect() {
        assertThatThrownBy(() -> new Node().reaching(MIRRORS).put("key", 1))
                .isInstanceOf(StoreException.Unavailable.class);
        assertThat(new Node().get("key", patiently())).isEmpty();

        Node tooFew = new Node().reaching(withPrimary(MIRRORS.subList(0, CatalogQuorums.MIRRORS_TO_WRITE - 1)));
        assertThatThrownBy(() -> tooFew.put("key", 1)).isInstanceOf(StoreException.OutcomeUnknown.class);
    }

    @Test
    void aRemovalThatWasCutShortIsPublishedByItsRepeat() {
        new Node().put("key", 1);
        awaitMirrors(1);
        assertThatThrownBy(() ->
                        new Node().reaching(withPrimary(List.of())).catalog.remove(NUMBERS, "key", patiently()))
                .isInstanceOf(StoreException.OutcomeUnknown.class);

        assertThat(new Node().catalog.remove(NUMBERS, "key", patiently())).isFalse();

        assertThat(new Node().reaching(MIRRORS).get("key", patiently())).isEmpty();
    }

    @Test
    void aRemovalWhoseReplyIsLostStillReportsThatTheEntryExisted() {
        new Node().put("key", 1);
        Node remover = new Node();
        remover.losesNextReply.set(true);

        assertThat(remover.catalog.remove(NUMBERS, "key", patiently())).isTrue();
    }

    @Test
    void concurrentTransactionsLoseNoUpdate() throws InterruptedException {
        List<Thread> threads = IntStream.range(0, 8)
                .mapToObj(_ -> new Node())
                .map(node -> Thread.startVirtualThread(() ->
                        IntStream.range(0, 10).forEach(_ -> node.catalog.change(patiently(), CatalogTest::increment))))
                .toList();
        for (Thread thread : threads) {
            thread.join();
        }
        assertThat(new Node().get("count", patiently())).hasValue(80L);
    }

    @Test
    void aFullCatalogRefusesMoreButCanBeCopiedAndEmptied() {
        Node writer = new Node();
        var blob = BytesValue.of(ByteString.copyFrom(new byte[30 << 10]));
        var stored = new AtomicInteger();
        assertThatThrownBy(() -> {
                    while (stored.get() < 1000) {
                        writer.catalog.change(patiently(), transaction -> transaction.put(BLOBS, "b" + stored, blob));
                        stored.incrementAndGet();
                    }
                })
                .hasMessageContaining("the catalog is full");

        assertThat(stored.get() * blob.getSerializedSize()).isGreaterThan(2 * CatalogPartition.BATCH_BYTES);
        assertThat(new Node().reaching(MIRRORS).catalog.latest(patiently()).list(BLOBS))
                .hasSize(stored.get());
        assertThat(writer.catalog.remove(BLOBS, "b0", patiently())).isTrue();
    }

    @Test
    void aPrimaryThatWasRevivedGetsBackWhatANodeRemembersAndUsesNoRevisionTwice() {
        Node survivor = new Node();
        long before = survivor.put("key", 1);
        synchronized (tables) {
            tables.remove(CatalogQuorums.PRIMARY);
        }
        logIndex = new RecoveryEpoch(1).firstIndex();

        survivor.put("other", 2);
        Node newcomer = new Node().reaching(withPrimary(List.of()));

        assertThat(newcomer.get("key", patiently())).hasValue(1L);
        assertThat(survivor.put("key", 3)).isGreaterThanOrEqualTo(logIndex).isGreaterThan(before);
    }

    @Test
    void aRemovalThatARevivedPrimaryLacksStaysInForceThoughEveryNodeHasRestarted() {
        new Node().put("revoked", 1);
        MemoryTable survivor = primarysTable();
        new Node().catalog.remove(NUMBERS, "revoked", patiently());
        revivePrimaryFrom(survivor);

        assertThatThrownBy(() -> new Node().reaching(withPrimary(List.of())).get("revoked", briefly()))
                .isInstanceOf(StoreException.Unavailable.class);
        assertThat(new Node().get("revoked", patiently())).isEmpty();
        assertThat(new Node().reaching(withPrimary(List.of())).get("revoked", patiently()))
                .isEmpty();
    }

    @Test
    void aChangeAtARevivedPrimaryBuildsOnWhatOnlyTheMirrorsHave() {
        new Node().put("count", 1);
        MemoryTable survivor = primarysTable();
        new Node().put("count", 2);
        revivePrimaryFrom(survivor);

        new Node().catalog.change(patiently(), CatalogTest::increment);

        assertThat(new Node().get("count", patiently())).hasValue(3L);
    }

    @Test
    void anEntryThatEveryGroupHasLostIsRemovedFromANodeThatRemembersIt() {
        Node remembers = new Node().reaching(withPrimary(List.of()));
        assertThatThrownBy(() -> remembers.put("revoked", 1)).isInstanceOf(StoreException.OutcomeUnknown.class);
        remembers.reaching(CatalogQuorums.ALL);
        revivePrimaryFrom(new MemoryTable());

        new Node().catalog.remove(NUMBERS, "revoked", patiently());

        assertThat(remembers.get("revoked", patiently())).isEmpty();
    }

    /** The node's revision is then the same as the cluster's, or higher. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void aNodeThatOutlivesARestoreOfEveryGroupHearsOfLaterRemovals(int undoneChanges) {
        Node survivor = new Node();
        survivor.put("revoked", 0);
        Runnable restore = backUp();
        IntStream.rangeClosed(1, undoneChanges).forEach(value -> survivor.put("revoked", value));
        restore.run();

        new Node().catalog.remove(NUMBERS, "revoked", patiently());

        assertThat(survivor.get("revoked", patiently())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void aNodeThatOutlivesARestoreOfEveryGroupHearsOfLaterRemovalsFromMirrorsAlone(int undoneChanges) {
        Node survivor = new Node();
        survivor.put("revoked", 0);
        Runnable restore = backUp();
        for (int value = 1; value <= undoneChanges; value++) {
            survivor.put("revoked", value);
            // Otherwise a thread that is still on its way to a mirror could outlast the restore, which no request does.
            awaitMirrors(1 + value);
        }
        restore.run();
        // A restore takes time.
        patiently().pause(Duration.ofMillis(20));

        new Node().catalog.remove(NUMBERS, "revoked", patiently());

        assertThat(survivor.reaching(MIRRORS).get("revoked", patiently())).isEmpty();
    }

    @Test
    void aNodeThatOutlivesARestoreOfEveryGroupDoesNotBringBackWhatWasRemovedSince() {
        Node survivor = new Node();
        survivor.put("revoked", 0);
        Runnable restore = backUp();
        IntStream.rangeClosed(1, 5).forEach(value -> survivor.put("revoked", value));
        restore.run();
        new Node().catalog.remove(NUMBERS, "revoked", patiently());

        survivor.put("other", 1);

        assertThat(new Node().get("revoked", patiently())).isEmpty();
    }

    private Runnable backUp() {
        var backup = new HashMap<GroupRecipient, MemoryTable>();
        synchronized (tables) {
            tables.forEach((group, table) -> backup.put(group, table.copy()));
        }
        return () -> {
            synchronized (tables) {
                tables.clear();
                tables.putAll(backup);
            }
        };
    }

    private MemoryTable primarysTable() {
        synchronized (tables) {
            return tables.getOrDefault(CatalogQuorums.PRIMARY, new MemoryTable())
                    .copy();
        }
    }

    private void revivePrimaryFrom(MemoryTable survivor) {
        synchronized (tables) {
            tables.put(CatalogQuorums.PRIMARY, survivor);
        }
        logIndex = new RecoveryEpoch(1).firstIndex();
    }

    @Test
    void whateverEachNodeCanReachNoneReadsAValueOlderThanAChangeThatHasReturned() {
        var random = new Random(17);
        var nodes = new ArrayList<>(List.of(new Node(), new Node(), new Node()));
        long confirmed = 0;
        int answers = 0;
        for (long step = 1; step <= 3000; step++) {
            int chosen = random.nextInt(nodes.size());
            Node node = nodes.get(chosen);
            try {
                switch (random.nextInt(8)) {
                    case 0 -> nodes.set(chosen, new Node());
                    case 1 -> node.sleep(Duration.ofMillis(random.nextInt(1500)));
                    case 2, 3 -> {
                        node.reaching(withPrimary(someMirrors(random, 12, 20))).put("key", step);
                        node.catalog.awaitOldLeases();
                        confirmed = step;
                    }
                    default -> {
                        node.reaching(someMirrors(random, 5, 10));
                        long value = node.get("key", Deadline.after(Duration.ofMillis(5)))
                                .orElse(0L);
                        assertThat(value).as("at step %d", step).isGreaterThanOrEqualTo(confirmed);
                        answers++;
                    }
                }
            } catch (StoreException _) {
                // Too little was reachable.
            }
        }
        assertThat(confirmed).isPositive();
        assertThat(answers).isPositive();
    }

    private static long increment(CatalogTransaction transaction) {
        long count = transaction
                .get(NUMBERS, "count")
                .map(entry -> entry.value().getValue())
                .orElse(0L);
        return transaction.put(NUMBERS, "count", Int64Value.of(count + 1));
    }

    /** A change returns once enough mirrors have it, so this waits for the rest. */
    private void awaitMirrors(long revision) {
        var replication = new CatalogReplication(new Node());
        patiently()
                .await(() -> CatalogReplication.poll(MIRRORS, mirror -> replication.revisionsAt(mirror, patiently()))
                        .await(_ -> false, patiently())
                        .values()
                        .stream()
                        .allMatch(state -> state.getRevisionsList().contains(revision)));
    }

    private static List<GroupRecipient> someMirrors(Random random, int atLeast, int atMost) {
        var shuffled = new ArrayList<>(MIRRORS);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, random.nextInt(atLeast, atMost + 1));
    }

    private static List<GroupRecipient> withPrimary(List<GroupRecipient> mirrors) {
        var groups = new ArrayList<>(mirrors);
        groups.add(CatalogQuorums.PRIMARY);
        return groups;
    }

    private static Deadline patiently() {
        return Deadline.after(Duration.ofSeconds(30));
    }

    private static Deadline briefly() {
        return Deadline.after(Duration.ofMillis(100));
    }
}
