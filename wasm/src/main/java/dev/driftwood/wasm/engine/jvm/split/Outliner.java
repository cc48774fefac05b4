package dev.driftwood.wasm.engine.jvm.split;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.WasmEncoder;
import dev.driftwood.wasm.engine.jvm.split.InstructionTree.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Shortens a sequence of code by moving runs of it into pieces. A piece returns 0 if it falls through, and otherwise the
 * number of the label that it wants to branch to. Its caller then makes that branch.
 *
 * <pre>
 * the piece                                      in its place
 * block $exit2                                   spill its operands
 *   block $exit1                                 block $done
 *     reload its operands                          call $piece
 *     the run itself                               br_table $done $exit1 $exit2
 *     spill its results; return 0                end
 *   end; return 1                                reload its results
 * end; return 2
 * </pre>
 */
final class Outliner {
    private static final int CALL_COST = 40;
    private static final int FORWARD_TARGET_COST = 8;

    /** A branch backwards also polls. */
    private static final int LOOP_TARGET_COST = 24;

    private final SplitFunctionFrame frame;
    private final int maxSequenceCost;
    private final ToIntFunction<ByteString> addFunction;

    /** The last argument adds a body to the module, and returns the new function's index. */
    Outliner(SplitFunctionFrame frame, int maxSequenceCost, ToIntFunction<ByteString> addFunction) {
        this.frame = frame;
        this.maxSequenceCost = maxSequenceCost;
        this.addFunction = addFunction;
    }

    static long costOfBranchingTo(List<Label> targets) {
        return targets.stream()
                .mapToLong(label -> label.isLoop ? LOOP_TARGET_COST : FORWARD_TARGET_COST)
                .sum();
    }

    /** The result is too long only if outlining cannot help, as with a table of many thousands of branches. */
    CodeFragment shorten(List<CodeFragment> sequence) {
        List<CodeFragment> shortest = sequence;
        long before = Long.MAX_VALUE;
        for (long cost = CodeFragment.totalCost(shortest);
                cost > maxSequenceCost && cost < before;
                cost = CodeFragment.totalCost(shortest)) {
            before = cost;
            shortest = outlineRuns(shortest, cost - maxSequenceCost);
        }
        return CodeFragment.join(shortest);
    }

    /** Outlines the longest runs that fit, from the start, until that has saved enough. */
    private List<CodeFragment> outlineRuns(List<CodeFragment> sequence, long excess) {
        var result = new ArrayList<CodeFragment>();
        long saved = 0;
        int from = 0;
        while (from < sequence.size() && saved < excess) {
            int to = from + 1;
            long cost = sequence.get(from).cost();
            while (to < sequence.size() && cost + sequence.get(to).cost() <= maxSequenceCost) {
                cost += sequence.get(to++).cost();
            }
            result.add(outlineIfWorthwhile(CodeFragment.join(sequence.subList(from, to))));
            saved += cost - result.getLast().cost();
            from = to;
        }
        result.addAll(sequence.subList(from, sequence.size()));
        return result;
    }

    private CodeFragment outlineIfWorthwhile(CodeFragment run) {
        List<Label> exits = List.copyOf(run.code().exits());
        CodeFragment before = frame.spill(run.takes());
        CodeFragment after = frame.reload(run.leaves());
        long cost = before.cost() + CALL_COST + costOfBranchingTo(exits) + after.cost();
        if (cost > run.cost() / 2) {
            return run;
        }
        var done = new Label(false, List.of());
        var targets = new ArrayList<>(exits);
        targets.addFirst(done);
        InstructionTree call = InstructionTree.of(
                new WasmEncoder().bytes(Opcodes.CALL).u32(addFunction.applyAsInt(pieceOf(run, exits))));
        InstructionTree code = InstructionTree.of(
                before.code(),
                new InstructionTree.Block(
                        Opcodes.BLOCK,
                        done,
                        InstructionTree.of(call, new InstructionTree.Branch(Opcodes.BR_TABLE, targets))),
                run.fallsThrough() ? after.code() : InstructionTree.instruction(Opcodes.UNREACHABLE));
        return new CodeFragment(code, run.takes(), run.leaves(), cost, run.fallsThrough());
    }

    private ByteString pieceOf(CodeFragment run, List<Label> exits) {
        InstructionTree piece = InstructionTree.of(frame.reload(run.takes()).code(), run.code());
        if (run.fallsThrough()) {
            piece = InstructionTree.of(piece, frame.spill(run.leaves()).code(), returning(0));
        }
        for (int i = 0; i < exits.size(); i++) {
            piece = InstructionTree.of(new InstructionTree.Block(Opcodes.BLOCK, exits.get(i), piece), returning(i + 1));
        }
        return piece.asBody();
    }

    private static InstructionTree returning(int exit) {
        return InstructionTree.of(
                new WasmEncoder().bytes(Opcodes.I32_CONST).s32(exit).bytes(Opcodes.RETURN));
    }
}
