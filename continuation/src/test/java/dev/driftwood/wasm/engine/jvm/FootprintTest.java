package dev.driftwood.wasm.engine.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.management.ThreadMXBean;
import dev.driftwood.continuation.CountingSupervisor;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.memory.WrittenPages;
import dev.driftwood.continuation.prepare.ModulePreparation;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.continuation.run.LoadedCode;
import dev.driftwood.continuation.run.StartUpSnapshot;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.jvm.split.MethodSizeLimits;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A module can choose the JVM engine on any node, so what it makes that engine keep must be in a budget. */
class FootprintTest {
    private static final int MIB = 1 << 20;

    /** Of the heap, for whatever else happens in this JVM. */
    private static final int NOISE_BYTES = 8 * MIB;

    /** Its classes have over 2 MiB, and it calls into each. */
    private static final byte[] REPETITIVE = prepare(
            ("(func i32.const 0 " + "i32.load ".repeat(1_200) + "drop)").repeat(48),
            IntStream.rangeClosed(1, 48).mapToObj("(call %d)"::formatted).collect(Collectors.joining()));

    private static final String LARGEST_DECLARATIONS =
            ("(type (func (param " + "i32 ".repeat(100) + ")))").repeat(1_200)
                    + "(table 100000 funcref) (elem (i32.const 0) func " + "0 ".repeat(100_000) + ")";

    @Test
    void elementSegmentsTakeNoHeapThatIsNotPaidFor() throws InvalidModuleException {
        byte[] prepared = prepare("(table 1 funcref)" + "(elem func 0)".repeat(200_000), "");
        LoadedFunction function = new FunctionRuntime().load(prepared);
        var budget = new CountingSupervisor(Long.MAX_VALUE);
        long before = usedHeap();

        List<Step> parked =
                Stream.generate(() -> start(function, budget)).limit(100).toList();

        assertThat(usedHeap() - before).isLessThan(budget.held() / RunSupervisor.HEAP_WEIGHT + NOISE_BYTES);
        parked.forEach(step -> ((Step.Yielded) step).rest().close());
    }

    @Test
    void aLongElementSegmentTakesNoHeapThatIsNotPaidFor() throws InvalidModuleException {
        byte[] prepared = prepare("(elem func " + "0 ".repeat(900_000) + ")", "");
        long before = usedHeap();

        LoadedFunction function = new FunctionRuntime().load(prepared);

        assertThat(usedHeap() - before).isLessThan(function.footprintBytes() + NOISE_BYTES);
        function.unload();
    }

    /** Code is loaded to learn what it costs, and to run its start-up, before anybody pays for it. */
    @Test
    void manyFunctionsTakeLittleHeapBeforeTheyAreCalled() throws InvalidModuleException {
        byte[] prepared = prepare("(func)".repeat(60_000), "");
        long before = usedHeap();

        LoadedFunction function = new FunctionRuntime().load(prepared);

        assertThat(usedHeap() - before).isLessThan(NOISE_BYTES);
        function.unload();
    }

    @Test
    void theLargestDeclarationsTakeNoHeapUntilARunHasPaidForThem() throws InvalidModuleException {
        byte[] prepared = prepare(LARGEST_DECLARATIONS, "");
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        new FunctionRuntime().load(REPETITIVE).unload();
        long before = threads.getCurrentThreadAllocatedBytes();

        LoadedCode code = new FunctionRuntime().loadCode(MappedBytes.of(prepared));
        LoadedFunction function = code.withImage(code.ownImage(), new CountingSupervisor(0));

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(NOISE_BYTES);
        assertThat(start(function, RunSupervisor.UNBOUNDED)).isInstanceOf(Step.Yielded.class);
    }

    @Test
    void aStartUpPaysForThemToo() throws InvalidModuleException {
        LoadedCode code = new FunctionRuntime().loadCode(MappedBytes.of(prepare(LARGEST_DECLARATIONS, "")));

        assertThat(startUpWithin(code, 16 * MIB).problem().orElse("")).contains("could not spare the memory");
        assertThat(startUpWithin(code, 256 * MIB).problem()).isEmpty();
    }

    private static StartUpSnapshot startUpWithin(LoadedCode code, long bytes) {
        return LocalRunner.onGuestThread(() -> {
            try {
                return code.captureStartUp(code.ownImage(), Limits.DEFAULT, new CountingSupervisor(bytes));
            } catch (InvalidModuleException e) {
                throw new AssertionError(e);
            }
        });
    }

    @Test
    void typesAndImportsThatWouldFillTheHeapAreRefused() {
        String wideType = "(type (func (param " + "i32 ".repeat(100) + ")))";
        String oneImport = "(import \"wasi_snapshot_preview1\" \"sched_yield\" (func (result i32)))";

        for (String fields : List.of(wideType.repeat(1_300), oneImport.repeat(1_001))) {
            byte[] wasm = Guests.assemble("(module " + fields + " (func (export \"_start\")))");
            assertThatExceptionOfType(InvalidModuleException.class)
                    .isThrownBy(() -> ModulePreparation.inThisProcess(wasm))
                    .withMessageMatching("its types take over 128 KiB|it has more than 1000 imports");
        }
    }

    @Test
    void codeThatRepeatsItselfCountsForItsWholeSize() throws InvalidModuleException {
        assertThat(new FunctionRuntime().load(REPETITIVE).footprintBytes()).isGreaterThan(2 * MIB);
    }

    @Test
    void veryLongCodeIsRefusedMemoryOnceItsSpaceIsFullAndOtherCodeStillRuns() throws InvalidModuleException {
        var engine = new JvmEngine(MethodSizeLimits.DEFAULT, new MetaspaceBudget(MIB, MIB));
        var runtime = new FunctionRuntime(engine, WrittenPages.best());
        LoadedFunction veryLong = runtime.load(REPETITIVE);

        assertThat(start(veryLong, RunSupervisor.UNBOUNDED)).isEqualTo(Step.Abandoned.OUT_OF_BUDGET);
        assertThat(start(veryLong, RunSupervisor.UNBOUNDED)).isEqualTo(Step.Abandoned.OUT_OF_BUDGET);
        assertThat(start(runtime.load(prepare("", "")), RunSupervisor.UNBOUNDED))
                .isInstanceOf(Step.Yielded.class);
    }

    /** It runs the code, and then pauses. */
    private static byte[] prepare(String fields, String code) {
        return Guests.prepare(Guests.assemble("""
                (module (import "driftwood" "open" (func (param i32 i32) (result i32))) (memory 1) %s
                  (func (export "_start") %s (drop (call 0 (i32.const 0) (i32.const 3)))))""".formatted(fields, code)));
    }

    private static Step start(LoadedFunction function, RunSupervisor supervisor) {
        return LocalRunner.onGuestThread(
                () -> function.start(new RunInputs("{}", 0, Instant.EPOCH), Limits.DEFAULT, supervisor));
    }

    private static long usedHeap() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
