package dev.driftwood.wasm.engine.jvm.split;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.WasmEncoder;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;

/**
 * Instructions as a tree. A branch names its target by identity and not by depth, so a subtree can be moved into another
 * function unchanged. No block here takes or leaves a value.
 */
sealed interface InstructionTree {
    /** What a branch goes to. */
    final class Label {
        final boolean isLoop;

        /** What a branch to it carried in the original function. */
        final List<ValueType> carried;

        Label(boolean isLoop, List<ValueType> carried) {
            this.isLoop = isLoop;
            this.carried = carried;
        }
    }

    /** Encoded instructions that refer to no label. */
    record Verbatim(ByteString bytes) implements InstructionTree {}

    record Sequence(List<InstructionTree> parts) implements InstructionTree {}

    /** A {@code br}, a {@code br_if} or a {@code br_table}, whose default target is the last. */
    record Branch(int opcode, List<Label> targets) implements InstructionTree {}

    /** A {@code block}, a {@code loop} or an {@code if}. The arms of an {@code if} are separated by an {@code else}. */
    record Block(int opcode, Label label, InstructionTree body) implements InstructionTree {}

    static InstructionTree of(WasmEncoder instructions) {
        return new Verbatim(instructions.build());
    }

    static InstructionTree of(InstructionTree... parts) {
        return new Sequence(List.of(parts));
    }

    static InstructionTree instruction(int opcode) {
        return of(new WasmEncoder().bytes(opcode));
    }

    /** The labels outside this code that it may branch to. */
    default SequencedSet<Label> exits() {
        var exits = new LinkedHashSet<Label>();
        collectExits(this, exits);
        return exits;
    }

    /** This code as the body of a function that declares no locals. It must have no exits. */
    default ByteString asBody() {
        var out = new WasmEncoder().u32(0);
        encode(this, new HashMap<>(), out);
        return out.bytes(Opcodes.END).build();
    }

    private static void collectExits(InstructionTree code, SequencedSet<Label> exits) {
        switch (code) {
            case Verbatim _ -> {}
            case Sequence(var parts) -> parts.forEach(part -> collectExits(part, exits));
            case Branch(var _, var targets) -> exits.addAll(targets);
            case Block(var _, var label, var body) -> {
                collectExits(body, exits);
                exits.remove(label);
            }
        }
    }

    /** The map holds the enclosing blocks, each with the number of blocks around it. */
    private static void encode(InstructionTree code, Map<Label, Integer> enclosing, WasmEncoder out) {
        switch (code) {
            case Verbatim(var bytes) -> out.bytes(bytes);
            case Sequence(var parts) -> {
                for (InstructionTree part : parts) {
                    encode(part, enclosing, out);
                }
            }
            case Branch(var opcode, var targets) -> {
                out.bytes(opcode);
                if (opcode == Opcodes.BR_TABLE) {
                    out.u32(targets.size() - 1);
                }
                targets.forEach(label -> out.u32(enclosing.size() - 1 - Objects.requireNonNull(enclosing.get(label))));
            }
            case Block(var opcode, var label, var body) -> {
                enclosing.put(label, enclosing.size());
                encode(body, enclosing, out.bytes(opcode, Opcodes.NO_RESULT));
                enclosing.remove(label);
                out.bytes(Opcodes.END);
            }
        }
    }
}
