package dev.driftwood.continuation;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.host.ArgumentQueries;
import java.util.Optional;

/**
 * One question that a run asks about its own {@link RunInputs}. A run depends on its inputs only through the answers to
 * its looks, so two runs of a module that have had the same answers, to their looks and to their effects, are in the
 * same state.
 *
 * @param pointer a JSON Pointer (RFC 6901) into the arguments, which is empty for all of them
 */
public record OwnInputQuery(Kind kind, String pointer) {
    public static final OwnInputQuery ALL_ARGUMENTS = new OwnInputQuery(Kind.VALUE, "");
    public static final OwnInputQuery OUTLINE = new OwnInputQuery(Kind.OUTLINE, "");
    public static final OwnInputQuery ENTROPY = new OwnInputQuery(Kind.ENTROPY, "");

    public enum Kind {
        /** The value, as JSON. */
        VALUE,
        /** The value's names, types and lengths of lists: JSON in which every scalar is "", 0, false or null. */
        OUTLINE,
        /** What follows the last dot in the last part of a path. */
        EXTENSION,
        /** Whether a string is BUCKET/KEY, and not too long. The answer is empty if so, and absent otherwise. */
        IS_OBJECT_NAME,
        /** A number that two strings of the arguments have in common if, and only if, they are equal. */
        IDENTITY,
        /** The clock or the random bytes, which no two runs have in common. */
        ENTROPY
    }

    /** What a run with these inputs would be told. */
    public Optional<ByteString> answerFor(RunInputs inputs) {
        return kind == Kind.ENTROPY
                ? Optional.of(inputs.seed()
                        .bytes()
                        .concat(ByteString.copyFromUtf8(inputs.time().toString())))
                : ArgumentQueries.answer(this, ByteString.copyFromUtf8(inputs.arguments()));
    }

    /** The inverse of {@link #toString}. It throws {@link IllegalArgumentException} for any other text. */
    public static OwnInputQuery parse(String text) {
        int space = text.indexOf(' ');
        return new OwnInputQuery(Kind.valueOf(text.substring(0, Math.max(0, space))), text.substring(space + 1));
    }

    @Override
    public String toString() {
        return kind + " " + pointer;
    }
}
