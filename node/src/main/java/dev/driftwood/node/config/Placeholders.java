package dev.driftwood.node.config;

import java.util.regex.Pattern;

/** Recognises what a shell or a template should have replaced. As a secret it could be guessed, and as a path it names a new folder. */
final class Placeholders {
    static final String ADVICE = "variables and '~' are not expanded";

    private static final Pattern ANYWHERE =
            Pattern.compile("\\$[{(\\w]|\\{[{%]|<%|%[{(]|%[A-Za-z_]\\w{2,}%|(^|,\\s*)~");

    /** What people put between the words of a name. */
    private static final String SEPARATOR = "[-_.,:/@ ]";

    private static final Pattern VARIABLE = Pattern.compile("\\$(env:)?\\w+|%\\w+%|@\\w+@|<[\\w .-]+>|[#%]?\\{[\\w.-]+}"
            + "|%\\(\\w+\\)s|\\$\\(.*\\)|\\$\\{.*}|\\{%.*%}|`.* .*`");

    private static final String USUAL_VARIABLE = "\\$([A-Z_]{3,}|[a-z_]{5,})";

    /** What chance hardly makes, so that it counts even beside generated text. */
    private static final Pattern UNMISTAKABLE = Pattern.compile(String.join(
            "|",
            "^(" + VARIABLE + ")$",
            USUAL_VARIABLE + "$|(^|" + SEPARATOR + ")" + USUAL_VARIABLE + SEPARATOR + "|%[A-Z_]{3,}%",
            "^~/|^__\\w+__$|__[A-Z_]{3,}__",
            "\\$\\{([\\w.:?-]+|\\w+:?[-=?+].*)}|\\$\\(([\\w /.-]+|\\w+ .*)\\)|\\{\\{.*}}|<%.*%>"));

    /** Hardly any generator makes a shorter secret, so each character that one lacks is evidence of a person. */
    private static final int LEAST_GENERATED_LENGTH = 15;

    private static final double BITS_PER_LACKING_CHARACTER = 0.5;
    private static final double ENOUGH_BITS = 1;

    private Placeholders() {}

    static boolean areIn(String key, String value) {
        if (!Setting.isSecret(key)) {
            return ANYWHERE.matcher(value).find();
        }
        return UNMISTAKABLE.matcher(value).find() || (VARIABLE.matcher(value).find() && seemsWritten(value));
    }

    /** Generated secrets have the signs of variables too, so it is the words in and around them that tell. */
    private static boolean seemsWritten(String secret) {
        String words = VARIABLE.matcher(secret)
                .replaceAll(variable -> variable.group().replaceAll("[\\W_]+", "-"))
                .replaceAll("^-+|-+$", "");
        int lacking = Math.max(0, LEAST_GENERATED_LENGTH - secret.length());
        return WrittenText.evidenceBits(words) + lacking * BITS_PER_LACKING_CHARACTER > ENOUGH_BITS;
    }
}
