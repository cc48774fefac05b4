package dev.driftwood.wasm.binary;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** The usual backward analysis of which locals may still be read, repeated until no loop learns of any more. */
public final class LiveLocals {
    /** What is live where a branch to each block arrives. */
    private final Map<ControlBlock, BitSet> atLabel = new HashMap<>();

    private final Map<ControlBlock, BitSet> atElse = new HashMap<>();
    private final BitSet live = new BitSet();
    private boolean hasGrown = true;

    private LiveLocals() {}

    /** What counts as a use of a local, and which bits stand for it. */
    public interface Rule {
        /** Changes what is live after the instruction at this place into what is live before it, leaving jumps aside. */
        void stepBackOver(int place, BitSet live);
    }

    /** The locals that are live after at least one of the chosen instructions. */
    public static BitSet afterAny(DecodedFunction function, Predicate<TypedInstruction> isChosen) {
        var result = new BitSet();
        solve(function, (place, live) -> {
            TypedInstruction instruction = function.instructions().get(place);
            if (isChosen.test(instruction)) {
                result.or(live);
            }
            switch (instruction.opcode()) {
                case Opcodes.LOCAL_GET -> live.set(instruction.index());
                case Opcodes.LOCAL_SET, Opcodes.LOCAL_TEE -> live.clear(instruction.index());
                default -> {}
            }
        });
        return result;
    }

    /** Applies the rule to all instructions, from the last to the first, in passes of which the last is the solution. */
    public static void solve(DecodedFunction function, Rule rule) {
        var analysis = new LiveLocals();
        while (analysis.hasGrown) {
            analysis.hasGrown = false;
            analysis.live.clear();
            for (int place = function.instructions().size() - 1; place >= 0; place--) {
                rule.stepBackOver(place, analysis.live);
                analysis.followJumps(function.instructions().get(place));
            }
        }
    }

    private void followJumps(TypedInstruction instruction) {
        ControlBlock block = instruction.block();
        switch (instruction.opcode()) {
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
