package dev.driftwood.wasm.engine.aot;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A constant plus a multiple of each of some named values, in arithmetic that wraps at 32 bits. */
record LinearExpression(SortedMap<String, Integer> terms, int constant) implements SymbolicValues.Value {
    static LinearExpression of(int constant) {
        return new LinearExpression(new TreeMap<>(), constant);
    }

    static LinearExpression of(String name) {
        return new LinearExpression(new TreeMap<>(Map.of(name, 1)), 0);
    }

    boolean isConstant() {
        return terms.isEmpty();
    }

    LinearExpression withConstant(int other) {
        return new LinearExpression(terms, other);
    }

    LinearExpression plus(int times, LinearExpression other) {
        var sum = new TreeMap<>(terms);
        other.terms.forEach((name, factor) -> sum.merge(name, times * factor, Integer::sum));
        sum.values().removeIf(factor -> factor == 0);
        return new LinearExpression(sum, constant + times * other.constant);
    }

    LinearExpression times(int factor) {
        return of(0).plus(factor, this);
    }

    /** As a {@code u32}, where each name is a variable. */
    String c() {
        var c = new StringBuilder("(u32)(" + Integer.toUnsignedString(constant) + "u");
        terms.forEach((name, factor) -> c.append(" + " + Integer.toUnsignedString(factor) + "u * " + name));
        return c + ")";
    }
}
