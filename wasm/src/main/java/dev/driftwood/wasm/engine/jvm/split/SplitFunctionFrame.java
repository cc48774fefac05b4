package dev.driftwood.wasm.engine.jvm.split;

import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.WasmEncoder;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The layout of a split function's frame, and the code that accesses it.
 *
 * <pre>
 * | parameters | other locals | transfer slots |
 * </pre>
 *
 * The transfer slots carry operands out of a block, and into or out of a piece. They are written just before control
 * moves and are read just after, so one set of them serves every transfer.
 */
final class SplitFunctionFrame {
    private static final int ACCESS_COST = 16;

    private final int firstGlobal;
    private final List<ValueType> locals;
    private int transferSlots;

    SplitFunctionFrame(int firstGlobal, List<ValueType> locals) {
        this.firstGlobal = firstGlobal;
        this.locals = locals;
    }

    int slots() {
        return locals.size() + transferSlots;
    }

    CodeFragment load(int local) {
        return load(local, locals.get(local));
    }

    CodeFragment store(int local) {
        return store(local, locals.get(local));
    }

    /** Moves operands of these types from the stack to the transfer slots. */
    CodeFragment spill(List<ValueType> types) {
        transferSlots = Math.max(transferSlots, types.size());
        return CodeFragment.join(IntStream.range(0, types.size())
                .mapToObj(i -> store(locals.size() + i, types.get(i)))
                .toList()
                .reversed());
    }

    /** Pushes the operands that were spilled last. */
    CodeFragment reload(List<ValueType> types) {
        transferSlots = Math.max(transferSlots, types.size());
        return CodeFragment.join(IntStream.range(0, types.size())
                .mapToObj(i -> load(locals.size() + i, types.get(i)))
                .toList());
    }

    private CodeFragment load(int slot, ValueType type) {
        return new CodeFragment(access(Opcodes.GLOBAL_GET, slot, type), List.of(), List.of(type), ACCESS_COST, true);
    }

    private CodeFragment store(int slot, ValueType type) {
        return new CodeFragment(access(Opcodes.GLOBAL_SET, slot, type), List.of(type), List.of(), ACCESS_COST, true);
    }

    /** The inverse of {@link SplitModule#slotOf}. */
    private InstructionTree access(int opcode, int slot, ValueType type) {
        return InstructionTree.of(
                new WasmEncoder().bytes(opcode).u32(firstGlobal + slot * ValueType.NUMBERS.size() + type.index));
    }
}
