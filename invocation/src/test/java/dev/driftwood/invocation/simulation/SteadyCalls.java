package dev.driftwood.invocation.simulation;

import dev.driftwood.invocation.simulation.ScriptedFunction.WriteKind;
import dev.driftwood.invocation.wire.Entry;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Every call is admitted. A test says which calls are sent when. */
final class SteadyCalls extends FaultlessSimulation {

    private static final Duration LONGEST = Duration.ofMinutes(2);

    private int calls;
    private Duration lastSend = Duration.ZERO;

    SteadyCalls(long seed, List<String> keys) {
        super(seed, Workload.STARTED_EARLY, 3);
        Arrays.setAll(nodes, _ -> new SimulatedNode(this));
        keys.forEach(tables::create);
    }

    /** Returns the call's id. */
    String send(Duration at, List<String> keys, List<WriteKind> kinds) {
        String id = calls++
                + ScriptedFunction.WRITES
                + kinds.stream().map(Enum::name).collect(Collectors.joining("-"));
        lastSend = at.compareTo(lastSend) > 0 ? at : lastSend;
        time.after(at, () -> anyNode().send(request(id, keys), () -> {}));
        return id;
    }

    @Override
    List<Entry> run() {
        tick();
        time.run(LONGEST.multipliedBy(2));
        return checkPromises(_ -> 0);
    }

    private void tick() {
        tickNodesAndHomes();
        boolean isOver = time.nanos() > lastSend.plusSeconds(5).toNanos()
                && record.unfinishedCount() == 0
                && tables.stagedKeys().isEmpty()
                && Arrays.stream(nodes).noneMatch(SimulatedNode::hasAttempts);
        if (!isOver && time.nanos() < LONGEST.toNanos()) {
            time.after(TICK, this::tick);
        }
    }
}
