package dev.driftwood.gateway.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NodeSurveyTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void allOfSixHundredNodesAreHeardWhileTheFirstIsStillSilent() {
        List<NodeId> nodes =
                IntStream.range(0, 600).mapToObj(n -> new NodeId("s" + n, 1)).toList();
        var heard = new Semaphore(0);

        List<String> silent = NodeSurvey.ask(
                nodes,
                (node, _) -> {
                    if (node.equals(nodes.getFirst())) {
                        heard.acquireUninterruptibly(nodes.size() - 1);
                        throw new CallFailed.NoReply("it is paused");
                    }
                    return node.name();
                },
                (_, _) -> heard.release());

        assertThat(silent).containsExactly("s0");
    }

    @Test
    void watchersShareOneSurveyUntilItIsOld() {
        var surveys = new AtomicInteger();
        var nanos = new AtomicLong();
        var shared = new BrieflyCachedAnswer<>(surveys::incrementAndGet, () -> Duration.ofNanos(10), nanos::get);

        assertThat(shared.get()).isOne();
        nanos.set(9);
        assertThat(shared.get()).isOne();
        nanos.set(10);
        assertThat(shared.get()).isEqualTo(2);
    }
}
