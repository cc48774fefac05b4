package dev.driftwood.continuation.engine.jvm.split;

import dev.driftwood.continuation.binary.ValueType;
import java.util.ArrayList;
import java.util.List;

/**
 * Code with its effect on the operand stack. Both lists of types end with the top of the stack.
 *
 * @param cost a generous estimate of the JVM bytecode that it becomes, in bytes
 * @param fallsThrough false if it ends in a branch or a trap, in which case it leaves nothing
 */
record Fragment(Code code, List<ValueType> takes, List<ValueType> leaves, long cost, boolean fallsThrough) {
    /** The fragments one after another. Only the last may fail to fall through. */
    static Fragment join(List<Fragment> fragments) {
        var takesTopFirst = new ArrayList<ValueType>();
        var leaves = new ArrayList<ValueType>();
        for (Fragment fragment : fragments) {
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
        return new Fragment(
                new Code.Sequence(fragments.stream().map(Fragment::code).toList()),
                takesTopFirst.reversed(),
                fallsThrough ? leaves : List.of(),
                totalCost(fragments),
                fallsThrough);
    }

    static long totalCost(List<Fragment> fragments) {
        return fragments.stream().mapToLong(Fragment::cost).sum();
    }
}
