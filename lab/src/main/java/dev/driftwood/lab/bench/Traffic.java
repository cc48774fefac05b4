package dev.driftwood.lab.bench;

import dev.driftwood.lab.client.DriftwoodClient;
import dev.driftwood.lab.load.Balancing;
import dev.driftwood.lab.load.Call;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** What is sent, and to which nodes. */
public record Traffic(List<DriftwoodClient> nodes, Balancing balancing, Function<RandomGenerator, Call> mix) {
    public Traffic(List<DriftwoodClient> nodes, Function<RandomGenerator, Call> mix) {
        this(nodes, Balancing.IN_TURN, mix);
    }

    public Traffic balanced(Balancing other) {
        return new Traffic(nodes, other, mix);
    }

    public Traffic to(List<DriftwoodClient> others) {
        return new Traffic(others, balancing, mix);
    }
}
