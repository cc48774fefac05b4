package dev.driftwood.wasm.engine.jvm.vector;

import static dev.driftwood.wasm.binary.Opcodes.LOCAL_GET;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_SET;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_TEE;
import static dev.driftwood.wasm.binary.ValueType.I32;
import static dev.driftwood.wasm.binary.ValueType.I64;
import static dev.driftwood.wasm.binary.ValueType.V128;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.FunctionEncoder;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.Signature;
import dev.driftwood.wasm.binary.TypedInstruction;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.VectorOpcode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import run.endive.wasm.types.OpCode;

/**
 * Rewrites each vector as two {@code i64}, with the low half first: on the operand stack, in locals and in types. An operation
 * moves its operands to scratch locals, and computes each half of its result with {@link ScalarCode}.
 *
 * <p>This is not part of the sandbox's wall. The result is validated and compiled like any other module.
 */
public final class VectorLowering {
    private static final long MAX_OFFSET = 0xFFFF_FFFFL;

    /** The scratch local that holds no operand. */
    private static final int SPARE = -1;

    private record Scratch(int input, ValueType type) {}

    private final ModuleDeclarations module;
    private final LoweredDeclarations lowered;
    private final DecodedFunction function;
    private final FunctionEncoder out;

    /** The new index of each local, or of its low half. */
    private final int[] renumbered;

    private final Map<Scratch, Integer> scratch = new HashMap<>();

    private VectorLowering(ModuleDeclarations module, LoweredDeclarations lowered, DecodedFunction function) {
        this.module = module;
        this.lowered = lowered;
        this.function = function;
        renumbered = new int[function.locals().size()];
        var locals = new ArrayList<ValueType>();
        for (int local = 0; local < renumbered.length; local++) {
            renumbered[local] = locals.size();
            locals.addAll(LoweredDeclarations.inHalves(List.of(function.locals().get(local))));
            if (local == function.signature().parameters().size() - 1) {
                locals.addAll(lowered.paddingOf(function.signature()));
            }
        }
        out = new FunctionEncoder(
                new DecodedFunction(lowered.lowered(function.signature()), locals, function.body(), List.of(), false));
    }

    /** The module must have no exceptions and no vectors in globals. Its functions keep their indices. */
    public static BinaryModule apply(BinaryModule binary) {
        var module = ModuleDeclarations.of(binary);
        var lowered = new LoweredDeclarations(module);
        var bodies = new ArrayList<>(binary.bodies());
        for (int body = 0; body < bodies.size(); body++) {
            var function = DecodedFunction.of(module, module.importCount() + body, bodies.get(body));
            if (function.hasVectors() || function.hasDeadCode()) {
                bodies.set(body, new VectorLowering(module, lowered, function).encode());
            }
        }
        return lowered.applyTo(binary.withBodies(bodies));
    }

    private ByteString encode() {
        function.beforeItsEnd().forEach(this::lower);
        return out.finish();
    }

    private void lower(TypedInstruction instruction) {
        int opcode = instruction.opcode();
        if (instruction.isVector()) {
            lowerVector(instruction, instruction.vectorOpcode());
        } else if (opcode >= LOCAL_GET && opcode <= LOCAL_TEE) {
            accessLocal(opcode, instruction.index());
        } else if (Opcodes.opensBlock(opcode) && instruction.block().results().contains(V128)) {
            out.open(
                    opcode,
                    instruction.block(),
                    lowered.typeOfBlock(instruction.block().results()));
        } else if (instruction.isCall()) {
            call(instruction);
        } else if (opcode == Opcodes.DROP && instruction.stack().top(1).contains(V128)) {
            out.op(opcode).op(opcode);
        } else if ((opcode == Opcodes.SELECT || opcode == Opcodes.SELECT_TYPED)
                && instruction.results().contains(V128)) {
            int[] inputs = pop(List.of(V128, V128, I32));
            for (int half = 0; half < 2; half++) {
                out.op(LOCAL_GET, inputs[half]).op(LOCAL_GET, inputs[2 + half]);
                out.op(LOCAL_GET, inputs[4]).op(Opcodes.SELECT);
            }
        } else {
            out.copy(instruction);
        }
    }

    private void accessLocal(int opcode, int local) {
        int low = renumbered[local];
        if (function.locals().get(local) != V128) {
            out.op(opcode, low);
            return;
        }
        if (opcode != LOCAL_GET) {
            out.op(LOCAL_SET, low + 1);
        }
        out.op(opcode, low);
        if (opcode != LOCAL_SET) {
            out.op(LOCAL_GET, low + 1);
        }
    }

