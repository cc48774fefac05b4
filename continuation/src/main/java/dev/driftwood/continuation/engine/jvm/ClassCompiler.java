package dev.driftwood.continuation.engine.jvm;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.InvalidModuleException;
import dev.driftwood.continuation.binary.BinaryModule;
import dev.driftwood.continuation.binary.BinaryModule.Batch;
import dev.driftwood.continuation.engine.jvm.split.SplitModule;
import dev.driftwood.continuation.engine.jvm.split.SplitThresholds;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import run.endive.compiler.InterpreterFallback;
import run.endive.compiler.internal.ByteClassCollector;
import run.endive.compiler.internal.Compiler;
import run.endive.compiler.internal.CompilerResult;
import run.endive.wasm.Parser;
import run.endive.wasm.WasmModule;

/**
 * Turns a module into class files with Endive, one batch of functions at a time, so that the memory that this takes does
 * not grow with the module.
 *
 * <p>No function is ever interpreted, because an interpreter would keep its code and its frames on the node's heap,
 * outside every budget. Endive's fallback serves only to learn which functions are too long for a method. Those are
 * {@linkplain SplitModule split}, and the module is compiled again.
 */
final class ClassCompiler {
    static final String MAIN_CLASS = "guest.Module";

    /** Few, so that a call pays to load little more than the code that it runs. */
    private static final int FUNCTIONS_PER_CLASS = 8;

    /** Endive's name for the class that holds the functions from this number times {@link #FUNCTIONS_PER_CLASS} on. */
    private static final Pattern FUNCTION_GROUP = Pattern.compile("FuncGroup_(\\d+)$");

    private final SplitModule split;
    private final int imports;
    private final Map<String, ByteString> packedClasses = new TreeMap<>();
    private final SortedSet<Integer> tooLong = new TreeSet<>();

    private ClassCompiler(SplitModule split, int imports) {
        this.split = split;
        this.imports = imports;
    }

    /** Returns the deflated class files by name. */
    static Map<String, ByteString> compile(BinaryModule module, WasmModule declarations, SplitThresholds thresholds)
            throws InvalidModuleException {
        int imports = declarations.importSection().importCount();
        var toSplit = new TreeSet<Integer>();
        List<ByteString> bodies = module.bodies();
        for (int body = 0; body < bodies.size(); body++) {
            if (bodies.get(body).size() >= thresholds.bodyBytes()) {
                toSplit.add(imports + body);
            }
        }
        while (true) {
            var attempt = new ClassCompiler(SplitModule.of(module, declarations, toSplit, thresholds), imports);
            attempt.compileBatches();
            if (attempt.tooLong.isEmpty()) {
                return attempt.packedClasses;
            }
            for (int function : attempt.tooLong) {
                if (function >= attempt.split.firstPiece() || !toSplit.add(function)) {
                    throw new InvalidModuleException("one of its functions is too long, and cannot be split: it has a"
                            + " switch of thousands of cases, or an expression of thousands of operands");
                }
            }
        }
    }

    private void compileBatches() throws InvalidModuleException {
        for (Batch batch : split.module().batches(body -> (imports + body) % FUNCTIONS_PER_CLASS == 0)) {
            CompilerResult compiled = Compiler.builder(
                            Parser.parse(split.module().codeOf(batch).bytes()))
                    .withClassName(MAIN_CLASS)
                    .withMaxFunctionsPerClass(FUNCTIONS_PER_CLASS)
                    .withInterpreterFallback(InterpreterFallback.SILENT)
                    .withClassCollectorFactory(() -> new TighteningCollector(batch))
                    .build()
                    .compile();
            tooLong.addAll(compiled.interpretedFunctions());
            // When a class has too many constants, Endive makes smaller groups, which other batches would not match.
            long groups = compiled.classBytes().keySet().stream()
                    .filter(name -> groupOf(name).isPresent())
                    .count();
            if (groups != Math.ceilDiv(imports + split.module().bodies().size(), FUNCTIONS_PER_CLASS)) {
                throw new InvalidModuleException("some of its functions have too many different constants");
            }
            compiled.classBytes().forEach((name, bytes) -> {
                if (groupOf(name).isEmpty() ? batch.from() == 0 : isIn(batch, name)) {
                    packedClasses.put(name.replace('/', '.'), GuestClassLoader.pack(bytes));
                }
            });
        }
    }

    /** The first batch also has the functions that stand for imports. */
    private boolean isIn(Batch batch, String className) {
        int firstBody = Math.max(0, groupOf(className).orElseThrow() * FUNCTIONS_PER_CLASS - imports);
        return batch.contains(firstBody);
    }

    private static OptionalInt groupOf(String className) {
        Matcher group = FUNCTION_GROUP.matcher(className);
        return group.find() ? OptionalInt.of(Integer.parseInt(group.group(1))) : OptionalInt.empty();
    }

    /** Tightens each class as Endive emits it, so that Endive itself notices a method that turns out too large. */
    private final class TighteningCollector extends ByteClassCollector {
        private final Batch batch;

        TighteningCollector(Batch batch) {
            this.batch = batch;
        }

        @Override
        public void put(String className, byte[] bytes) {
            boolean isKept = groupOf(className).isPresent() && isIn(batch, className);
            super.put(className, isKept ? Tightening.apply(bytes, split) : bytes);
        }
    }
}
