package dev.driftwood.wasm.engine.aot;

import java.util.List;
import org.jspecify.annotations.Nullable;
import run.endive.wasm.types.OpCode;

/** One line of a function's C, with what {@link BoundsCheckOptimizer} needs to know of it. Operands are variables or constants. */
sealed interface CStatement {
    String c();

    /** Neither traps nor jumps, and changes one variable. The operation of a plain copy is {@code LOCAL_SET}. */
    record Assignment(String c, String target, OpCode operation, List<String> operands) implements CStatement {
        /** Of a value that nothing is known about. */
        static Assignment of(String target, String source) {
            return new Assignment(target + " = " + source + ";", target, OpCode.NOP, List.of());
        }

        static Assignment copy(String target, String source) {
            return new Assignment(target + " = " + source + ";", target, OpCode.LOCAL_SET, List.of(source));
        }
    }

    /**
     * A load into the variable {@code value}, or a store of it, with a check of its own.
     *
     * @param kind the first letter of the type in memory, which is {@code u}, {@code s}, {@code f} or {@code v}
     */
    record Access(boolean isLoad, String value, char kind, int bits, String address, long offset)
            implements CStatement {
        long end() {
            return offset + bits / Byte.SIZE;
        }

        @Override
        public String c() {
            String start = "(u64)(u32)" + address;
            return "DW_CHECK(" + start + " + " + end() + "); "
                    + unchecked(start).c();
        }

        /** The same without a check, at another expression for its address. */
        Assignment unchecked(String at) {
            String cell = "DW_AT(" + at + " + " + offset + ").as_" + kind + bits;
            return isLoad ? Assignment.of(value, cell) : Assignment.of(cell, value);
        }
    }

    record Label(String name, boolean isLoop) implements CStatement {
        @Override
        public String c() {
            return name + (isLoop ? ": DW_POLL;" : ":;");
        }
    }

    /**
     * Does nothing but go to one of the labels, or to the next statement.
     *
     * @param condition if it has one label, and goes there exactly when an operand is not zero, that operand
     */
    record Jump(String c, List<String> labels, @Nullable String condition) implements CStatement {}

    record Other(String c) implements CStatement {}
}