    private void call(TypedInstruction call) {
        boolean isDirect = call.opcode() == Opcodes.CALL;
        List<ValueType> padding = lowered.paddingOf(
                isDirect ? module.signatureOf(call.index()) : module.types().get(call.index()));
        if (isDirect || padding.isEmpty()) {
            out.zeros(padding);
        } else {
            int place = pop(List.of(I32))[0];
            out.zeros(padding).op(LOCAL_GET, place);
        }
        out.copy(call);
    }

    private void lowerVector(TypedInstruction instruction, VectorOpcode opcode) {
        long offset = instruction.immediate();
        // An access that ends beyond 4 GiB traps, wherever exactly it lies.
        long highOffset = Math.min(offset + Long.BYTES, MAX_OFFSET);
        switch (opcode.operation()) {
            case "CONST" -> {
                ByteBuffer bits = instruction.literal().asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
                out.longConstant(bits.getLong()).longConstant(bits.getLong());
            }
            case "LOAD" -> {
                int address = scratch(0, I32);
                out.op(LOCAL_TEE, address).access(OpCode.I64_LOAD, offset);
                out.op(LOCAL_GET, address).access(OpCode.I64_LOAD, highOffset);
            }
            case "STORE" -> {
                // The high half goes first, so a store that traps writes nothing.
                int[] inputs = pop(opcode.parameters());
                out.op(LOCAL_GET, inputs[0]).op(LOCAL_GET, inputs[3]).access(OpCode.I64_STORE, highOffset);
                out.op(LOCAL_GET, inputs[0]).op(LOCAL_GET, inputs[2]).access(OpCode.I64_STORE, offset);
            }
            default -> {
                if (opcode.accessesMemory()) {
                    accessPart(instruction, opcode);
                } else {
                    operate(instruction, opcode.parameters(), opcode.results());
                }
            }
        }
    }

    private void accessPart(TypedInstruction instruction, VectorOpcode opcode) {
        ValueType number = opcode.accessType();
        boolean isNarrow = opcode.accessBytes() < Integer.BYTES;
        String bits = isNarrow ? Integer.toString(opcode.accessBytes() * Byte.SIZE) : "";
        if (opcode.results().isEmpty()) {
            operate(instruction, List.of(V128), List.of(number));
            out.access(OpCode.valueOf(number + "_STORE" + bits), instruction.immediate());
            return;
        }
        boolean isIntoLane = opcode.parameters().contains(V128);
        if (isIntoLane) {
            int[] inputs = pop(opcode.parameters());
            out.op(LOCAL_GET, inputs[2]).op(LOCAL_GET, inputs[3]).op(LOCAL_GET, inputs[0]);
        }
        out.access(OpCode.valueOf(number + "_LOAD" + bits + (isNarrow ? "_U" : "")), instruction.immediate());
        operate(instruction, isIntoLane ? List.of(V128, number) : List.of(number), List.of(V128));
    }

    private void operate(TypedInstruction instruction, List<ValueType> operands, List<ValueType> results) {
        int[] inputs = pop(operands);
        for (int half = 0; half < (results.contains(V128) ? 2 : 1); half++) {
            var routine = lowered.routine(
                    instruction.vectorOpcode(), new Signature(operands, results), instruction.literal(), half);
            if (routine.isInLine()) {
                out.instructions(routine.code().encode(input -> inputs[input], scratch(SPARE, I64)));
            } else {
                routine.inputs().forEach(input -> out.op(LOCAL_GET, inputs[input]));
                out.op(Opcodes.CALL, routine.function());
            }
        }
    }

    /** Returns the scratch locals that now hold them, as {@link ScalarCode#inputs} numbers them. */
    private int[] pop(List<ValueType> operands) {
        int[] inputs = new int[2 * operands.size()];
        for (int input = inputs.length - 1; input >= 0; input--) {
            ValueType type = operands.get(input / 2);
            if (type == V128 || input % 2 == 0) {
                inputs[input] = scratch(input, type == V128 ? I64 : type);
                out.op(LOCAL_SET, inputs[input]);
            }
        }
        return inputs;
    }

    private int scratch(int input, ValueType type) {
        return scratch.computeIfAbsent(new Scratch(input, type), _ -> out.addLocal(type));
    }
}
