package dev.driftwood.wasm.engine.jvm;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.WasmEncoder;
import dev.driftwood.wasm.engine.Engine;
import dev.driftwood.wasm.engine.Guest;
import dev.driftwood.wasm.engine.GuestImports;
import dev.driftwood.wasm.engine.jvm.split.MethodSizeLimits;
import dev.driftwood.wasm.engine.jvm.vector.VectorLowering;
import dev.driftwood.wasm.mapped.InPlaceProtobufFields;
import dev.driftwood.wasm.mapped.MappedBytes;
import dev.driftwood.wasm.wire.JvmCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.IntConsumer;
import run.endive.runtime.Instance;
import run.endive.runtime.Machine;
import run.endive.wasm.Parser;
import run.endive.wasm.WasmModule;
import run.endive.wasm.types.SectionId;

/**
 * Compiles a module to class files once, when it is prepared. Its skeleton is parsed for its first run, and a class is
 * defined and verified when one of its functions is first called.
 */
public final class JvmEngine implements Engine {
    /** Class files are deflated. Once loaded and compiled by the JIT, they take about this many times as much. */
    private static final long LOADED_OVER_PACKED_CLASSES = 6;

    private static final long PARSED_OVER_BINARY_SKELETON = 64;

    /** Endive gives each instance its own table, its own lists of what the module declares, and an object for each global. */
    private static final long GUEST_BYTES_PER_ENTRY = 8;

    private static final long GUEST_BYTES_PER_GLOBAL = 64;

    private static final int ACTIVE_SEGMENT = 0;

    private record LoadedClasses(
            ModuleSkeleton declarations, Constructor<? extends Machine> machine, long footprintBytes, long heapBytes)
            implements Code {
        @Override
        public Guest instantiate(MemorySegment memory, GuestImports host) {
            return new JvmGuest(declarations.parsed(), machine, memory, host);
        }

        @Override
        public long heapBytesPerGuest() {
            WasmModule skeleton = declarations.parsed();
            long tableEntries = skeleton.tableSection().tableCount() == 0
                    ? 0
                    : skeleton.tableSection().getTable(0).limits().min();
            return GUEST_BYTES_PER_ENTRY
                            * (tableEntries
                                    + skeleton.functionSection().functionCount()
                                    + skeleton.importSection().importCount()
                                    + skeleton.typeSection().typeCount()
                                    + skeleton.elementSection().elementCount())
                    + GUEST_BYTES_PER_GLOBAL * skeleton.globalSection().globalCount();
        }

        /** Only the garbage collector can unload classes, which it does once nothing refers to this. */
        @Override
        public void close() {}
    }

    private final MethodSizeLimits thresholds;
    private final MetaspaceBudget classSpace;

    public JvmEngine() {
        this(MethodSizeLimits.DEFAULT);
    }

    public JvmEngine(MethodSizeLimits thresholds) {
        this(thresholds, MetaspaceBudget.OF_PROCESS);
    }

    JvmEngine(MethodSizeLimits thresholds, MetaspaceBudget classSpace) {
        this.thresholds = thresholds;
        this.classSpace = classSpace;
    }

    @Override
    public int slowness() {
        return 4;
    }

    @Override
    public String name() {
        return "jvm-12";
    }

    @Override
    public MappedBytes compile(MappedBytes wasm, IntConsumer progress) throws InvalidModuleException {
        var original = BinaryModule.of(wasm.toByteString());
        int[] weights = ClassCompiler.weightsOf(original);
        BinaryModule module = VectorLowering.apply(original);
        byte[] skeleton = module.skeleton().bytes();
        var code = JvmCode.newBuilder()
                .setSkeleton(withPlainTable(module.skeleton()).encode())
                .putAllClasses(ClassCompiler.compile(module, parseValidated(skeleton), weights, thresholds, progress));
        code.putClasses(MemoryAccess.OUT_OF_LINE_CLASS, GuestClassLoader.pack(MemoryAccess.outOfLineClass()));
        code.setClassBytes(code.getClassesMap().values().stream()
                .mapToLong(GuestClassLoader::unpackedSize)
                .sum());
        try {
            return MappedBytes.writtenBy(code.build()::writeTo);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Code load(MappedBytes compiled) throws InvalidModuleException {
        if (!Object.class.getModule().isExported("jdk.internal.misc", JvmEngine.class.getModule())) {
            throw new IllegalStateException("the JVM must be started with the options in jvm.options");
        }
        try {
            var fields = new InPlaceProtobufFields(compiled, Set.of(JvmCode.CLASSES_FIELD_NUMBER));
            JvmCode code = JvmCode.parseFrom(fields.rest());
            var skeleton = new ModuleSkeleton(code.getSkeleton());
            Constructor<? extends Machine> machine = new GuestClassLoader(
                            fields.map(JvmCode.CLASSES_FIELD_NUMBER), classSpace)
                    .loadClass(ClassCompiler.MAIN_CLASS)
                    .asSubclass(Machine.class)
                    .getConstructor(Instance.class);
            long heapBytes = PARSED_OVER_BINARY_SKELETON * code.getSkeleton().size();
            // Code that repeats itself deflates to almost nothing.
            long classBytes = Math.max(LOADED_OVER_PACKED_CLASSES * compiled.size(), code.getClassBytes());
            return new LoadedClasses(skeleton, machine, classBytes + heapBytes, heapBytes);
        } catch (IOException | ReflectiveOperationException e) {
            throw new InvalidModuleException("the compiled code is damaged", e);
        }
    }

    /**
     * With one element segment for each run of functions in its table, and no others. An entry takes a hundred bytes once it is
     * parsed, and only the table's size bounds how many there are.
     */
    private static BinaryModule withPlainTable(BinaryModule skeleton) {
        SortedMap<Long, Integer> table = ModuleDeclarations.of(skeleton).table();
        var segments = new ArrayList<ByteString>();
        for (long start : table.keySet()) {
            if (!table.containsKey(start - 1)) {
                var functions = new ArrayList<ByteString>();
                for (long place = start; table.containsKey(place); place++) {
                    functions.add(new WasmEncoder().u32(table.get(place)).build());
                }
                var segment = new WasmEncoder()
                        .u32(ACTIVE_SEGMENT)
                        .bytes(Opcodes.I32_CONST)
                        .s32((int) start);
                segments.add(segment.bytes(Opcodes.END).vector(functions).build());
            }
        }
        return skeleton.with(
                SectionId.ELEMENT, new WasmEncoder().vector(segments).build());
    }

    private static WasmModule parseValidated(byte[] wasm) {
        return Parser.builder().withValidation(false).build().parse(() -> new ByteArrayInputStream(wasm));
    }
}
