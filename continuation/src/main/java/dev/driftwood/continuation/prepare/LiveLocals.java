package dev.driftwood.continuation.prepare;

import dev.driftwood.wasm.binary.ControlBlock;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.TypedInstruction;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** The usual backward analysis of which locals may still be read, repeated until no loop learns of any more. */
final class LiveLocals {
    /** What is live where a branch to each block arrives. */
    private final Map<ControlBlock, BitSet> atLabel = new HashMap<>();

    private final Map<ControlBlock, BitSet> atElse = new HashMap<>();
    private final BitSet live = new BitSet();
    private boolean hasGrown = true;

    private LiveLocals() {}

    /** The locals that are live after at least one of the chosen instructions. */
    static BitSet afterAny(DecodedFunction function, Predicate<TypedInstruction> isChosen) {
        var analysis = new LiveLocals();
        var result = new BitSet();
        while (analysis.hasGrown) {
            analysis.hasGrown = false;
            analysis.live.clear();
            for (TypedInstruction instruction : function.instructions().reversed()) {
                if (isChosen.test(instruction)) {
                    result.or(analysis.live);
                }
                analysis.stepBackOver(instruction);
            }
        }
        return result;
    }

    private void stepBackOver(TypedInstruction instruction) {
        ControlBlock block = instruction.block();
        switch (instruction.opcode()) {
            case Opcodes.LOCAL_GET -> live.set(instruction.index());
            case Opcodes.LOCAL_SET, Opcodes.LOCAL_TEE -> live.clear(instruction.index());
            case Opcodes.RETURN, Opcodes.UNREACHABLE, Opcodes.BR, Opcodes.BR_TABLE -> live.clear();
            case Opcodes.END -> {
                if (!block.isLoop()) {
                    liveAt(block).or(live);
                }
            }
            case Opcodes.ELSE -> {
                atElse.put(block, (BitSet) live.clone());
                live.clear();
                live.or(liveAt(block));
            }
            case Opcodes.IF -> live.or(atElse.getOrDefault(block, liveAt(block)));
            case Opcodes.LOOP -> {
                int before = liveAt(block).cardinality();
                liveAt(block).or(live);
                hasGrown |= liveAt(block).cardinality() > before;
            }
            default -> {}
        }
        instruction.targets().forEach(target -> live.or(liveAt(target)));
    }

    private BitSet liveAt(ControlBlock label) {
        return atLabel.computeIfAbsent(label, _ -> new BitSet(0));
    }
}
