package dev.driftwood.lab.bench;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.load.Balancing;
import dev.driftwood.lab.load.Call;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** What is sent, and to which nodes. */
public record Traffic(List<NodeClient> nodes, Balancing balancing, Function<RandomGenerator, Call> mix) {
    public Traffic(List<NodeClient> nodes, Function<RandomGenerator, Call> mix) {
        this(nodes, Balancing.IN_TURN, mix);
    }

    public Traffic balanced(Balancing other) {
        return new Traffic(nodes, other, mix);
    }

    public Traffic to(List<NodeClient> others) {
        return new Traffic(others, balancing, mix);
    }
}
