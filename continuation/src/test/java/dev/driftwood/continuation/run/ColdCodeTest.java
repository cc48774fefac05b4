package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Scripts;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.testing.ExpectedToFail;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the JVM engine's warming up takes of a call's CPU time. */
class ColdCodeTest {
    /** A generous guess, for an interpreter's loop while several threads update the same profile. */
    private static final Duration PROFILED_TURN = Duration.ofNanos(2_000);

    @Test
    void aLoopIsHandedToTheOptimisingCompilerLongBeforeItHasUsedItsCpuTime() {
        long turns = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("Tier4BackEdgeThreshold")
                .getValue());

        assertThat(PROFILED_TURN.multipliedBy(turns)).isLessThan(Limits.MAX_CPU.dividedBy(4));
    }

    @Test
    void theJvmEngineGetsFourTimesALowLimit() {
        BothEngines endless = Guests.wat("(module (memory 1) (func (export \"_start\") (loop (br 0))))");

        LocalRunner.Result stopped = run(endless.each().getFirst(), Limits.DEFAULT.withCpu(Duration.ofMillis(100)));

        assertThat(Runs.failure(stopped).code()).isEqualTo(Outcome.Failed.CPU_LIMIT);
        assertThat(stopped.usage().cpu()).isGreaterThanOrEqualTo(Duration.ofMillis(400));
    }

    @Test
    void soItDoesForTheTasksOfAFork() {
        var objects = new LocalObjects();
        var _ = objects.put("b/bytes", new byte[1]);

        LocalRunner.Result stopped = LocalRunner.inPlace(Guests.c("fork").each().getFirst(), objects)
                .run(
                        Runs.inputs("{\"case\": \"spin\", \"source\": \"b/bytes\", \"tasks\": 1}"),
                        Limits.DEFAULT.withCpu(Duration.ofMillis(100)));

        assertThat(Runs.failure(stopped).code()).isEqualTo(Outcome.Failed.CPU_LIMIT);
        assertThat(stopped.usage().cpu()).isGreaterThanOrEqualTo(Duration.ofMillis(400));
    }

    /** The limit is what the native run took on this machine. While it is cold, the JVM engine needs about twenty times that. */
    @Test
    @ExpectedToFail(
            issue = "A call that fits its CPU time natively can run out of it on the JVM engine",
            with = "on the JVM engine")
    void aScriptThatFitsItsLimitNativelyFitsItOnTheJvmEngine(@TempDir Path folder) throws Exception {
        Path script = Files.writeString(folder.resolve("script.js"), """
                const bytes = new Uint8Array(driftwood.args.bytes);
                let sum = 1;
                for (let i = 0; i < bytes.length; i++) sum = (sum >>> 8) ^ Math.imul(sum, 31) ^ bytes[i];""");
        BothEngines cold = Guests.load(new FunctionRuntime().prepare(Scripts.build(script)));

        LocalRunner.Result natively = run(cold.each().getLast(), Limits.DEFAULT);
        assertThat(natively.outcome()).as("natively").isInstanceOf(Outcome.Succeeded.class);

        Limits justEnough = Limits.DEFAULT.withCpu(natively.usage().cpu());
        assertThat(run(cold.each().getFirst(), justEnough).outcome())
                .as("on the JVM engine")
                .isInstanceOf(Outcome.Succeeded.class);
    }

    private static LocalRunner.Result run(LoadedFunction engine, Limits limits) {
        return LocalRunner.inPlace(engine, Runs.objects()).run(Runs.inputs("{\"bytes\": 1000000}"), limits);
    }
}
