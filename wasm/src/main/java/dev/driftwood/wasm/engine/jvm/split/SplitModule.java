package dev.driftwood.wasm.engine.jvm.split;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.Signature;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.WasmEncoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import run.endive.wasm.WasmModule;
import run.endive.wasm.types.SectionId;

/**
 * A module in which some functions have been split, because the JVM allows a method only 64 KiB of bytecode. The main
 * loop of an interpreter, such as SQLite's, is several times that.
 *
 * <p>Runs of a long function's instructions are outlined into new functions, its <em>pieces</em>, until what is left
 * is short. A function and its pieces must share their locals, so those live in a <em>frame</em>: an array that the
 * engine allocates for each call of the function. WebAssembly has no such thing, so here a slot of the frame is written
 * as a global beyond the module's own, and the engine translates every access to one of those.
 *
 * <p>This is not part of the sandbox's wall. The result is validated and compiled like any other module.
 *
 * @param firstPiece the index of the first function that the original module does not have
 * @param firstFrameGlobal the index of the first global that stands for a slot
 * @param frameSlots the size of each split function's frame, by the function's index
 */
public record SplitModule(BinaryModule module, int firstPiece, int firstFrameGlobal, Map<Integer, Integer> frameSlots) {
    /** Splitting recurses, and a function nests a block for each case of a switch and for each call that may pause. */
    private static final long STACK_BYTES = 64 << 20;

    /** The module must be valid. The declarations are those of its skeleton, and the functions are given by index. */
    public static SplitModule of(
            BinaryModule module,
            WasmModule declarations,
            SequencedSet<Integer> functions,
            MethodSizeLimits thresholds) {
        var builder = Thread.ofPlatform().name("function-splitter").daemon().stackSize(STACK_BYTES);
        return CompletableFuture.supplyAsync(() -> split(module, declarations, functions, thresholds), builder::start)
                .join();
    }

    private static SplitModule split(
            BinaryModule module,
            WasmModule declarations,
            SequencedSet<Integer> functions,
            MethodSizeLimits thresholds) {
        int imports = declarations.importSection().importCount();
        int firstFrameGlobal = declarations.globalSection().globalCount();
        var bodies = new ArrayList<>(module.bodies());
        int firstPiece = imports + bodies.size();
        if (functions.isEmpty()) {
            return new SplitModule(module, firstPiece, firstFrameGlobal, Map.of());
        }
        var frameSlots = new HashMap<Integer, Integer>();
        for (int function : functions) {
            var splitter = new FunctionSplitter(
                    declarations, function, bodies.get(function - imports), thresholds.sequenceCost(), piece -> {
                        bodies.add(piece);
                        return imports + bodies.size() - 1;
                    });
            ByteString remainder = splitter.split();
            bodies.set(function - imports, remainder);
            frameSlots.put(function, splitter.frameSlots());
        }
        ByteString pieceType = Signature.giving(List.of(ValueType.I32)).encode();
        ByteString pieceDeclaration =
                new WasmEncoder().u32(declarations.typeSection().typeCount()).build();
        BinaryModule split = module.withMore(SectionId.TYPE, List.of(pieceType))
                .withMore(
                        SectionId.FUNCTION, Collections.nCopies(imports + bodies.size() - firstPiece, pieceDeclaration))
                .withMoreGlobals(frameGlobals(Collections.max(frameSlots.values())))
                .withBodies(bodies);
        return new SplitModule(split, firstPiece, firstFrameGlobal, Map.copyOf(frameSlots));
    }

    /** The slot of the frame that a global stands for, or a negative number if it is one of the module's own. */
    public int slotOf(int global) {
        return Math.floorDiv(global - firstFrameGlobal, ValueType.NUMBERS.size());
    }

    /** A global has a type and a slot does not, so each slot gets one global of every type. */
    private static List<ValueType> frameGlobals(int slots) {
        return Collections.nCopies(slots, ValueType.NUMBERS).stream()
                .flatMap(List::stream)
                .toList();
    }
}
