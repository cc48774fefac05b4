package dev.driftwood.wasm.engine;

import java.util.List;

/** Guest code cannot go on. The causes are a closed list, so that every engine and every replay says the same. */
public final class Trap extends RuntimeException {
    public enum Cause {
        OUT_OF_BOUNDS("it accessed memory out of bounds, or overflowed its stack"),
        UNREACHABLE("it aborted, or reached an unreachable instruction"),
        DIVISION_BY_ZERO("it divided an integer by zero"),
        INTEGER_OVERFLOW("a division or a conversion from floating point overflowed"),
        BAD_FUNCTION_POINTER("it called a null or mistyped function pointer"),
        CALL_DEPTH("its calls nested too deeply"),
        STOPPED("it was stopped");

        private final String explanation;

        Cause(String explanation) {
            this.explanation = explanation;
        }
    }

    private final Cause why;
    private final List<Integer> guestStack;

    public Trap(Cause why) {
        this(why, List.of());
    }

    public Trap(Cause why, List<Integer> guestStack) {
        super(why.explanation, null, false, true);
        this.why = why;
        this.guestStack = guestStack;
    }

    /** The indices of the functions that were running, innermost first. Empty if the engine cannot tell. */
    public List<Integer> guestStack() {
        return guestStack;
    }

    public Cause why() {
        return why;
    }
}
