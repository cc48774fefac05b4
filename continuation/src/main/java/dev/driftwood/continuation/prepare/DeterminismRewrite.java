package dev.driftwood.continuation.prepare;

import static dev.driftwood.wasm.binary.Consumers.UNKNOWN;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_GET;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_SET;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_TEE;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.Consumers;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.FloatOperations;
import dev.driftwood.wasm.binary.FunctionEncoder;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.TypedInstruction;
import dev.driftwood.wasm.binary.ValueType;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import run.endive.wasm.types.OpCode;

/**
 * Takes out of a module what engines could treat differently: code that can never run, and the choice of a NaN's bits.
 *
 * <p>WebAssembly lets arithmetic give a NaN of any sign and payload, and processors and compilers use that freedom. Here the
 * function behaves as if every such result were the positive quiet NaN without a payload. Instructions that only move bits,
 * such as loads, {@code neg} and {@code copysign}, keep them. A result is left as it is where it goes only to more arithmetic
 * or to a comparison, directly or through a local, since those treat all NaNs alike. The same holds for each lane of a
 * vector, as long as those instructions divide it into the same lanes.
 *
 * <p>A loop without blocks, calls or branches out of it runs all its instructions before it ends. There only its own reads of a
 * local count, and what it last put into the local is made canonical after it. So a sum pays once, and not on every turn.
 */
final class DeterminismRewrite {
    private final List<TypedInstruction> instructions;

    /** For each instruction, the only one that takes its result, if that is known. */
    private final int[] consumers;

    private final FunctionEncoder out;
    private final Map<ValueType, Integer> scratch = new EnumMap<>(ValueType.class);

    /** A local, as a holder of floats of one format. */
    private record Floats(int local, ValueType format) {}

    private DeterminismRewrite(DecodedFunction function) {
        this.instructions = function.instructions();
        this.consumers = Consumers.in(instructions);
        this.out = new FunctionEncoder(function);
    }

    /** The module must not use exceptions. */
    static BinaryModule apply(BinaryModule module) {
        var declarations = ModuleDeclarations.of(module);
        var bodies = new ArrayList<>(module.bodies());
        for (int body = 0; body < bodies.size(); body++) {
            var function = DecodedFunction.of(declarations, declarations.importCount() + body, bodies.get(body));
            if (function.hasDeadCode()
                    || function.instructions().stream()
                            .anyMatch(each -> FloatOperations.formatMadeBy(each.opcode()) != null)) {
                bodies.set(body, new DeterminismRewrite(function).encode());
            }
        }
        return module.withBodies(bodies);
    }

    private ByteString encode() {
        Set<Floats> exposed = exposedBetween(0, instructions.size());
        for (int at = 0; at < instructions.size() - 1; at++) {
            int end = endOfPlainLoop(at);
            if (end == UNKNOWN) {
                copy(at, exposed);
            } else {
                copyLoop(at, end, exposed);
                at = end;
            }
        }
        return out.finish();
    }

    private void copyLoop(int start, int end, Set<Floats> exposedAnywhere) {
        Set<Floats> exposed = exposedBetween(start, end);
        var lastWrites = new HashMap<Integer, Integer>();
        var left = new LinkedHashMap<Integer, ValueType>();
        for (int at = start; at <= end; at++) {
            ValueType format = FloatOperations.formatMadeBy(instructions.get(at).opcode());
            if (!copy(at, exposed) && format != null) {
                left.put(consumers[at], format);
            }
            if (instructions.get(at).opcode() == LOCAL_SET
                    || instructions.get(at).opcode() == LOCAL_TEE) {
                lastWrites.put(instructions.get(at).index(), at);
            }
        }
        left.forEach((consumer, format) -> {
            int local = instructions.get(consumer).index();
            if (consumer.equals(lastWrites.get(local)) && exposedAnywhere.contains(new Floats(local, format))) {
                out.op(LOCAL_GET, local);
                makeCanonical(out.typeOfLocal(local), format);
                out.op(LOCAL_SET, local);
            }
        });
    }

    /** Returns whether it made the instruction's result canonical. */
    private boolean copy(int at, Set<Floats> exposed) {
        TypedInstruction instruction = instructions.get(at);
        out.copy(instruction);
        ValueType format = FloatOperations.formatMadeBy(instruction.opcode());
        if (format == null || !isExposed(at, format, exposed)) {
            return false;
        }
        makeCanonical(instruction.results().getFirst(), format);
        return true;
    }

    private void makeCanonical(ValueType type, ValueType format) {
        int result = scratch.computeIfAbsent(type, out::addLocal);
        out.op(LOCAL_TEE, result).canonicalNan(type, format);
        out.op(LOCAL_GET, result).op(LOCAL_GET, result);
        if (type == ValueType.V128) {
            out.vectorOp(format == ValueType.F32 ? "f32x4.eq" : "f64x2.eq").vectorOp("v128.bitselect");
        } else {
            out.op((format == ValueType.F32 ? OpCode.F32_EQ : OpCode.F64_EQ).opcode())
                    .op(Opcodes.SELECT);
        }
    }

    /** Unknown unless a loop without blocks, calls or branches out of it begins here. */
    private int endOfPlainLoop(int start) {
        if (instructions.get(start).opcode() != Opcodes.LOOP) {
            return UNKNOWN;
        }
        for (int at = start + 1; ; at++) {
            TypedInstruction next = instructions.get(at);
            if (next.opcode() == Opcodes.END) {
                return at;
            }
            boolean mayLeave =
                    next.opcode() == Opcodes.RETURN || !next.targets().stream().allMatch(next.block()::equals);
            if (mayLeave || next.isCall() || Opcodes.opensBlock(next.opcode())) {
                return UNKNOWN;
            }
        }
    }

    /** The locals that these instructions read in a way that could tell two NaNs apart. */
    private Set<Floats> exposedBetween(int start, int end) {
        var exposed = new HashSet<Floats>();
        for (int at = start; at < end; at++) {
            for (ValueType format : List.of(ValueType.F32, ValueType.F64)) {
                if (instructions.get(at).opcode() == LOCAL_GET && !goesToArithmeticOrTest(at, format)) {
                    exposed.add(new Floats(instructions.get(at).index(), format));
                }
            }
        }
        return exposed;
    }

    /** Whether the function might see the bits of this instruction's result. */
    private boolean isExposed(int producer, ValueType format, Set<Floats> exposed) {
        if (consumers[producer] == UNKNOWN) {
            return true;
        }
        TypedInstruction consumer = instructions.get(consumers[producer]);
        boolean isInExposedLocal = exposed.contains(new Floats(consumer.index(), format));
        return switch (consumer.opcode()) {
            case LOCAL_SET -> isInExposedLocal;
            case LOCAL_TEE -> isInExposedLocal || !goesToArithmeticOrTest(consumers[producer], format);
            default -> !goesToArithmeticOrTest(producer, format);
        };
    }

    private boolean goesToArithmeticOrTest(int producer, ValueType format) {
        if (consumers[producer] == UNKNOWN) {
            return false;
        }
        int opcode = instructions.get(consumers[producer]).opcode();
        return opcode == Opcodes.DROP || FloatOperations.treatsNansAlike(opcode, format);
    }
}
