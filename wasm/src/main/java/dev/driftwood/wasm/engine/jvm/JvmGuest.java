package dev.driftwood.wasm.engine.jvm;

import dev.driftwood.wasm.engine.Guest;
import dev.driftwood.wasm.engine.GuestImports;
import dev.driftwood.wasm.engine.Trap;
import dev.driftwood.wasm.engine.Trap.Cause;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Constructor;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import run.endive.runtime.HostFunction;
import run.endive.runtime.ImportValues;
import run.endive.runtime.Instance;
import run.endive.runtime.Machine;
import run.endive.wasm.WasmEngineException;
import run.endive.wasm.WasmModule;
import run.endive.wasm.types.FunctionImport;

/** An Endive instance whose memory and globals live in a {@link GuestState}. */
final class JvmGuest implements Guest {
    private static final Pattern FUNCTION_METHOD = Pattern.compile("func_(\\d+)");

    private final GuestState state;
    private final Machine machine;
    private final int entryPoint;
    private final int functionCount;

    JvmGuest(WasmModule skeleton, Constructor<? extends Machine> compiled, MemorySegment memory, GuestImports host) {
        state = new GuestState(memory, host, skeleton.globalSection().globalCount());
        Instance instance = Instance.builder(skeleton)
                .withImportValues(imports(skeleton, host))
                .withMemoryFactory(_ -> state)
                .withMachineFactory(unfinished -> construct(compiled, unfinished))
                .withStart(false)
                .build();
        machine = instance.getMachine();
        Arrays.setAll(state.globals, index -> instance.global(index).getValue());
        functionCount = instance.functionCount();
        entryPoint = exportedFunction(skeleton, ENTRY_POINT);
    }

    @Override
    public void run() {
        int depth = state.depth;
        int values = state.values;
        long[] frame = state.frame;
        long frameBytes = state.frameBytes;
        state.beginStack();
        try {
            machine.call(entryPoint, new long[0]);
        } catch (WasmEngineException e) {
            throw new Trap(causeOf(e), guestStack(e));
        } catch (Trap trap) {
            throw new Trap(trap.why(), guestStack(trap));
        } finally {
            state.depth = depth;
            state.values = values;
            state.frame = frame;
            state.frameBytes = frameBytes;
        }
    }

    @Override
    public void setAccessibleBytes(long bytes) {
        state.setLimit(bytes);
    }

    @Override
    public long[] globals() {
        return state.globals.clone();
    }

    @Override
    public void setGlobals(long[] values) {
        System.arraycopy(values, 0, state.globals, 0, state.globals.length);
    }

    @Override
    public int global(int index) {
        return (int) state.globals[index];
    }

    @Override
    public void setGlobal(int index, int value) {
        state.globals[index] = value;
    }

    @Override
    public void setStopped(boolean stopped) {
        state.stopped = stopped;
    }

    @Override
    public boolean isStopped() {
        return state.stopped;
    }

    /** Each compiled function is a method of its own, named after its index. The pieces of split ones are left out. */
    private List<Integer> guestStack(RuntimeException trap) {
        return Arrays.stream(trap.getStackTrace())
                .map(frame -> FUNCTION_METHOD.matcher(frame.getMethodName()))
                .filter(Matcher::matches)
                .map(method -> Integer.valueOf(method.group(1)))
                .filter(index -> index < functionCount)
                .toList();
    }

    /** Endive tells its traps apart only by their messages. */
    private static Cause causeOf(WasmEngineException trap) {
        return switch (String.valueOf(trap.getMessage())) {
            case String s when s.contains("unreachable") -> Cause.UNREACHABLE;
            case String s when s.contains("out of bounds") -> Cause.OUT_OF_BOUNDS;
            case String s when s.contains("divide by zero") -> Cause.DIVISION_BY_ZERO;
            case String s when s.contains("overflow") || s.contains("conversion") -> Cause.INTEGER_OVERFLOW;
            case String s when s.contains("call stack") -> Cause.CALL_DEPTH;
            case String s when s.contains("interrupted") -> Cause.STOPPED;
            case String s when s.matches(".*(element|indirect call|unknown function).*") -> Cause.BAD_FUNCTION_POINTER;
            default -> throw trap;
        };
    }

    private static ImportValues imports(WasmModule module, GuestImports host) {
        var imports = ImportValues.builder();
        for (int i = 0; i < module.importSection().importCount(); i++) {
            int index = i;
            var wanted = (FunctionImport) module.importSection().getImport(index);
            var type = module.typeSection().getType(wanted.typeIndex());
            int results = type.returns().size();
            imports.addFunction(new HostFunction(wanted.module(), wanted.name(), type, (_, arguments) -> {
                long result = host.call(index, arguments);
                return results == 0 ? new long[0] : new long[] {result};
            }));
        }
        return imports.build();
    }

    private static int exportedFunction(WasmModule module, String name) {
        for (int i = 0; i < module.exportSection().exportCount(); i++) {
            if (module.exportSection().getExport(i).name().equals(name)) {
                return module.exportSection().getExport(i).index();
            }
        }
        throw new IllegalStateException("a prepared module lacks " + name);
    }

    private static Machine construct(Constructor<? extends Machine> compiled, Instance instance) {
        try {
            return compiled.newInstance(instance);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot instantiate compiled code", e);
        }
    }
}
