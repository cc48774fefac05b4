package dev.driftwood.invocation.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.wire.CallCounts;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.EndedInvocation;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.FunctionStatistics;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.StatisticsReport;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class InvocationStatisticsTest {
    private Instant now = Instant.parse("2027-01-05T12:00:00Z");
    private long sends;
    private final MeterRegistry metrics = new SimpleMeterRegistry();
    private final InvocationStatistics node = new InvocationStatistics(() -> now, metrics);

    @Test
    void anEndingThatIsHeardOfTwiceCountsOnce() {
        Entry ended = succeeded("f", 10);

        node.countEnded(ended);
        node.countEnded(succeeded("f", 10));
        node.countEnded(ended);

        assertThat(node.report().getFunctionsOrThrow("f").getLastHour().getSucceeded())
                .isEqualTo(2);
        assertThat(node.report().getRecentList()).hasSize(2);
    }

    @Test
    void callsLeaveTheFiveMinutesAndThenTheHour() {
        for (int minute = 0; minute < 90; minute++) {
            now = now.plusSeconds(60);
            node.countEnded(succeeded("f", 10));
            node.countRefused("f");
        }
        FunctionStatistics counted = node.report().getFunctionsOrThrow("f");
        assertThat(counted.getMinutesCount()).isEqualTo(60);
        assertThat(counted.getLastHour().getRefused()).isEqualTo(60);
        assertThat(counted.getLastFiveMinutes().getSucceeded()).isEqualTo(5);

        now = now.plus(Duration.ofHours(1));
        assertThat(node.report().getFunctionsMap()).isEmpty();
    }

    @Test
    void manyFunctionsAndLongMessagesMakeABoundedReportThatLosesNoCall() {
        Fault fault = Fault.newBuilder()
                .setCode("c".repeat(9999))
                .setMessage("m" + "🌊".repeat(9999))
                .build();
        for (int function = 0; function < 1000; function++) {
            node.countEnded(succeeded("f" + function, 10).toBuilder()
                    .setEnding(Ending.newBuilder().setFault(fault))
                    .build());
        }

        StatisticsReport report = node.report();
        assertThat(report.getSerializedSize()).isLessThan(32 << 10);
        assertThat(report.getFailed(0).getErrorMessage()).endsWith("🌊…");
        assertThat(report.getFunctionsOrThrow(InvocationStatistics.OTHERS)
                        .getLastHour()
                        .getFailed())
                .isEqualTo(1000 - InvocationStatistics.MAX_FUNCTIONS);
    }

    @Test
    void theSumOfSixHundredNodesHasTheWholeClustersPercentilesAndNewestInvocations() {
        var sum = new StatisticsSum(TimeUnit.MILLISECONDS.toMinutes(now.toEpochMilli()));
        for (int wait = 1; wait <= 600; wait++) {
            now = now.plusSeconds(1);
            var other = new InvocationStatistics(() -> now, metrics);
            other.countEnded(succeeded("f", wait));
            sum.add(other.report());
        }

        FunctionStatistics total = sum.total().getFunctionsOrThrow("f");
        assertThat(CallOutcomeCounts.percentileMillis(total.getLastHour(), 0.5)).isBetween(300L, 357L);
        assertThat(CallOutcomeCounts.percentileMillis(total.getLastHour(), 0.99))
                .isBetween(594L, 600L);
        assertThat(total.getMinutesMap().values())
                .as("clocks that run ahead")
                .extracting(CallCounts::getSucceeded)
                .containsExactly(600L);
        assertThat(sum.total().getRecentList())
                .extracting(EndedInvocation::getWaitMillis)
                .hasSize(InvocationStatistics.MAX_LISTED)
                .startsWith(600L, 599L);
    }

    private Entry succeeded(String function, long waitMillis) {
        return Entry.newBuilder()
                .setRequest(Request.newBuilder()
                        .setSeed(++sends)
                        .setCode(Code.newBuilder().setFunction(function))
                        .setTimeMillis(now.toEpochMilli() - waitMillis))
                .setEnding(Ending.getDefaultInstance())
                .build();
    }
}
