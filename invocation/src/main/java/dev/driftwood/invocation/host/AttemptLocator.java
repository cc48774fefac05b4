package dev.driftwood.invocation.host;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.wire.Progress;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.SendName;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds a send's attempts wherever they have gone, to ask how far they are or to stop them. Each node remembers where those that
 * left it went, so an attempt need tell nobody of its moves. Thread-safe.
 */
public final class AttemptLocator {
    private static final Rpc<SendName, Progress> PROGRESS =
            Rpc.of("attempt.progress", TrafficClass.CONTROL, SendName.parser(), Progress.parser());
    private static final Rpc<SendName, Empty> STOP =
            Rpc.of("attempt.stop", TrafficClass.CONTROL, SendName.parser(), Empty.parser());

    private static final int SENDS_REMEMBERED = 4096;

    /** An attempt that has moved more often is not stuck. */
    private static final int MOST_MOVES_FOLLOWED = 8;

    /** It allows for a fork's tasks. Those that went elsewhere learn from their parent that they should stop. */
    private static final int MOST_NODES_REMEMBERED = 16;

    private static final Duration TIME_TO_STOP = Duration.ofSeconds(1);

    /** @param progress is that of a missing attempt if the node did not answer */
    record Found(NodeId node, Progress progress) {}

    /** @param ofAttempt where the last that was not a task went */
    private record Departures(Optional<NodeId> ofAttempt, List<NodeId> ofAll) {
        Departures and(Departures later) {
            return new Departures(
                    later.ofAttempt.or(() -> ofAttempt),
                    Stream.concat(later.ofAll.stream(), ofAll.stream())
                            .distinct()
                            .limit(MOST_NODES_REMEMBERED)
                            .toList());
        }
    }

    private final Transport transport;
    private final Function<SendId, List<LocalAttempt>> visits;
    private final WorkerPool workers;
    private final MonotonicClock clock;
    private final Map<SendId, Departures> departures = Caffeine.newBuilder()
            .maximumSize(SENDS_REMEMBERED)
            .expireAfterWrite(InvocationDeadline.PROMISED_ANSWER)
            .executor(Runnable::run)
            .<SendId, Departures>build()
            .asMap();

    public AttemptLocator(Transport transport, AttemptHeartbeats attempts, WorkerPool workers, MonotonicClock clock) {
        this.clock = clock;
        this.transport = transport;
        this.workers = workers;
        visits = attempts::visitsOf;
        transport.serve(PROGRESS, (send, _) -> progressHere(SendId.of(send)));
        transport.serve(STOP, (send, _) -> {
            stop(SendId.of(send));
            return Empty.getDefaultInstance();
        });
    }

    /** Call it before the attempt's stay here ends. */
    void noteDeparture(Request request, boolean isTask, NodeId to) {
        departures.merge(
                SendId.of(request), new Departures(Optional.of(to).filter(_ -> !isTask), List.of(to)), Departures::and);
    }

    /** @param patience with each node on its way */
    Found find(SendId send, Duration patience) {
        var found = new Found(transport.self(), progressHere(send));
        for (int moves = 0; !found.progress().getMovedTo().isEmpty(); moves++) {
            NodeId next = NodeId.parse(found.progress().getMovedTo());
            if (moves == MOST_MOVES_FOLLOWED) {
                return new Found(
                        next,
                        Progress.newBuilder()
                                .setState(Progress.State.CANNOT_BE_OVERTAKEN)
                                .build());
            }
            try {
                found = new Found(next, transport.call(next, PROGRESS, send.toWire(), Deadline.after(clock, patience)));
            } catch (CallFailed _) {
                return new Found(next, Progress.getDefaultInstance());
            }
        }
        return found;
    }

    private Progress progressHere(SendId send) {
        Optional<Progress> here = visits.apply(send).stream()
                .filter(visit -> visit.attempt().task().isEmpty())
                .findAny()
                .map(visit -> visit.progress(workers));
        return here.orElseGet(() -> Progress.newBuilder()
                .setMovedTo(Optional.ofNullable(departures.get(send))
                        .flatMap(Departures::ofAttempt)
                        .map(NodeId::toString)
                        .orElse(""))
                .build());
    }

    /**
     * For a send whose invocation has ended. It never waits. A run whose work other invocations wait to share goes on. Each node forgets
     * the departures as it passes the word on, so that cannot go round.
     */
    void stop(SendId send) {
        visits.apply(send).stream()
                .filter(visit -> !visit.attempt().journey().isAwaited())
                .forEach(LocalAttempt::cancel);
        Departures left = departures.remove(send);
        if (left != null) {
            left.ofAll().forEach(node -> {
                // If the word is lost, the attempt stops when it next speaks to its gateway or its home.
                var _ = transport.callAsync(node, STOP, send.toWire(), Deadline.after(clock, TIME_TO_STOP));
            });
        }
    }
}
