package dev.driftwood.wasm.binary;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import run.endive.wasm.types.OpCode;

/** Writes a new body for a function, from its own instructions and from others. */
public final class FunctionEncoder {
    private final WasmEncoder code = new WasmEncoder();
    private final int parameterCount;
    private final List<ValueType> locals;

    /** The open blocks with the innermost last, and the place of each in that list. */
    private final List<ControlBlock> blocks = new ArrayList<>();

    private final Map<ControlBlock, Integer> depths = new HashMap<>();

    /** It starts with the function's locals, inside the function's own block. */
    public FunctionEncoder(DecodedFunction original) {
        parameterCount = original.signature().parameters().size();
        locals = new ArrayList<>(original.locals());
        enter(original.body());
    }

    public int addLocal(ValueType type) {
        locals.add(type);
        return locals.size() - 1;
    }

    public ValueType typeOfLocal(int local) {
        return locals.get(local);
    }

    /** Writes the instruction as it was, but for the depths of its targets. */
    public FunctionEncoder copy(TypedInstruction instruction) {
        switch (instruction.opcode()) {
            case Opcodes.BLOCK, Opcodes.LOOP, Opcodes.IF, Opcodes.TRY ->
                open(instruction.opcode(), instruction.block());
            case Opcodes.END -> end();
            case Opcodes.BR, Opcodes.BR_IF, Opcodes.BR_TABLE, Opcodes.RETHROW ->
                branch(instruction.opcode(), instruction.targets());
            case Opcodes.DELEGATE -> {
                depths.remove(blocks.removeLast());
                branch(Opcodes.DELEGATE, instruction.targets());
            }
            default -> code.bytes(instruction.bytes());
        }
        return this;
    }

    public FunctionEncoder open(int opcode, ControlBlock block) {
        return open(opcode, block, block.encodedType);
    }

    /** Gives the block another type, by its index. */
    public FunctionEncoder open(int opcode, ControlBlock block, int type) {
        code.bytes(opcode).s32(type);
        enter(block);
        return this;
    }

    public ControlBlock innermost() {
        return blocks.getLast();
    }

    public FunctionEncoder end() {
        depths.remove(blocks.removeLast());
        return op(Opcodes.END);
    }

    public FunctionEncoder branch(int opcode, ControlBlock target) {
        return branch(opcode, List.of(target));
    }

    public FunctionEncoder branch(int opcode, List<ControlBlock> targets) {
        code.bytes(opcode);
        if (opcode == Opcodes.BR_TABLE) {
            code.u32(targets.size() - 1);
        }
        targets.forEach(target -> code.u32(blocks.size() - 1 - Objects.requireNonNull(depths.get(target))));
        return this;
    }

    public FunctionEncoder op(int opcode) {
        code.bytes(opcode);
        return this;
    }

    /** An instruction that names a local, a global or a function. */
    public FunctionEncoder op(int opcode, int index) {
        code.bytes(opcode).u32(index);
        return this;
    }

    public FunctionEncoder constant(int value) {
        code.bytes(Opcodes.I32_CONST).s32(value);
        return this;
    }

    public FunctionEncoder zeros(List<ValueType> types) {
        types.forEach(type -> code.bytes(type.zero()));
        return this;
    }

    public FunctionEncoder longConstant(long value) {
        code.opcode(OpCode.I64_CONST).s64(value);
        return this;
    }

    /** Encoded instructions that open no block and name none. */
    public FunctionEncoder instructions(ByteString encoded) {
        code.bytes(encoded);
        return this;
    }

    public FunctionEncoder vectorOp(String name, int... lanes) {
        code.opcode(VectorOpcodes.named(name)).bytes(lanes);
        return this;
    }

    /** Pushes the positive quiet NaN of a format without a payload, or a vector of them. */
    public FunctionEncoder canonicalNan(ValueType type, ValueType format) {
        code.bytes(type.beginConstant().build());
        for (int lane = 0; lane < type.bytes() / format.bytes(); lane++) {
            code.bytes(new int[format.bytes() - 2]).bytes(format == ValueType.F32 ? 0xC0 : 0xF8, 0x7F);
        }
        return this;
    }

    public FunctionEncoder load(ValueType type, int offset) {
        return (type == ValueType.V128 ? vectorOp("v128.load") : op(Opcodes.I32_LOAD + type.index)).offset(offset);
    }

    public FunctionEncoder store(ValueType type, int offset) {
        return (type == ValueType.V128 ? vectorOp("v128.store") : op(Opcodes.I32_STORE + type.index)).offset(offset);
    }

    public FunctionEncoder access(OpCode loadOrStore, long offset) {
        return op(loadOrStore.opcode()).offset((int) offset);
    }

    private FunctionEncoder offset(int unsigned) {
        code.bytes(0).u32(unsigned);
        return this;
    }

    /** Closes the function's own block. */
    public ByteString finish() {
        end();
        assert blocks.isEmpty();
        var groups = new ArrayList<ByteString>();
        for (int from = parameterCount, to = from; from < locals.size(); from = to) {
            while (to < locals.size() && locals.get(to) == locals.get(from)) {
                to++;
            }
            groups.add(new WasmEncoder()
                    .u32(to - from)
                    .bytes(locals.get(from).code())
                    .build());
        }
        return ByteString.copyFrom(
                new WasmEncoder().vector(groups).bytes(code.build()).build().toByteArray());
    }

    private void enter(ControlBlock block) {
        depths.put(block, blocks.size());
        blocks.add(block);
    }
}
