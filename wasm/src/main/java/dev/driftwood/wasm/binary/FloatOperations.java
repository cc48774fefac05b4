package dev.driftwood.wasm.binary;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import run.endive.wasm.types.OpCode;

/** Which instructions can make a NaN, and which cannot tell one from another. A format is the type of a float or a lane. */
public final class FloatOperations {
    private static final String SCALAR_ARITHMETIC =
            "F(32|64)_(ADD|SUB|MUL|DIV|MIN|MAX|SQRT|CEIL|FLOOR|TRUNC|NEAREST|DEMOTE_F64|PROMOTE_F32)";
    private static final String VECTOR_ARITHMETIC =
            "ADD|SUB|MUL|DIV|FMIN|FMAX|SQRT|CEIL|FLOOR|TRUNC|NEAREST|DEMOTE_ZERO|PROMOTE_LOW|RELAXED_N?MADD";

    /** The format of the floats that each of these instructions makes. */
    private static final Map<Integer, ValueType> ARITHMETIC =
            formats(SCALAR_ARITHMETIC, shape -> shape.results().getFirst(), VectorOpcode::lanes, VECTOR_ARITHMETIC);

    /** The format of the floats that each of these reads, without telling one NaN from another. */
    private static final Map<Integer, ValueType> ARITHMETIC_AND_TESTS = formats(
            SCALAR_ARITHMETIC + "|F(32|64)_(EQ|NE|LT|GT|LE|GE)|I(32|64)_TRUNC_.*",
            shape -> shape.parameters().getFirst(),
            VectorOpcode::operandLanes,
            VECTOR_ARITHMETIC + "|EQ|NE|LT|GT|LE|GE|.*TRUNC.*");

    private FloatOperations() {}

    /** Null unless the instruction is arithmetic on floats. */
    public static @Nullable ValueType formatMadeBy(int opcode) {
        return ARITHMETIC.get(opcode);
    }

    public static boolean treatsNansAlike(int opcode, ValueType format) {
        return ARITHMETIC_AND_TESTS.get(opcode) == format;
    }

    private static Map<Integer, ValueType> formats(
            String scalarNames,
            Function<Opcodes.Shape, ValueType> formatOf,
            Function<VectorOpcode, LaneType> lanesOf,
            String vectorOperations) {
        var formats = new HashMap<Integer, ValueType>();
        Arrays.stream(OpCode.values())
                .filter(each -> each.name().matches(scalarNames))
                .forEach(each -> formats.put(each.opcode(), formatOf.apply(Opcodes.shapeOf(each.opcode()))));
        VectorOpcodes.ALL.stream()
                .filter(each ->
                        lanesOf.apply(each).isFloat() && each.operation().matches(vectorOperations))
                .forEach(each -> formats.put(each.opcode(), lanesOf.apply(each).scalar));
        return formats;
    }
}
