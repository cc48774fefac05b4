package dev.driftwood.invocation.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.Heap;
import dev.driftwood.invocation.wire.Quote;
import dev.driftwood.net.identity.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A node far from the data, with two holders and one of their rack-mates to choose from. */
class CostBasedPlacementTest {
    private static final int KIB = 1 << 10;
    private static final int MIB = 1 << 20;
    private static final NodeId SELF = new NodeId("self", 0);
    private static final NodeId HOLDER = new NodeId("holder", 0);
    private static final NodeId OTHER_HOLDER = new NodeId("other-holder", 0);
    private static final NodeId RACK_MATE = new NodeId("rack-mate", 0);
    private static final Effect.Read PHOTO = new Effect.Read("photos/cat", 1, 0, 64 * KIB, 6 * MIB);

    private final Map<NodeId, Integer> waitMillis = new HashMap<>();
    private final Map<NodeId, Float> cpuShares = new HashMap<>();
    private final FunctionProfiles functionProfiles = new FunctionProfiles();
    private double opensPerSecond;
    private final Placement placement = new CostBasedPlacement(new FakeMarket());
    private float uplinkNanosPerByte = 32;
    private int diskBacklogMillis;
    private int inquiries;
    private boolean isHolder;

    @Test
    void aSmallContinuationGoesToTheLeastBusyHolder() {
        waitMillis.put(HOLDER, 30);
        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(new PlacementDecision.At(OTHER_HOLDER));
    }

    @Test
    void anIdleClusterShipsEvenOnFastLinks() {
        uplinkNanosPerByte = 1;
        assertThat(choose(256 * KIB, PHOTO))
                .isIn(new PlacementDecision.At(HOLDER), new PlacementDecision.At(OTHER_HOLDER));
    }

    @Test
    void aHeapLargerThanTheDataStaysHoweverBusyThisNodeIs() {
        waitMillis.put(SELF, 4000);
        assertThat(choose(200 * MIB, PHOTO)).isEqualTo(PlacementDecision.HERE);
    }

    @Test
    void whenHoldersAreBusyAndUplinksThinTheirRackMatePulls() {
        waitMillis.putAll(Map.of(HOLDER, 100, OTHER_HOLDER, 100));
        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(new PlacementDecision.At(RACK_MATE));
    }

    @Test
    void aFunctionGoesToAHolderWhoseDiskHasAQueueRatherThanPullThroughThatQueue() {
        waitMillis.putAll(Map.of(HOLDER, 100, OTHER_HOLDER, 110));
        diskBacklogMillis = 300;
        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(new PlacementDecision.At(HOLDER));
    }

    @Test
    void whenAllOthersAreBusyThisNodePullsOnlyIfItsLinkIsFast() {
        waitMillis.putAll(Map.of(HOLDER, 100, OTHER_HOLDER, 110, RACK_MATE, 100));
        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(new PlacementDecision.At(HOLDER));

        uplinkNanosPerByte = 1;
        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(PlacementDecision.HERE);
    }

    @Test
    void aBusyClusterPullsForWhatComputesMuchForEachByteAndNotForTheRest() {
        waitMillis.putAll(Map.of(SELF, 300, HOLDER, 300, OTHER_HOLDER, 300, RACK_MATE, 100));
        learn(Duration.ofMillis(30));
        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(new PlacementDecision.At(HOLDER));

        learn(Duration.ofMillis(900));
        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(new PlacementDecision.At(RACK_MATE));
    }

    @Test
    void aFunctionLeavesItsBytesOnlyForAQueueThatPaysForTheMove() {
        isHolder = true;
        learn(Duration.ofMillis(30));
        waitMillis.putAll(Map.of(SELF, 120, HOLDER, 90, OTHER_HOLDER, 100, RACK_MATE, 100));
        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(PlacementDecision.HERE);

        waitMillis.put(HOLDER, 30);
        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(new PlacementDecision.At(HOLDER));
    }

