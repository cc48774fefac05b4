package dev.driftwood.wasm.binary;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The types on the operand stack at one point of a function. It is immutable, so many points can share its bottom. */
public final class OperandStack {
    static final OperandStack EMPTY = new OperandStack(null, null, 0);

    private final @Nullable OperandStack below;

    /** Only in code that can never run may it be unknown. */
    private final @Nullable ValueType top;

    private final int height;

    private OperandStack(@Nullable OperandStack below, @Nullable ValueType top, int height) {
        this.below = below;
        this.top = top;
        this.height = height;
    }

    public int height() {
        return height;
    }

    /** The topmost types, from the bottom up. */
    public List<ValueType> top(int count) {
        var types = new ArrayList<ValueType>(count);
        for (OperandStack rest = this; types.size() < count; rest = rest.pop(1)) {
            types.add(Objects.requireNonNull(rest.top));
        }
        return types.reversed();
    }

    public OperandStack pop(int count) {
        if (count > height) {
            throw new IllegalArgumentException("an instruction lacks an operand");
        }
        OperandStack rest = this;
        for (int i = 0; i < count; i++) {
            rest = Objects.requireNonNull(rest.below);
        }
        return rest;
    }

    @Nullable
    ValueType topIfKnown() {
        return top;
    }

    OperandStack pushUnknown() {
        return new OperandStack(this, null, height + 1);
    }

    OperandStack push(List<ValueType> types) {
        OperandStack taller = this;
        for (ValueType type : types) {
            taller = new OperandStack(taller, type, taller.height + 1);
        }
        return taller;
    }
}
