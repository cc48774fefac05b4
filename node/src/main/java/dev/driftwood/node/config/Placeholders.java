package dev.driftwood.node.config;

import java.util.regex.Pattern;

/** Recognises what a shell or a template should have replaced. As a secret it could be guessed, and as a path it names a new folder. */
final class Placeholders {
    static final String ADVICE = "variables and '~' are not expanded";

    private static final Pattern ANYWHERE =
            Pattern.compile("\\$[{(\\w]|\\{[{%]|<%|%[{(]|%[A-Za-z_]\\w{2,}%|(^|,\\s*)~");

    /** What people put between the words of a name. */
    private static final String SEPARATOR = "[-_.,:/@ ]";

    private static final String VARIABLE = "(\\$(env:)?\\w++|%\\w+%|@\\w+@|<[\\w .-]+>|[#%]?\\{[\\w.-]+}|%\\(\\w+\\)s"
            + "|\\$\\(.*\\)|\\$\\{.*}|\\{%.*%}|`.* .*`)";

    /** Generated text keeps changing between small letters, capitals and digits. */
    private static final String GENERATED = "(?>.*?([a-z](?=[A-Z\\d])|[A-Z](?=\\d)|\\d(?=[A-Za-z]))){4}";

    private static final String WORDS = "[\\w+=!" + SEPARATOR + "]*";

    /**
     * Generated secrets have such signs too, so only what chance hardly makes counts: any variable in text that a person wrote, one that
     * stands as a word of its own, one whose name looks like a word, or a name in a closed pair of brackets.
     */
    private static final Pattern IN_A_SECRET = Pattern.compile(String.join(
            "|",
            "^(?!" + GENERATED + ")" + WORDS + VARIABLE + WORDS + "($|" + VARIABLE + ")",
            "(^|" + SEPARATOR + ")" + VARIABLE + "($|" + SEPARATOR + "|" + VARIABLE + ")",
            "\\$(\\w*_)?([A-Z]{3,}|[a-z]{3,})\\d*($|\\$|" + SEPARATOR + ")|%[A-Z_]{3,}%",
            "^~/|^__\\w+__$|__[A-Z_]{3,}__",
            "\\$\\{([\\w.:?-]+|\\w+:?[-=?+].*)}|\\$\\(([\\w /.-]+|\\w+ .*)\\)|\\{\\{.*}}|<%.*%>"));

    private Placeholders() {}

    static Pattern patternFor(String key) {
        return Setting.isSecret(key) ? IN_A_SECRET : ANYWHERE;
    }
}