    @Test
    void theHoldersAreAskedWhenAnObjectIsOpenedAndNobodyWhenItIsRead() {
        waitMillis.putAll(Map.of(HOLDER, 100, OTHER_HOLDER, 100, RACK_MATE, 100));
        learn(Duration.ofMillis(30));
        assertThat(choose(64 * KIB, new Effect.Open(PHOTO.key()))).isEqualTo(PlacementDecision.HERE);
        assertThat(inquiries).isEqualTo(2);

        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(new PlacementDecision.At(HOLDER));
        assertThat(inquiries).isEqualTo(2);
    }

    @Test
    void nobodyIsAskedForAFunctionThatComputesLittleOrIsNotKnownToRead() {
        var _ = choose(64 * KIB, new Effect.Open(PHOTO.key()));
        learn(Duration.ofMillis(1));
        var _ = choose(64 * KIB, new Effect.Open(PHOTO.key()));

        assertThat(inquiries).isZero();
    }

    @Test
    void aHeavyCallWaitsForAQuickHolderAndALightOneTakesAnIdleHolderThatIsSlow() {
        waitMillis.putAll(Map.of(SELF, 500, OTHER_HOLDER, 60, RACK_MATE, 500));
        cpuShares.put(HOLDER, 0.4f);
        learn(Duration.ofMillis(200));
        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(new PlacementDecision.At(OTHER_HOLDER));

        learn(Duration.ofMillis(30));
        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(new PlacementDecision.At(HOLDER));
    }

    @Test
    void aHeavyCallLeavesItsBytesOnAnIdleNodeThatIsSlowAndIsPulledIfAllHoldersAre() {
        isHolder = true;
        learn(Duration.ofMillis(200));
        cpuShares.putAll(Map.of(SELF, 0.4f, HOLDER, 0.4f));
        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(new PlacementDecision.At(OTHER_HOLDER));

        cpuShares.put(OTHER_HOLDER, 0.4f);
        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(new PlacementDecision.At(RACK_MATE));
    }

    @Test
    void aNodeThatIsOnlyALittleSlowerKeepsItsCalls() {
        isHolder = true;
        learn(Duration.ofMillis(900));
        cpuShares.put(SELF, 0.85f);

        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(PlacementDecision.HERE);
    }

    @Test
    void aHedgeDoesNotFollowItsRival() {
        waitMillis.put(OTHER_HOLDER, 20);
        var heap = new Heap(64 * KIB, Duration.ZERO);
        AttemptTrace hedge = journeyAt(heap, new Effect.Open(PHOTO.key()));
        hedge.avoid(HOLDER);
        hedge.reached(heap.at(PHOTO));

        assertThat(placement.choose(PHOTO, heap, hedge)).isEqualTo(new PlacementDecision.At(OTHER_HOLDER));
    }

    @Test
    void norDoesItStayBesideARivalThatIsStuckAtItsGateway() {
        isHolder = true;
        var heap = new Heap(64 * KIB, Duration.ZERO);
        AttemptTrace hedge = journeyAt(heap, PHOTO);
        hedge.avoid(SELF);

        assertThat(placement.choose(PHOTO, heap, hedge)).isEqualTo(new PlacementDecision.At(HOLDER));
    }

    @Test
    void aFunctionThatIsKnownToReadLittleOfALargeObjectStays() {
        for (long size : List.of(60 * MIB, 10 * MIB, 30 * MIB)) {
            ExecutionLeg leg = ExecutionLeg.after(new Effect.Read("clips/any", 1, 0, 64 * KIB, size), 0, 0);
            functionProfiles.learn("code", leg, new LegForecast(128 * KIB, 1_000_000));
        }
        assertThat(choose(256 * KIB, PHOTO)).isEqualTo(PlacementDecision.HERE);
    }

    @Test
    void aHotObjectIsCopiedHereOnceItsHoldersAreBusy() {
        waitMillis.putAll(Map.of(HOLDER, 100, OTHER_HOLDER, 100, RACK_MATE, 100));
        assertThat(choose(64 * KIB, PHOTO)).isNotEqualTo(PlacementDecision.HERE);
        opensPerSecond = 12;
        assertThat(choose(64 * KIB, PHOTO)).isEqualTo(PlacementDecision.HERE);
    }

