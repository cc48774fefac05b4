package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.memory.WrittenPages;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.Engine;
import dev.driftwood.wasm.engine.jvm.JvmEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a function keeps between its runs is bounded, and is given back. Memory is measured as the kernel sees it. */
class IdleSandboxesTest {
    private static final long MIB = 1 << 20;
    private static final long CAPACITY_BYTES = 32 * MIB;

    /** Requires that its one byte of data is as in the image, writes to all its memory, and pauses. */
    private static final String FILLS_ITS_MEMORY = """
            (module
              (import "driftwood" "stat" (func $stat (param i32 i32 i32) (result i32)))
              (memory %d) (data (i32.const %d) "x")
              (func (export "_start")
                (if (i32.ne (i32.load16_u (i32.const %2$d)) (i32.const 120)) (then (unreachable)))
                (memory.fill (i32.const 0) (i32.const 1) (i32.shl (memory.size) (i32.const 16)))
                (drop (call $stat (i32.const 0) (i32.const 0) (i32.const 16)))))""";

    private static final byte[] FOUR_MIB = Guests.prepare(Guests.assemble(FILLS_ITS_MEMORY.formatted(64, 100)));

    private final AtomicLong clock = new AtomicLong();
    private final IdleSandboxes idle = new IdleSandboxes(CAPACITY_BYTES, clock::get);

    @Test
    void manyFunctionsShareOneBoundAndKeepNothingOnceTheyAreQuiet() throws Exception {
        var functions = new ArrayList<LoadedFunction>();
        long before = residentSlotBytes();
        for (int i = 0; i < 60; i++) {
            functions.add(load(new JvmEngine(), FOUR_MIB));
            succeeds(functions.getLast());
        }

        assertThat(idle.usedBytes()).isBetween(CAPACITY_BYTES / 2, CAPACITY_BYTES);
        assertThat(residentSlotBytes() - before).isBetween(CAPACITY_BYTES / 2, CAPACITY_BYTES);

        clock.addAndGet(IdleSandboxes.TIME_TO_LIVE.toNanos());
        idle.evictExpired();

        assertThat(idle.usedBytes()).isZero();
        assertThat(residentSlotBytes() - before).isLessThan(MIB);
        functions.forEach(IdleSandboxesTest::succeeds);
        functions.forEach(LoadedFunction::unload);
    }

    @Test
    void dataAtAHighAddressDoesNotKeepTheMemoryBelowIt() throws Exception {
        byte[] prepared = Guests.prepare(Guests.assemble(FILLS_ITS_MEMORY.formatted(3200, 200 * MIB - 2)));
        LoadedFunction function = load(new JvmEngine(), prepared);
        long before = residentSlotBytes();

        succeeds(function);
        succeeds(function);

        assertThat(idle.usedBytes()).as("the sandbox is still reused").isPositive();
        assertThat(residentSlotBytes() - before).isLessThanOrEqualTo(idle.usedBytes());
        function.unload();
    }

    @Test
    void unloadingFreesTheLibraryOnceTheLastRunHasEndedAndALaterRunLoadsItAgain() throws Exception {
        Set<String> others = mappedLibraries();
        LoadedFunction function = load(Guests.NATIVE, FOUR_MIB);
        var own = new HashSet<>(mappedLibraries());
        own.removeAll(others);
        Step paused = Runs.start(function, Runs.inputs("{}"), RunSupervisor.UNBOUNDED);
        succeeds(function);

        function.unload();

        assertThat(idle.usedBytes()).isZero();
        assertThat(mappedLibraries()).containsAll(own);
        assertThat(Runs.finish(paused, Runs.objects())).isInstanceOf(Step.Finished.class);
        assertThat(idle.usedBytes()).isZero();
        assertThat(mappedLibraries()).noneMatch(own::contains);
        assertThat(own).hasSize(1);
        succeeds(function);
        function.unload();
    }

    @Test
    void unloadingWhileOtherThreadsRunItDisturbsNoRun() throws Exception {
        LoadedFunction function = load(Guests.NATIVE, FOUR_MIB);
        var runs = CompletableFuture.runAsync(
                () -> IntStream.range(0, 400).parallel().forEach(_ -> succeeds(function)));

        while (!runs.isDone()) {
            function.unload();
        }
        runs.join();
        function.unload();

        assertThat(idle.usedBytes()).isZero();
    }

    @Test
    void largeHeapsStayResidentWithinTheBoundAndStillCountWhileTheyAreLent() throws Exception {
        LoadedFunction function =
                load(new JvmEngine(), Guests.prepare(Guests.assemble(FILLS_ITS_MEMORY.formatted(128, 100))));
        long before = residentSlotBytes();

        succeeds(function);
        assertThat(residentSlotBytes() - before).isGreaterThan(7 * MIB);
        var paused = IntStream.range(0, 12)
                .mapToObj(_ -> Runs.start(function, Runs.inputs("{}"), RunSupervisor.UNBOUNDED))
                .toList();
        assertThat(idle.usedBytes()).isEqualTo(4 * MIB);
        paused.forEach(step -> assertThat(Runs.finish(step, Runs.objects())).isInstanceOf(Step.Finished.class));

        assertThat(residentSlotBytes() - before).isLessThanOrEqualTo(CAPACITY_BYTES);
        function.unload();
        assertThat(idle.usedBytes()).isZero();
    }

    private LoadedFunction load(Engine engine, byte[] prepared) throws InvalidModuleException {
        return new FunctionRuntime(engine, WrittenPages.best(), idle).load(prepared);
    }

    private static void succeeds(LoadedFunction function) {
        assertThat(LocalRunner.inPlace(function, Runs.objects()).run("{}").outcome())
                .isInstanceOf(Outcome.Succeeded.class);
    }

    private static Set<String> mappedLibraries() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/maps")).stream()
                .filter(line -> line.contains("guest.so"))
                .map(line -> line.substring(line.indexOf('/')))
                .collect(Collectors.toSet());
    }

    /** Slots are the mappings that neither reserve swap nor take huge pages. The heap is not among them. */
    private static long residentSlotBytes() throws IOException {
        long total = 0;
        long resident = 0;
        for (String line : Files.readAllLines(Path.of("/proc/self/smaps"))) {
            if (line.startsWith("Rss:")) {
                resident = Long.parseLong(line.replaceAll("\\D", "")) << 10;
            } else if (line.startsWith("VmFlags:") && line.contains(" nr") && line.contains(" nh")) {
                total += resident;
            }
        }
        return total;
    }
}
