package dev.driftwood.node.config;

import java.util.regex.Pattern;

/** Recognises what a shell or a template should have replaced. As a secret it could be guessed, and as a path it names a new folder. */
final class Placeholders {
    static final String ADVICE = "variables and '~' are not expanded";

    private static final Pattern ANYWHERE =
            Pattern.compile("\\$[{(\\w]|\\{[{%]|<%|%[{(]|%[A-Za-z_]\\w{2,}%|(^|,\\s*)~");

    /** Generated secrets have such signs too, so only what chance hardly makes counts. */
    private static final Pattern IN_A_SECRET = Pattern.compile(String.join(
            "|",
            "^\\$(env:)?[A-Za-z_]\\w*($|/)|^~/",
            "^(%\\w+%|@\\w+@|__\\w+__|<[\\w .-]+>|[#%]?\\{[\\w.-]+}|%\\(\\w+\\)s|\\$\\(.*\\)|\\$\\{.*})$",
            "\\$\\{[\\w.:?-]+}|\\$\\(\\w+\\)|\\{\\{.*}}|<%.*%>"));

    private Placeholders() {}

    static Pattern patternFor(String key) {
        return Setting.isSecret(key) ? IN_A_SECRET : ANYWHERE;
    }
}
