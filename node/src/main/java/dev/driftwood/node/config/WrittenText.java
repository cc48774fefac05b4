package dev.driftwood.node.config;

import java.util.HashSet;
import java.util.Set;

/**
 * Tells what a person wrote from what a generator of passwords drew. A person keeps to one case, joins words with a few signs, and seldom
 * uses some letters. A generator draws each character alike, whatever came before.
 */
final class WrittenText {
    private static final String RARE_LETTERS = "fghjqwxzFGHJQWXZ";
    private static final double SHARE_OF_RARE_LETTERS = 0.08;
    private static final double SHARE_OF_REPEATED_SIGNS = 0.7;

    private enum Kind {
        SMALL(26),
        CAPITAL(26),
        DIGIT(10),
        /** Generators have from a few to 32. */
        SIGN(16);

        private final int size;

        Kind(int size) {
            this.size = size;
        }

        static Kind of(char c) {
            if (Character.isLetter(c)) {
                return Character.isUpperCase(c) ? CAPITAL : SMALL;
            }
            return Character.isDigit(c) ? DIGIT : SIGN;
        }
    }

    /** An estimate of how often a person follows the row's kind with the column's. */
    private static final double[][] FOLLOWS = {
        {0.70, 0.04, 0.08, 0.18},
        {0.42, 0.40, 0.06, 0.12},
        {0.20, 0.04, 0.32, 0.44},
        {0.50, 0.28, 0.10, 0.12}
    };

    private WrittenText() {}

    /** The logarithm, to base 2, of how much likelier a person is to write this than a generator to draw it. */
    @SuppressWarnings("EnumOrdinal")
    static double evidenceBits(String text) {
        boolean hasCapitals = text.chars().anyMatch(Character::isUpperCase);
        int alphabet = Kind.SMALL.size + Kind.DIGIT.size + Kind.SIGN.size + (hasCapitals ? Kind.CAPITAL.size : 0);
        Set<Character> signs = new HashSet<>(Set.of('-'));
        Kind before = Kind.SIGN;
        double sum = 0;
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            Kind kind = Kind.of(c);
            sum += Math.log(FOLLOWS[before.ordinal()][kind.ordinal()] * shareInItsKind(c, signs) * alphabet);
            if (kind == Kind.SIGN) {
                signs.add(c);
            }
            before = kind;
        }
        return sum / Math.log(2);
    }

    private static double shareInItsKind(char c, Set<Character> signsSoFar) {
        Kind kind = Kind.of(c);
        int rareLetters = RARE_LETTERS.length() / 2;
        return switch (kind) {
            case SMALL, CAPITAL ->
                RARE_LETTERS.indexOf(c) >= 0
                        ? SHARE_OF_RARE_LETTERS / rareLetters
                        : (1 - SHARE_OF_RARE_LETTERS) / (kind.size - rareLetters);
            case DIGIT -> 1.0 / kind.size;
            case SIGN ->
                signsSoFar.contains(c)
                        ? SHARE_OF_REPEATED_SIGNS / signsSoFar.size()
                        : (1 - SHARE_OF_REPEATED_SIGNS) / kind.size;
        };
    }
}
