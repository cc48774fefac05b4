package dev.driftwood.wasm.engine.aot;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import run.endive.wasm.types.OpCode;

/**
 * Follows statements that run one after another, and knows each 32-bit variable in terms of what the variables held before
 * the first. Whatever is not a sum of those gets a new name, which is no variable's.
 */
final class SymbolicValues {
    sealed interface Value permits LinearExpression, Comparison {}

    /** The relation is C's {@code ==}, {@code !=}, {@code <} or {@code <=}, between values of the type {@code u32} or {@code s32}. */
    record Comparison(LinearExpression left, String relation, LinearExpression right, String type) implements Value {}

    /** No address has more, and a hostile sum would otherwise grow with every statement. */
    private static final int MAX_TERMS = 6;

    private static final String UNKNOWN = "?";

    private final Map<String, Value> assigned = new HashMap<>();
    private int unknowns;

    LinearExpression sumIn(String variable) {
        return valueIn(variable) instanceof LinearExpression sum ? sum : unknown();
    }

    /** What decides a jump on this variable. */
    Comparison conditionIn(String variable) {
        return valueIn(variable) instanceof Comparison comparison
                ? comparison
                : new Comparison(sumIn(variable), "!=", LinearExpression.of(0), "u32");
    }

    static boolean isVariable(String name) {
        return !name.startsWith(UNKNOWN);
    }

    /** Whether this is a variable, and holds what it held before the first statement. */
    boolean isUnchanged(String name) {
        return isVariable(name) && valueIn(name).equals(LinearExpression.of(name));
    }

    void follow(CStatement statement) {
        if (statement instanceof CStatement.Assignment assignment) {
            Value value = evaluate(assignment.operation(), assignment.operands());
            assigned.put(
                    assignment.target(),
                    value instanceof LinearExpression sum && sum.terms().size() > MAX_TERMS ? unknown() : value);
        } else {
            followPerhaps(statement);
        }
    }

    /** For a statement that may be skipped. */
    void followPerhaps(CStatement statement) {
        if (statement instanceof CStatement.Assignment assignment) {
            assigned.put(assignment.target(), unknown());
        } else if (statement instanceof CStatement.Access access && access.isLoad()) {
            assigned.put(access.value(), unknown());
        }
    }

    private Value evaluate(OpCode operation, List<String> operands) {
        if (operands.size() != 2) {
            return switch (operation) {
                case LOCAL_SET -> valueIn(operands.getFirst());
                case I32_EQZ ->
                    valueIn(operands.getFirst()) instanceof Comparison comparison ? negate(comparison) : unknown();
                default -> unknown();
            };
        }
        LinearExpression left = sumIn(operands.get(0));
        LinearExpression right = sumIn(operands.get(1));
        return switch (operation) {
            case I32_ADD -> left.plus(1, right);
            case I32_SUB -> left.plus(-1, right);
            case I32_MUL -> right.isConstant() ? left.times(right.constant()) : unknown();
            case I32_SHL -> right.isConstant() ? left.times(1 << right.constant()) : unknown();
            case I32_EQ -> new Comparison(left, "==", right, "u32");
            case I32_NE -> new Comparison(left, "!=", right, "u32");
            case I32_LT_S, I32_LT_U -> new Comparison(left, "<", right, typeComparedBy(operation));
            case I32_LE_S, I32_LE_U -> new Comparison(left, "<=", right, typeComparedBy(operation));
            case I32_GT_S, I32_GT_U -> new Comparison(right, "<", left, typeComparedBy(operation));
            case I32_GE_S, I32_GE_U -> new Comparison(right, "<=", left, typeComparedBy(operation));
            default -> unknown();
        };
    }

    private static String typeComparedBy(OpCode operation) {
        return operation.name().endsWith("_S") ? "s32" : "u32";
    }

    private static Comparison negate(Comparison it) {
        return switch (it.relation) {
            case "==" -> new Comparison(it.left, "!=", it.right, it.type);
            case "!=" -> new Comparison(it.left, "==", it.right, it.type);
            case "<" -> new Comparison(it.right, "<=", it.left, it.type);
            default -> new Comparison(it.right, "<", it.left, it.type);
        };
    }

    private Value valueIn(String operand) {
        Value value = assigned.get(operand);
        return value != null ? value : COperandStack.asSum(operand);
    }

    private LinearExpression unknown() {
        return LinearExpression.of(UNKNOWN + unknowns++);
    }
}
