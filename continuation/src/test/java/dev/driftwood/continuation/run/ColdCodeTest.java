package dev.driftwood.continuation.run;

import dev.driftwood.continuation.local.LocalObjects;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Scripts;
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
    void theJvmEngineStretchesALowLimitFarMoreWhileItIsColdThanOnceItIsWarm() {
        LoadedFunction endless = Guests.wat("(module (memory 1) (func (export \"_start\") (loop (br 0))))").each().getFirst();

        assertThat(timeToStop(endless, Duration.ofMillis(20))).isGreaterThanOrEqualTo(Duration.ofMillis(1280));
        assertThat(timeToStop(endless, Limits.MAX_CPU)).isLessThan(Limits.MAX_CPU.multipliedBy(2));
        assertThat(timeToStop(endless, Duration.ofMillis(150))).isBetween(Duration.ofMillis(600), Duration.ofSeconds(9));
    }

    @Test
    void soItDoesForTheTasksOfAFork() {
        var objects = new LocalObjects();
        var _ = objects.put("b/bytes", new byte[1]);

        LocalRunner.Result stopped = LocalRunner.inPlace(Guests.c("fork").each().getFirst(), objects)
                .run(Runs.inputs("{\"case\": \"spin\", \"source\": \"b/bytes\", \"tasks\": 1}"), Limits.DEFAULT.withCpu(Duration.ofMillis(100)));

        assertThat(Runs.failure(stopped).code()).isEqualTo(Outcome.Failed.CPU_LIMIT);
        assertThat(stopped.usage().cpu()).isGreaterThanOrEqualTo(Duration.ofMillis(400));
    }

    private static Duration timeToStop(LoadedFunction endless, Duration limit) {
        LocalRunner.Result stopped = run(endless, 0, Limits.DEFAULT.withCpu(limit));
        assertThat(Runs.failure(stopped).code()).isEqualTo(Outcome.Failed.CPU_LIMIT);
        return stopped.usage().cpu();
    }

    /** Its length is scaled from a short native run on this machine. */
    @Test
    @ExpectedToFail(
            issue = "A call that fits its CPU time natively can run out of it on the JVM engine",
            with = "on the JVM engine")
    void aScriptThatNeedsMostOfTheHighestLimitNativelyFitsItOnTheJvmEngine(@TempDir Path folder) throws Exception {
        Path script = Files.writeString(folder.resolve("script.js"), """
                const bytes = new Uint8Array(1000000);
                let sum = 1;
                for (let round = 0; round < driftwood.args.rounds; round++)
                  for (let i = 0; i < bytes.length; i++) sum = (sum >>> 8) ^ Math.imul(sum, 31) ^ bytes[i];""");
        BothEngines cold = Guests.load(new FunctionRuntime().prepare(Scripts.build(script)));

        LocalRunner.Result natively = run(cold.each().getLast(), 1, Limits.DEFAULT);
        assertThat(natively.outcome()).as("natively").isInstanceOf(Outcome.Succeeded.class);

        long rounds = Duration.ofSeconds(9).dividedBy(natively.usage().cpu());
        assertThat(run(cold.each().getFirst(), rounds, Limits.DEFAULT).outcome())
                .as("on the JVM engine")
                .isInstanceOf(Outcome.Succeeded.class);
    }

    private static LocalRunner.Result run(LoadedFunction engine, long rounds, Limits limits) {
        return LocalRunner.inPlace(engine, Runs.objects()).run(Runs.inputs("{\"rounds\": " + rounds + "}"), limits);
    }
}
