package dev.driftwood.wasm.engine.jvm;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.ModuleExcerpt;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.WasmEncoder;
import dev.driftwood.wasm.engine.StackFrameCost;
import dev.driftwood.wasm.engine.jvm.split.MethodSizeLimits;
import dev.driftwood.wasm.engine.jvm.split.SplitModule;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import run.endive.compiler.InterpreterFallback;
import run.endive.compiler.internal.ByteClassCollector;
import run.endive.compiler.internal.Compiler;
import run.endive.compiler.internal.CompilerResult;
import run.endive.wasm.Parser;
import run.endive.wasm.WasmModule;

/**
 * Turns a module into class files with Endive, which also validates it. The classes that dispatch calls are made from the
 * module's declarations, and those of its functions from one {@link ModuleExcerpt} at a time.
 *
 * <p>No function is ever interpreted, because an interpreter would keep its code and its frames on the node's heap,
 * outside every budget. Endive's fallback serves only to learn which functions are too long for a method. Those are
 * {@linkplain SplitModule split}, and their excerpts are compiled again.
 */
final class ClassCompiler {
    static final String MAIN_CLASS = "guest.Module";

    private final IntConsumer progress;

    /** Of each function as it was before its vectors were lowered, and before any was split. */
    private final int[] weights;

    private final ExcerptLinker groups = new ExcerptLinker();
    private final Map<String, ByteString> packedClasses = new TreeMap<>();

    /** The functions whose classes are final. */
    private final BitSet done = new BitSet();

    private ClassCompiler(int[] weights, IntConsumer progress) {
        this.weights = weights;
        this.progress = progress;
    }

    /** Returns the deflated class files by name. The progress is the percentage of the functions that are done. */
    static Map<String, ByteString> compile(
            BinaryModule module,
            WasmModule declarations,
            int[] weights,
            MethodSizeLimits thresholds,
            IntConsumer progress)
            throws InvalidModuleException {
        int imports = declarations.importSection().importCount();
        // The pieces of functions that are split later come later, so those of the others keep their indices.
        SequencedSet<Integer> toSplit = new LinkedHashSet<>();
        List<ByteString> bodies = module.bodies();
        for (int body = 0; body < bodies.size(); body++) {
            if (bodies.get(body).size() >= thresholds.bodyBytes()) {
                toSplit.add(imports + body);
            }
        }
        var compiler = new ClassCompiler(weights, progress);
        while (true) {
            var split = SplitModule.of(module, declarations, toSplit, thresholds);
            SortedSet<Integer> tooLong = compiler.compileWhatIsLeft(split, imports);
            if (tooLong.isEmpty()) {
                return compiler.packedClasses;
            }
            for (int function : tooLong) {
                if (function >= split.firstPiece() || !toSplit.add(function)) {
                    throw new InvalidModuleException("one of its functions is too long, and cannot be split: it has a"
                            + " switch of thousands of cases, or an expression of thousands of operands");
                }
            }
        }
    }

    /** This also validates every function. */
    static int[] weightsOf(BinaryModule module) throws InvalidModuleException {
        var declarations = ModuleDeclarations.of(module);
        int[] weights = new int[declarations.functionCount()];
        int function = declarations.importCount();
        try {
            for (ByteString body : module.bodies()) {
                weights[function] = StackFrameCost.of(DecodedFunction.ofPrepared(declarations, function, body));
                function++;
            }
        } catch (IllegalArgumentException e) {
            throw new InvalidModuleException("it is not valid WebAssembly: " + e.getMessage(), e);
        }
        return weights;
    }

    /** Returns the functions that are too long. */
    private SortedSet<Integer> compileWhatIsLeft(SplitModule split, int imports) throws InvalidModuleException {
        int functions = imports + split.module().bodies().size();
        Map<String, String> ownersBefore = groups.ownersOfSharedMethods();
        compileSharedClasses(split.module());
        if (!groups.ownersOfSharedMethods().entrySet().containsAll(ownersBefore.entrySet())) {
            done.clear();
        }
        var tooLong = new TreeSet<Integer>();
        for (var excerpts = ModuleExcerpt.allOf(split.module()).iterator(); excerpts.hasNext(); ) {
            ModuleExcerpt excerpt = excerpts.next();
            if (!excerpt.functions().allMatch(done::get)) {
                tooLong.addAll(compileGroups(excerpt, split));
                excerpt.functions().forEach(done::set);
                progress.accept(100 * done.cardinality() / functions);
            }
        }
        tooLong.forEach(done::clear);
        return tooLong;
    }

