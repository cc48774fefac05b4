package dev.driftwood.wasm.engine.aot;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.LaneType;
import dev.driftwood.wasm.binary.TypedInstruction;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.VectorOpcode;
import dev.driftwood.wasm.engine.aot.CStatement.Access;
import dev.driftwood.wasm.engine.aot.CStatement.Assignment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The C for each vector instruction, in the terms of {@code vectors.h}. Only an {@link Access} reaches memory. */
final class CVectorOperators {
    static final Set<String> COMPARISONS = Set.of("EQ", "NE", "LT", "GT", "LE", "GE");

    private CVectorOperators() {}

    /** Takes the instruction's operands from the stack, and pushes its result. */
    static List<CStatement> apply(TypedInstruction instruction, COperandStack stack) {
        VectorOpcode opcode = instruction.vectorOpcode();
        if (opcode.operation().equals("CONST")) {
            ByteBuffer bits = instruction.literal().asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
            stack.push(ValueType.V128, "((v128){0x%xu, 0x%xu})".formatted(bits.getLong(), bits.getLong()));
            return List.of();
        }
        List<String> operands = stack.pop(instruction.operands());
        var arguments = new ArrayList<String>();
        for (int i = 0; i < operands.size(); i++) {
            boolean isVector = opcode.parameters().get(i) == ValueType.V128;
            arguments.add(isVector ? asOperand(opcode, operands.get(i)) : operands.get(i));
        }
        if (opcode.accessesMemory()) {
            return access(instruction, arguments.removeFirst(), arguments, stack);
        }
        ValueType type = opcode.results().getFirst();
        return List.of(operate(instruction, type, stack.pushSlot(type), arguments));
    }

    private static List<CStatement> access(
            TypedInstruction instruction, String address, List<String> arguments, COperandStack stack) {
        VectorOpcode opcode = instruction.vectorOpcode();
        boolean isLoad = !opcode.results().isEmpty();
        String vector = isLoad ? stack.pushSlot(ValueType.V128) : arguments.getFirst();
        int bits = opcode.accessBytes() * Byte.SIZE;
        if (opcode.accessType() == ValueType.V128) {
            return List.of(new Access(isLoad, vector, 'v', bits, address, instruction.immediate()));
        }
        String number = stack.slot(instruction.stack().height(), opcode.accessType());
        var access = new Access(isLoad, number, 'u', bits, address, instruction.immediate());
        if (!isLoad) {
            return List.of(operate(instruction, opcode.accessType(), number, arguments), access);
        }
        arguments.add(opcode.operation().equals("EXTEND_LOW") ? asOperand(opcode, "(v128){" + number + "}") : number);
        return List.of(access, operate(instruction, ValueType.V128, vector, arguments));
    }

    private static CStatement operate(
            TypedInstruction instruction, ValueType type, String target, List<String> arguments) {
        VectorOpcode opcode = instruction.vectorOpcode();
        boolean comparesFloats = opcode.lanes().isFloat() && COMPARISONS.contains(opcode.operation());
        var c = new StringBuilder("(" + COperandStack.cType(type) + ")DW_V_" + opcode.operation());
        c.append('(').append(cType(opcode.lanes(), opcode.isSigned()));
        for (int i = 0; i < arguments.size(); i++) {
            String argument = arguments.get(i);
            c.append(", ").append(comparesFloats && i == 1 ? "DW_OPAQUE_VECTOR(" + argument + ")" : argument);
        }
        ByteString lanes = instruction.literal();
        lanes.forEach(lane -> c.append(", ").append(lane));
        return Assignment.of(target, c + ")");
    }

    private static String asOperand(VectorOpcode opcode, String vector) {
        boolean isSigned = opcode.isSigned() || opcode.operation().equals("NARROW");
        return "((" + cType(opcode.operandLanes(), isSigned) + ")" + vector + ")";
    }

    private static String cType(LaneType lanes, boolean isSigned) {
        return "dw_" + (lanes.isFloat() ? "f" : isSigned ? "s" : "u") + lanes.bits + "x" + lanes.count();
    }
}
