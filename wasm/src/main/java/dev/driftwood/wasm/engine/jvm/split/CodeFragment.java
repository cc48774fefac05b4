package dev.driftwood.wasm.engine.jvm.split;

import dev.driftwood.wasm.binary.ValueType;
import java.util.ArrayList;
import java.util.List;

/**
 * Code with its effect on the operand stack. Both lists of types end with the top of the stack.
 *
 * @param cost a generous estimate of the JVM bytecode that it becomes, in bytes
 * @param fallsThrough false if it ends in a branch or a trap, in which case it leaves nothing
 */
record CodeFragment(
        InstructionTree code, List<ValueType> takes, List<ValueType> leaves, long cost, boolean fallsThrough) {
    /** The fragments one after another. Only the last may fail to fall through. */
    static CodeFragment join(List<CodeFragment> fragments) {
        var takesTopFirst = new ArrayList<ValueType>();
        var leaves = new ArrayList<ValueType>();
        for (CodeFragment fragment : fragments) {
            for (ValueType taken : fragment.takes.reversed()) {
                if (leaves.isEmpty()) {
                    takesTopFirst.add(taken);
                } else {
                    leaves.removeLast();
                }
            }
            leaves.addAll(fragment.leaves);
        }
        boolean fallsThrough = fragments.isEmpty() || fragments.getLast().fallsThrough;
        return new CodeFragment(
                new InstructionTree.Sequence(
                        fragments.stream().map(CodeFragment::code).toList()),
                takesTopFirst.reversed(),
                fallsThrough ? leaves : List.of(),
                totalCost(fragments),
                fallsThrough);
    }

    static long totalCost(List<CodeFragment> fragments) {
        return fragments.stream().mapToLong(CodeFragment::cost).sum();
    }
}