    private void compileSharedClasses(BinaryModule module) throws InvalidModuleException {
        packedClasses.keySet().removeIf(name -> ExcerptLinker.groupOf(name).isEmpty());
        CompilerResult compiled = runEndive(module.skeleton().bytes(), (_, _) -> new byte[0]);
        compiled.classBytes().forEach((name, bytes) -> {
            if (ExcerptLinker.groupOf(name).isEmpty()) {
                groups.addShared(bytes);
                keep(name, bytes);
            }
        });
    }

    private List<Integer> compileGroups(ModuleExcerpt excerpt, SplitModule split) throws InvalidModuleException {
        byte[] wasm = withNopBeforeEachEnd(excerpt.encode());
        IntPredicate isKept = group -> excerpt.contains(excerpt.originalOf(group * ExcerptLinker.SIZE));
        // Each class is tightened as Endive emits it, so that Endive itself notices a method that turns out too large.
        CompilerResult compiled = runEndive(
                wasm,
                (group, bytes) -> isKept.test(group)
                        ? BytecodeOptimizer.apply(bytes, split, weights, excerpt::originalOf)
                        : bytes);
        compiled.classBytes()
                .forEach((name, bytes) -> ExcerptLinker.groupOf(name).stream()
                        .filter(isKept)
                        .map(group -> excerpt.originalOf(group * ExcerptLinker.SIZE) / ExcerptLinker.SIZE)
                        .forEach(group ->
                                keep(ExcerptLinker.classOf(group), groups.link(bytes, group, excerpt::originalOf))));
        return compiled.interpretedFunctions().stream().map(excerpt::originalOf).toList();
    }

    /** If a function ends as a block does, Endive takes a branch to the function's label for one to that block. */
    private static byte[] withNopBeforeEachEnd(byte[] wasm) {
        var module = BinaryModule.of(UnsafeByteOperations.unsafeWrap(wasm));
        ByteString ending = new WasmEncoder().bytes(Opcodes.NOP, Opcodes.END).build();
        return module.withBodies(module.bodies().stream()
                        .map(body -> body.substring(0, body.size() - 1).concat(ending))
                        .toList())
                .bytes();
    }

    private void keep(String className, byte[] classFile) {
        packedClasses.put(className.replace('/', '.'), GuestClassLoader.pack(classFile));
    }

    private static CompilerResult runEndive(byte[] wasm, BiFunction<Integer, byte[], byte[]> editGroup)
            throws InvalidModuleException {
        WasmModule module = Parser.parse(wasm);
        CompilerResult compiled = Compiler.builder(module)
                .withClassName(MAIN_CLASS)
                .withMaxFunctionsPerClass(ExcerptLinker.SIZE)
                .withInterpreterFallback(InterpreterFallback.SILENT)
                .withClassCollectorFactory(() -> new ByteClassCollector() {
                    @Override
                    public void put(String name, byte[] bytes) {
                        var group = ExcerptLinker.groupOf(name);
                        super.put(name, group.isPresent() ? editGroup.apply(group.getAsInt(), bytes) : bytes);
                    }
                })
                .build()
                .compile();
        // When a class has too many constants, Endive makes smaller groups, which other excerpts would not match.
        int functions =
                module.importSection().importCount() + module.functionSection().functionCount();
        long groupCount = compiled.classBytes().keySet().stream()
                .filter(name -> ExcerptLinker.groupOf(name).isPresent())
                .count();
        if (groupCount != Math.ceilDiv(functions, ExcerptLinker.SIZE)) {
            throw new InvalidModuleException("some of its functions have too many different constants");
        }
        return compiled;
    }
}
