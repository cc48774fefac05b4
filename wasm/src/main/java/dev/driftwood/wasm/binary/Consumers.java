package dev.driftwood.wasm.binary;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Finds, for each instruction, the only one that takes its result. */
public final class Consumers {
    /** For a value that a branch may carry, or that is a block's result. */
    public static final int UNKNOWN = -1;

    private Consumers() {}

    public static int[] in(List<TypedInstruction> instructions) {
        int[] consumers = new int[instructions.size()];
        Arrays.fill(consumers, UNKNOWN);
        var producers = new ArrayList<Integer>();
        for (int at = 0; at < instructions.size(); at++) {
            TypedInstruction instruction = instructions.get(at);
            while (producers.size() < instruction.stack().height()) {
                producers.add(UNKNOWN);
            }
            for (int left = instruction.operands(); left > 0; left--) {
                int producer = producers.removeLast();
                if (producer != UNKNOWN) {
                    consumers[producer] = at;
                }
            }
            int kept = switch (instruction.opcode()) {
                case Opcodes.ELSE, Opcodes.END -> instruction.block().base().height();
                case Opcodes.BR_IF ->
                    producers.size()
                            - instruction.targets().getFirst().carried().size();
                default -> producers.size();
            };
            producers.subList(kept, producers.size()).clear();
            if (instruction.results().size() == 1) {
                producers.add(at);
            }
        }
        return consumers;
    }
}