    @Test
    void nobodyIsAskedTwiceAndAFunctionResumesWhereItLands() {
        var heap = new Heap(64 * KIB, Duration.ZERO);
        AttemptTrace attemptTrace = journeyAt(heap, PHOTO);
        for (int asked = 0;
                placement.choose(PHOTO, heap, attemptTrace) instanceof PlacementDecision.At(var node);
                asked++) {
            assertThat(asked).isLessThan(3);
            attemptTrace.refusedBy(node);
        }

        AttemptTrace landed = AttemptTrace.arrive(
                new AttemptTrace.Stop("self", functionProfiles),
                journeyAt(heap, PHOTO).pack().build(),
                1);
        var next = new Effect.Read(PHOTO.key(), 1, 64 * KIB, 64 * KIB, 6 * MIB);
        assertThat(placement.choose(PHOTO, heap, landed)).isEqualTo(PlacementDecision.HERE);
        landed.resumed(PHOTO, heap, true);
        landed.reached(heap.at(next));
        assertThat(placement.choose(next, heap, landed)).isEqualTo(PlacementDecision.HERE);
    }

    private void learn(Duration cpu) {
        for (int run = 0; run < 50; run++) {
            functionProfiles.learn(
                    "code", ExecutionLeg.after(PHOTO, 0, 0), new LegForecast(PHOTO.objectBytes(), cpu.toNanos()));
        }
    }

    private PlacementDecision choose(long continuationBytes, Effect effect) {
        var heap = new Heap(continuationBytes, Duration.ZERO);
        return placement.choose(effect, heap, journeyAt(heap, effect));
    }

    private AttemptTrace journeyAt(Heap heap, Effect effect) {
        AttemptTrace attemptTrace = AttemptTrace.begin(new AttemptTrace.Stop("self", functionProfiles), "code");
        attemptTrace.reached(heap.at(effect));
        return attemptTrace;
    }

    private final class FakeMarket implements ClusterLoadView {
        @Override
        public Offer here(Effect.Read read) {
            return offer(new Candidate(SELF, isHolder, isHolder));
        }

        @Override
        public List<Candidate> holders(String key) {
            return List.of(new Candidate(HOLDER, true, true), new Candidate(OTHER_HOLDER, true, true));
        }

        @Override
        public List<Candidate> servers(String key, LegForecast leg) {
            return holders(key);
        }

        @Override
        public double opensPerSecondHere(String key) {
            return opensPerSecond;
        }

        @Override
        public boolean holdsHere(String key) {
            return false;
        }

        @Override
        public List<Candidate> latelyHeard(String key, LegForecast leg) {
            return List.of(new Candidate(RACK_MATE, false, true));
        }

        @Override
        public void ask(String key, List<Candidate> candidates) {
            inquiries += candidates.size();
        }

        @Override
        public void askABystander(String key) {}

        @Override
        public List<Offer> recall(List<Candidate> candidates) {
            return candidates.stream().map(this::offer).toList();
        }

        @Override
        public double usualCpuShare() {
            return 1;
        }

        @Override
        public double nanosPerByteTo(NodeId node) {
            return uplinkNanosPerByte;
        }

        @Override
        public long cacheBytes() {
            return 60 * MIB;
        }

        private Offer offer(Candidate from) {
            return new Offer(
                    from,
                    Quote.newBuilder()
                            .setHasBytes(from.isHolder())
                            .setCpuShare(cpuShares.getOrDefault(from.node(), 1f))
                            .setLongWaitMicros(1000L * waitMillis.getOrDefault(from.node(), 0))
                            .setDisk(Quote.Path.newBuilder()
                                    .setBacklogMicros(from.isHolder() ? 1000L * diskBacklogMillis : 0))
                            .setNear(Quote.Path.newBuilder().setNanosPerByte(1))
                            .setFar(Quote.Path.newBuilder().setNanosPerByte(uplinkNanosPerByte))
                            .build());
        }
    }
}
