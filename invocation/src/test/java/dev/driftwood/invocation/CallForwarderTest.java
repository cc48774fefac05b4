package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.VirtualClock;
import dev.driftwood.invocation.InvocationReply.Accepted;
import dev.driftwood.invocation.InvocationReply.Reason;
import dev.driftwood.invocation.InvocationReply.Refused;
import dev.driftwood.invocation.InvocationReply.Unknown;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallForwarderTest {
    private static final String VIRAL = "photos/viral";
    private static final String ORDINARY = "photos/ordinary";

    private final VirtualClock clock = new VirtualClock(0);
    private final List<Node> nodes = IntStream.range(0, 5).mapToObj(Node::new).toList();
    private final Node cold = nodes.getFirst();
    private final List<Node> others = nodes.subList(1, nodes.size());
    private final List<InvocationRequest> passedOn = new ArrayList<>();
    private int repliesToLose;
    private Duration silence = Duration.ZERO;

    @Test
    void onePeerThatRefusesCostsAColdGatewayNoCall() {
        cold.refuses = _ -> true;
        others.getFirst().refuses = _ -> true;

        for (int call = 0; call < 2000; call++) {
            assertThat(cold.serve(ORDINARY)).isInstanceOf(Accepted.class);
            clock.sleep(Duration.ofMillis(10));
        }
        assertThat(others.subList(1, 4)).allMatch(peer -> peer.accepted > 0);
    }

    @Test
    void aViralObjectThatAllRefuseCostsAColdGatewayNoOtherCall() {
        nodes.forEach(node -> node.refuses = VIRAL::equals);
        cold.refuses = _ -> true;

        for (int call = 0; call < 2000; call++) {
            nodes.forEach(node -> assertThat(node.serve(VIRAL)).isInstanceOf(Refused.class));
            assertThat(cold.serve(ORDINARY)).isInstanceOf(Accepted.class);
            clock.sleep(Duration.ofMillis(1));
        }
    }

    @Test
    void inAFloodNearlyEveryRefusalComesFromTheScreenAndCostsNoMessage() {
        for (int call = 0; call < 10_000; call++) {
            boolean isFull = call % 2 == 0;
            nodes.forEach(node -> node.refuses = _ -> isFull);
            nodes.forEach(node -> node.serve(ORDINARY));
            clock.sleep(Duration.ofMillis(1));
        }

        int probes = (int) Duration.ofSeconds(10).dividedBy(FullGateways.PROBE_INTERVAL);
        assertThat(passedOn).hasSizeLessThanOrEqualTo(nodes.size() * (probes + others.size()));
        assertThat(nodes).allSatisfy(node -> assertThat(node.screenedOut).isGreaterThan(5000 - 2 * probes));
    }

    @Test
    void aGatewayThatIsRefusingItsOwnClientsKeepsAFreePlaceForThem() {
        nodes.forEach(node -> node.refuses = _ -> true);
        nodes.forEach(node -> node.serve(ORDINARY));
        Node peer = others.getFirst();
        peer.refuses = _ -> false;

        assertThat(peer.forwarder.take(callOn(ORDINARY), Duration.ZERO, () -> true))
                .isInstanceOf(Refused.class);
        clock.sleep(FullGateways.OWN_REFUSAL_LIFE);
        assertThat(peer.forwarder.take(callOn(ORDINARY), Duration.ZERO, () -> true))
                .isInstanceOf(Accepted.class);
    }

    @Test
    void callsArePassedOnAgainAsSoonAsAFloodHasEnded() {
        nodes.forEach(node -> node.refuses = _ -> true);
        for (int call = 0; call < 10; call++) {
            nodes.forEach(node -> node.serve(ORDINARY));
        }
        others.forEach(node -> node.refuses = _ -> false);
        clock.sleep(FullGateways.OWN_REFUSAL_LIFE);

        for (int call = 0; call < 100; call++) {
            assertThat(cold.serve(ORDINARY)).isInstanceOf(Accepted.class);
        }
    }

    @Test
    void twoSecondsAfterAFloodEveryPeerIsAskedAgain() {
        nodes.forEach(node -> node.refuses = _ -> true);
        for (int call = 0; call < 10; call++) {
            cold.serve(ORDINARY);
        }
        others.forEach(node -> node.refuses = _ -> false);
        clock.sleep(Duration.ofSeconds(2));

        for (int call = 0; call < 1000; call++) {
            cold.serve(ORDINARY);
        }
        assertThat(others).allMatch(peer -> peer.accepted > 0);
    }

    @Test
    void passingBackgroundWorkOnDoesNotKeepANodeReturning() {
        cold.refuses = _ -> true;
        clock.sleep(Duration.ofMinutes(1));
        var background = new InvocationRequest.Handling(true, false, "", true);

        assertThat(cold.forwarder.invoke(callOn(ORDINARY, background), Duration.ZERO))
                .isInstanceOf(Accepted.class);
        assertThat(cold.forwarder.hasNeededPeersWithin(Duration.ofSeconds(1))).isFalse();
        cold.serve(ORDINARY);
        assertThat(cold.forwarder.hasNeededPeersWithin(Duration.ofSeconds(1))).isTrue();
    }

    @Test
    void aCallThatASilentPeerMayHaveAcceptedGoesToAnotherAsAResend() {
        cold.refuses = _ -> true;
        repliesToLose = 1;

        assertThat(cold.serve(ORDINARY)).isInstanceOf(Accepted.class);
        assertThat(passedOn).extracting(InvocationRequest::mayBeAResend).containsExactly(false, true);
        assertThat(passedOn).extracting(InvocationRequest::id).containsOnly("id");
    }

    @Test
    void aCallThatASilentPeerMayHaveAcceptedIsNeverSaidToBeRefused() {
        for (Reason reason : Reason.values()) {
            nodes.forEach(node -> node.refuses = _ -> true);
            others.forEach(node -> node.reason = reason);
            repliesToLose = 1;
            clock.sleep(Duration.ofMinutes(1));

            assertThat(cold.serve(ORDINARY)).isInstanceOf(Unknown.class);
        }
    }

    @Test
    void aSlowGatewayRunsOnlyTheCallsThatItsPeersHaveNoRoomFor() {
        cold.isSlow = true;
        clock.sleep(Duration.ofMinutes(1));
        IntStream.range(0, 100).forEach(_ -> assertThat(cold.serve(ORDINARY)).isInstanceOf(Accepted.class));
        assertThat(cold.accepted).isZero();

        others.forEach(node -> node.refuses = _ -> true);
        IntStream.range(0, 100).forEach(_ -> assertThat(cold.serve(ORDINARY)).isInstanceOf(Accepted.class));
        assertThat(cold.accepted).isEqualTo(100);
    }

    @Test
    void andThoseThatSilentPeersMayHaveAcceptedAsResends() {
        cold.isSlow = true;
        repliesToLose = 2;
        assertThat(cold.serve(ORDINARY)).isInstanceOf(Accepted.class);
        assertThat(cold.resends).isOne();

        clock.sleep(Duration.ofMinutes(1));
        cold.refuses = _ -> true;
        repliesToLose = 2;
        assertThat(cold.serve(ORDINARY)).isInstanceOf(Unknown.class);
    }

    @Test
    void butNoneThatHasGrownOldAtAPeer() {
        cold.isSlow = true;
        repliesToLose = 1;
        silence = Duration.ofSeconds(40);

        assertThat(cold.serve(ORDINARY)).isInstanceOf(Unknown.class);
        assertThat(nodes).allMatch(node -> node.accepted == 0);
    }

    @Test
    void aSlowGatewayThatHasStoodStillJudgesItsSendsItself() {
        cold.isSlow = true;
        cold.hasStoodStill = true;
        cold.serve(ORDINARY);

        assertThat(passedOn).isEmpty();
    }

    @Test
    void aStaleCallIsNotTaken() {
        assertThat(cold.forwarder.take(callOn(ORDINARY), Duration.ZERO, () -> false))
                .isInstanceOf(Refused.class);
        assertThat(cold.accepted).isZero();
    }

    private static InvocationRequest callOn(String object) {
        return callOn(object, new InvocationRequest.Handling(false, false, "", true));
    }

    private static InvocationRequest callOn(String object, InvocationRequest.Handling handling) {
        return new InvocationRequest("id", "thumbnail", object, Grants.ALL, Optional.empty(), "", "", handling);
    }

    private final class Node implements CallForwarder.Local, CallForwarder.Peers {
        final NodeId id;
        final CallForwarder forwarder =
                new CallForwarder(this, this, object -> Optional.of(object).filter(VIRAL::equals), clock);
        Predicate<String> refuses = _ -> false;
        final Predicate<String> screen = forwarder.screenFor("thumbnail", Grants.ALL, false);
        Reason reason = Reason.OVERLOADED;
        boolean isSlow;
        boolean hasStoodStill;
        int accepted;
        int resends;
        int screenedOut;

        Node(int number) {
            id = new NodeId("s" + number, number);
        }

        InvocationReply serve(String object) {
            if (screen.test(object)) {
                screenedOut++;
                return new Refused(reason, "screened out");
            }
            return forwarder.invoke(callOn(object), Duration.ofSeconds(30));
        }

        @Override
        public InvocationReply invoke(InvocationRequest request, Duration wait) {
            if (refuses.test(request.arguments())) {
                return new Refused(reason, "refused");
            }
            accepted++;
            resends += request.mayBeAResend() ? 1 : 0;
            return new Accepted(Entry.getDefaultInstance());
        }

        @Override
        public Predicate<String> screenFor(String function, Grants callersGrants, boolean isBackground) {
            return object -> refuses.test(object);
        }

        @Override
        public boolean hasStoodStill() {
            return hasStoodStill;
        }

        @Override
        public boolean areQuicker() {
            return isSlow;
        }

        @Override
        public List<NodeId> well() {
            return nodes.stream()
                    .map(node -> node.id)
                    .filter(peer -> !peer.equals(id))
                    .toList();
        }

        @Override
        public InvocationReply send(NodeId peer, InvocationRequest request, Duration wait) throws CallFailed {
            passedOn.add(request);
            if (repliesToLose > 0) {
                repliesToLose--;
                clock.sleep(silence);
                throw new CallFailed.NoReply("it has fallen silent");
            }
            return nodes.get((int) peer.disk()).forwarder.take(request, wait, () -> true);
        }
    }
}
