package dev.driftwood.invocation;

import dev.driftwood.base.load.AdmissionFlow.Kind;
import dev.driftwood.base.load.QueueingModel;
import dev.driftwood.base.load.QueueingModel.Source;
import dev.driftwood.invocation.InvocationReply.Reason;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.net.identity.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Puts a real {@link CallForwarder} before each gateway of a {@link QueueingModel}. All calls are of one function. */
final class ForwardingModel implements QueueingModel.Entrance {
    private final QueueingModel cluster;
    private final List<Gateway> gateways;

    /** A request's id is its source's place here. */
    private final List<Source> sources = new ArrayList<>();

    ForwardingModel(QueueingModel cluster, int nodes, SplittableRandom random) {
        this.cluster = cluster;
        gateways = IntStream.range(0, nodes)
                .mapToObj(number -> new Gateway(number, nodes, random))
                .toList();
    }

    @Override
    public boolean send(Source source, int gateway) {
        if (!sources.contains(source)) {
            sources.add(source);
        }
        var request = new InvocationRequest(
                String.valueOf(sources.indexOf(source)),
                "function",
                source.flow().kind() == Kind.HOT_OBJECT ? source.flow().name() : "",
                Grants.ALL,
                Optional.empty(),
                "",
                "",
                new InvocationRequest.Handling(false, false, "", true));
        return gateways.get(gateway).forwarder.invoke(request, Duration.ZERO) instanceof InvocationReply.Accepted;
    }

    private final class Gateway implements CallForwarder.Local, CallForwarder.Peers {
        private final int number;
        private final List<NodeId> neighbours;
        private final CallForwarder forwarder;

        Gateway(int number, int nodes, SplittableRandom random) {
            this.number = number;
            neighbours = IntStream.iterate(1, distance -> distance < nodes, distance -> 2 * distance)
                    .map(distance -> (number + distance) % nodes)
                    .mapToObj(peer -> new NodeId("s" + peer, peer))
                    .toList();
            forwarder = new CallForwarder(
                    this,
                    this,
                    object -> Optional.of(object).filter(name -> !name.isEmpty()),
                    cluster.clock(),
                    random::nextInt);
        }

        @Override
        public InvocationReply invoke(InvocationRequest request, Duration wait) {
            return cluster.admit(sources.get(Integer.parseInt(request.id())), number)
                    ? new InvocationReply.Accepted(Entry.getDefaultInstance())
                    : new InvocationReply.Refused(Reason.OVERLOADED, Invocations.FULL);
        }

        @Override
        public Predicate<String> screenFor(String function, Grants callersGrants, boolean isBackground) {
            throw new AssertionError("no call is screened in this model");
        }

        @Override
        public boolean hasStoodStill() {
            return false;
        }

        @Override
        public boolean areQuicker() {
            return false;
        }

        @Override
        public List<NodeId> well() {
            return neighbours;
        }

        @Override
        public InvocationReply send(NodeId peer, InvocationRequest request, Duration wait) {
            return gateways.get((int) peer.disk()).forwarder.take(request, wait, () -> true);
        }
    }
}
