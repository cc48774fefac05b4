package dev.driftwood.wasm.engine.aot;

import static dev.driftwood.wasm.binary.ValueType.F32;
import static dev.driftwood.wasm.binary.ValueType.F64;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.Consumers;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.FloatOperations;
import dev.driftwood.wasm.binary.LiveLocals;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.TypedInstruction;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.VectorOpcode;
import dev.driftwood.wasm.binary.VectorOpcodes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import run.endive.wasm.types.OpCode;

/**
 * Finds the choices by which preparing makes a NaN canonical, {@code x == x ? x : NaN}, and among them those that nothing can notice.
 *
 * <p>Leaving one out turns a NaN into another NaN. That is unnoticed if, on every path, the value or lane is only moved whole, or
 * changes its sign, until it is dropped or meets an instruction that treats all NaNs alike. Any other use exposes it, and so does
 * pausing, which stores the live locals. So every engine still gives the same bits.
 *
 * <p>Preparing cannot leave out more itself, because saved continuations name their code by the hash of what it wrote.
 */
final class NanChecks {
    private static final List<ValueType> FORMATS = List.of(F32, F64);

    /** The instructions before the choice: {@code local.tee x}, the NaN, {@code local.get x} twice, and the comparison. */
    private static final int PRELUDE = 5;

    private static final int BITSELECT = VectorOpcodes.named("v128.bitselect").opcode();
    private static final Set<String> MOVES_OF_FLOATS =
            Set.of("ABS", "NEG", "PMIN", "PMAX", "SPLAT", "EXTRACT_LANE", "REPLACE_LANE");

    private final List<TypedInstruction> instructions;
    private final int[] consumers;

    /** By place and format, whether an instruction exposes its operands. */
    private final BitSet exposing = new BitSet();

    NanChecks(DecodedFunction function) {
        instructions = function.instructions();
        consumers = Consumers.in(instructions);
        if (IntStream.range(0, instructions.size()).anyMatch(place -> formatAt(place) != null)) {
            LiveLocals.solve(function, (place, live) -> FORMATS.forEach(format -> stepBack(place, format, live)));
        }
    }

    /** The format of the floats that the instruction makes canonical, or null if it is no such choice. */
    @Nullable
    ValueType formatAt(int place) {
        int opcode = instructions.get(place).opcode();
        if (place < PRELUDE || (opcode != Opcodes.SELECT && opcode != BITSELECT)) {
            return null;
        }
        List<TypedInstruction> prelude = instructions.subList(place - PRELUDE, place);
        TypedInstruction tee = prelude.getFirst();
        boolean comparesWithItself = tee.opcode() == Opcodes.LOCAL_TEE
                && prelude.subList(2, 4).stream()
                        .allMatch(get -> get.opcode() == Opcodes.LOCAL_GET && get.index() == tee.index());
        for (ValueType format : FORMATS) {
            if (comparesWithItself
                    && prelude.getLast().opcode() == equalityOf(format, opcode == BITSELECT)
                    && isCanonicalNan(prelude.get(1), format)) {
                return format;
            }
        }
        return null;
    }

    boolean isResultExposed(int place, ValueType format) {
        return consumers[place] == Consumers.UNKNOWN || exposing.get(bit(consumers[place], format));
    }

    /** A local is live in a format while its value may yet be exposed. */
    private void stepBack(int place, ValueType format, BitSet live) {
        TypedInstruction instruction = instructions.get(place);
        boolean exposes = switch (instruction.opcode()) {
            case Opcodes.LOCAL_GET -> {
                if (isResultExposed(place, format)) {
                    live.set(bit(instruction.index(), format));
                }
                yield false;
            }
            case Opcodes.LOCAL_SET, Opcodes.LOCAL_TEE -> {
                boolean wasLive = live.get(bit(instruction.index(), format));
                live.clear(bit(instruction.index(), format));
                yield wasLive || (instruction.opcode() == Opcodes.LOCAL_TEE && isResultExposed(place, format));
            }
            case Opcodes.DROP -> false;
            default ->
                formatAt(place) != format
                        && !FloatOperations.treatsNansAlike(instruction.opcode(), format)
                        && (!onlyMoves(place, format) || isResultExposed(place, format));
        };
        exposing.set(bit(place, format), exposes);
    }

    /** Whether each float of its result is one of its operands', but for the sign, and chosen whatever a NaN's bits are. */
    private boolean onlyMoves(int place, ValueType format) {
        TypedInstruction instruction = instructions.get(place);
        int opcode = instruction.opcode();
        if (!instruction.isVector()) {
            return opcode == Opcodes.SELECT
                    || opcode == (format == F32 ? OpCode.F32_ABS : OpCode.F64_ABS).opcode()
                    || opcode == (format == F32 ? OpCode.F32_NEG : OpCode.F64_NEG).opcode();
        }
        VectorOpcode vector = instruction.vectorOpcode();
        return switch (vector.operation()) {
            case "SHUFFLE" -> movesWholeLanes(instruction.literal(), format.bytes());
            case "BITSELECT" -> makesMaskOfWholeLanes(instructions.get(place - 1), format);
            default -> vector.lanes().scalar == format && MOVES_OF_FLOATS.contains(vector.operation());
        };
    }

    private static boolean movesWholeLanes(ByteString sources, int laneBytes) {
        return IntStream.range(0, sources.size())
                .allMatch(at ->
                        sources.byteAt(at) == (sources.byteAt(at - at % laneBytes) & -laneBytes) + at % laneBytes);
    }

    private static boolean makesMaskOfWholeLanes(TypedInstruction instruction, ValueType format) {
        return instruction.isVector()
                && CVectorOperators.COMPARISONS.contains(
                        instruction.vectorOpcode().operation())
                && instruction.vectorOpcode().lanes().bits >= format.bytes() * Byte.SIZE;
    }

    private static int equalityOf(ValueType format, boolean isOfVectors) {
        return isOfVectors
                ? VectorOpcodes.named(format == F32 ? "f32x4.eq" : "f64x2.eq").opcode()
                : (format == F32 ? OpCode.F32_EQ : OpCode.F64_EQ).opcode();
    }

    private static boolean isCanonicalNan(TypedInstruction constant, ValueType format) {
        long nan = format == F32 ? Float.floatToRawIntBits(Float.NaN) : Double.doubleToRawLongBits(Double.NaN);
        if (!constant.isVector()) {
            return constant.opcode() == (format == F32 ? OpCode.F32_CONST : OpCode.F64_CONST).opcode()
                    && constant.immediate() == nan;
        }
        long half = format == F32 ? nan << Integer.SIZE | nan : nan;
        ByteBuffer bits = constant.literal().asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        return constant.vectorOpcode().operation().equals("CONST") && bits.getLong() == half && bits.getLong() == half;
    }

    private static int bit(int index, ValueType format) {
        return index * FORMATS.size() + FORMATS.indexOf(format);
    }
}
