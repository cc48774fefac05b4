package dev.driftwood.wasm.engine.aot;

import dev.driftwood.wasm.binary.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The operand stack of a function that is being translated, as C. Each height and type has a variable of its own, called
 * a <em>slot</em>. A constant or a local is not copied to its slot until it has to be, which halves the statements that
 * clang must read.
 */
final class COperandStack {
    /** Only so many operands at the top may be outside their slots, so that a hostile stack is never searched. */
    private static final int MAX_DEFERRED = 16;

    private record Operand(ValueType type, String c) {}

    private final List<Operand> stack = new ArrayList<>();
    private final List<CStatement> statements;

    /** The slots and the locals that have been used. */
    private final SortedMap<String, ValueType> variables = new TreeMap<>();

    /** Copies are added to these statements. */
    COperandStack(List<CStatement> statements) {
        this.statements = statements;
    }

    static String cType(ValueType type) {
        return switch (type) {
            case I32 -> "u32";
            case I64 -> "u64";
            case F32 -> "f32";
            case F64 -> "f64";
            case V128 -> "v128";
            case FUNCREF, EXTERNREF -> throw new IllegalArgumentException("no prepared module has a reference");
        };
    }

    /** Only a constant of the type {@code i32} begins with a digit. */
    static String constant(ValueType type, long bits) {
        String number = type.bytes() == Integer.BYTES
                ? Integer.toUnsignedString((int) bits) + "u"
                : "((u64)" + Long.toUnsignedString(bits) + "u)";
        if (type == ValueType.I32 || type == ValueType.I64) {
            return number;
        }
        boolean isNan =
                Double.isNaN(type == ValueType.F32 ? Float.intBitsToFloat((int) bits) : Double.longBitsToDouble(bits));
        return "__builtin_bit_cast(" + cType(type) + ", " + (isNan ? "DW_OPAQUE(" + number + ")" : number) + ")";
    }

    static LinearExpression asSum(String operand) {
        return Character.isDigit(operand.charAt(0))
                ? LinearExpression.of(Integer.parseUnsignedInt(operand, 0, operand.length() - 1, 10))
                : LinearExpression.of(operand);
    }

    SortedMap<String, ValueType> variables() {
        return variables;
    }

    String local(int index, ValueType type) {
        return variable("l" + index, type);
    }

    String slot(int height, ValueType type) {
        return variable("ijfdv".charAt(type.index) + "_" + height, type);
    }

    /** Pushes a constant or a local. */
    void push(ValueType type, String c) {
        stack.add(new Operand(type, c));
        if (stack.size() > MAX_DEFERRED) {
            moveToSlot(stack.size() - 1 - MAX_DEFERRED);
        }
    }

    /** Returns the slot, which the caller must assign. */
    String pushSlot(ValueType type) {
        String slot = slot(stack.size(), type);
        push(type, slot);
        return slot;
    }

    /** From the bottom up. */
    List<String> peek(int count) {
        return stack.subList(stack.size() - count, stack.size()).stream()
                .map(Operand::c)
                .toList();
    }

    List<String> pop(int count) {
        List<String> top = peek(count);
        dropTo(stack.size() - count);
        return top;
    }

    String pop() {
        return stack.removeLast().c;
    }

    void dropTo(int height) {
        stack.subList(height, stack.size()).clear();
    }

    /** Keeps the value that the operands have from a local that is about to change. */
    void beforeChanging(String local) {
        for (int height = Math.max(0, stack.size() - MAX_DEFERRED); height < stack.size(); height++) {
            if (stack.get(height).c.equals(local)) {
                moveToSlot(height);
            }
        }
    }

    /** Control is about to take one of several paths, which must all agree on where each operand is. */
    void moveAllToSlots() {
        for (int height = Math.max(0, stack.size() - MAX_DEFERRED); height < stack.size(); height++) {
            moveToSlot(height);
        }
    }

    private void moveToSlot(int height) {
        Operand operand = stack.get(height);
        String slot = slot(height, operand.type);
        if (!operand.c.equals(slot)) {
            statements.add(CStatement.Assignment.copy(slot, operand.c));
            stack.set(height, new Operand(operand.type, slot));
        }
    }

    private String variable(String name, ValueType type) {
        variables.put(name, type);
        return name;
    }
}
