package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.driftwood.continuation.CountingSupervisor;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.prepare.ModuleParts;
import dev.driftwood.continuation.prepare.StrippedModule;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.WasmEncoder;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;
import run.endive.wasm.types.SectionId;

/** A module's data and resources are never on the heap, and whatever is laid out of them is in some budget. */
class LargeImageTest {
    private static final int MIB = 1 << 20;
    private static final int DATA_BYTES = 16 * MIB;
    private static final int MEMORY_BYTES = 20 * MIB;

    /** Pauses, and then traps unless the last byte of its data is there. */
    private static final byte[] CODE = Guests.assemble("""
            (module
              (import "driftwood" "stat" (func $stat (param i32 i32 i32) (result i32)))
              (memory %d)
              (func (export "_start")
                (drop (call $stat (i32.const 0) (i32.const 0) (i32.const 16)))
                (if (i32.ne (i32.load8_u (i32.const %d)) (i32.const 7)) (then (unreachable)))))""".formatted(MEMORY_BYTES >> 16, DATA_BYTES - 1));

    private final StrippedModule module = module();
    private final LoadedCode code = new FunctionRuntime().loadCode(MappedBytes.of(Guests.prepare(CODE)));

    LargeImageTest() throws Exception {}

    @Test
    void deployingAndLoadingCopyNeitherDataNorResourcesToTheHeap() {
        long allocated = LocalRunner.onGuestThread(() -> {
            var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
            try {
                code.captureStartUp(code.ownImage(), Limits.DEFAULT, RunSupervisor.UNBOUNDED);
                long before = threads.getCurrentThreadAllocatedBytes();
                StartUpSnapshot startUp =
                        code.captureStartUp(ModuleParts.of(module).image(), Limits.DEFAULT, RunSupervisor.UNBOUNDED);
                LoadedFunction function = code.withImage(startUp.image());
                long after = threads.getCurrentThreadAllocatedBytes();
                assertThat(startUp.problem()).isEmpty();
                assertThat(Runs.stdout(
                                LocalRunner.inPlace(function, Runs.objects()).run("{}")))
                        .isEmpty();
                function.unload();
                return after - before;
            } catch (InvalidModuleException e) {
                throw new AssertionError(e);
            }
        });

        assertThat(allocated).isLessThan(DATA_BYTES / 2);
    }

    @Test
    void aRunOfAnUnloadedFunctionPaysForItsImage() throws InvalidModuleException {
        LoadedFunction function = code.withImage(ModuleParts.of(module).image());
        function.unload();
        var budget = new CountingSupervisor(2 * MEMORY_BYTES);

        Step first = Runs.start(function, Runs.inputs("{}"), budget);

        assertThat(budget.held()).isGreaterThan(MEMORY_BYTES + DATA_BYTES);
        assertThat(Runs.finish(first, Runs.objects())).isInstanceOf(Step.Finished.class);
        assertThat(budget.held()).isZero();
        assertThat(Runs.start(function, Runs.inputs("{}"), new CountingSupervisor(MEMORY_BYTES + MIB)))
                .isEqualTo(Step.Abandoned.OUT_OF_BUDGET);
    }

    @Test
    void aSharedImageIsPaidForUntilItsLastRunEndsAndThenAnotherTakesItsPlace() throws InvalidModuleException {
        var keeper = new CountingSupervisor(DATA_BYTES + 2 * MIB);
        MappedBytes image = ModuleParts.of(module).image();
        LoadedFunction dropped = code.withImage(image, keeper);
        Step running = Runs.start(dropped, Runs.inputs("{}"), RunSupervisor.UNBOUNDED);
        dropped.unload();
        LoadedFunction next = code.withImage(image, keeper);
        var withoutRoomForAnImage = new CountingSupervisor(MEMORY_BYTES + MIB);

        assertThat(keeper.held()).isGreaterThan(DATA_BYTES);
        assertThat(Runs.start(next, Runs.inputs("{}"), withoutRoomForAnImage)).isEqualTo(Step.Abandoned.OUT_OF_BUDGET);

        Runs.finish(running, Runs.objects());

        assertThat(keeper.held()).isZero();
        assertThat(Runs.finish(Runs.start(next, Runs.inputs("{}"), withoutRoomForAnImage), Runs.objects()))
                .isInstanceOf(Step.Finished.class);
        next.unload();
        assertThat(keeper.held()).isZero();
    }

    private static StrippedModule module() throws Exception {
        ByteString sevens = ByteString.copyFromUtf8("\7".repeat(DATA_BYTES));
        ByteString segment =
                new WasmEncoder().bytes(0, 0x41, 0, 0x0B).sized(sevens).build();
        return StrippedModule.read(BinaryModule.of(ByteString.copyFrom(CODE))
                .withMore(SectionId.DATA, List.of(segment))
                .with(
                        SectionId.CUSTOM,
                        new WasmEncoder()
                                .name("driftwood.resource.model")
                                .bytes(sevens)
                                .build())
                .without(SectionId.DATA_COUNT)
                .encode()
                .newInput());
    }
}
