package dev.driftwood.node.config;

import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One line of Java's properties format. That format takes nearly anything as part of a value, such as the quotes and comments
 * of other formats. A node may have been running with such a value, as its folder or its token, so the line is refused rather than
 * read in another way. A backslash before the character says that it is meant. No complaint quotes a value, which may be a secret.
 *
 * @param number of its first line in the file, from 1
 */
record SettingLine(int number, String key, String value) {
    static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final String QUOTES = "\"'`‘’“”„";

    private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Z}&&[^ \\t]]");

    private static final Pattern KEY_AND_SEPARATOR = Pattern.compile("^[^=:\\s]*\\s*[=:]?\\s*");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(u\\p{XDigit}{4}|[^\\p{L}\\p{N}])");
    private static final Pattern SETTING = Pattern.compile("\\s*[a-z_.]+\\s*=.*");

    private record Doubt(Predicate<String> applies, String advice) {
        Doubt(String pattern, String advice) {
            this(Pattern.compile(pattern).asPredicate(), advice);
        }
    }

    /** What a shell or a template should have replaced. As a path it would name a new folder. */
    private static final Doubt VARIABLE = new Doubt(
            "\\$[{(\\w]|\\{[{%]|<%|%[{(]|%[A-Za-z_]\\w{2,}%|(^|,\\s*)~", "variables and '~' are not expanded");

    /** Hexadecimal and Base64 pass, and no variable, quote or comment does. */
    private static final Doubt SIGN_IN_A_SECRET = new Doubt(
            "[^\\p{L}\\p{N}+/=_.-]",
            "a secret has only letters, digits and +/=_.- unless the settings escape a sign, since variables are not"
                    + " expanded, and a quote, a comment or a second line would be part of the secret");

    private static final Doubt SECOND_SEPARATOR =
            new Doubt("^[=>]", "the sign after the first '=' would be part of the value");

    private static final List<Doubt> DOUBTS = List.of(
            new Doubt(
                    Setting.keys().stream()
                            .map(Pattern::quote)
                            .collect(Collectors.joining("|", "[\\s,;](", ")\\s*(=|:\\s)")),
                    "a second setting would be part of the value, unless it has a line of its own"),
            new Doubt("^[" + QUOTES + "]|[" + QUOTES + "]$", "a quote would be part of the value"),
            new Doubt("#|(^|\\s)(;|//)", "a comment would be part of the value, unless it has a line of its own"),
            new Doubt("[;,]$", "the last character would be part of the value"),
            SECOND_SEPARATOR,
            VARIABLE,
            new Doubt("\\\\", "a single backslash would be dropped"));

    /** Thrown for a line that cannot be taken as it is. */
    static final class Unclear extends Exception {
        Unclear(int number, String why) {
            super("line " + number + ": " + why);
        }
    }

    /** What is wrong with a value from the environment or from a secret's file, where nothing can be escaped. */
    static Optional<String> mistakeInVerbatim(String key, String value) {
        return firstAdvice(List.of(Setting.isSecret(key) ? SIGN_IN_A_SECRET : VARIABLE), key, value);
    }

    private static Optional<String> firstAdvice(List<Doubt> doubts, String key, String value) {
        boolean isListOfSecrets = key.equals(Setting.IMGPROXY_KEY.key) || key.equals(Setting.IMGPROXY_SALT.key);
        String text = isListOfSecrets ? value.replaceAll("\\s*,\\s*", "") : value;
        return doubts.stream()
                .filter(doubt -> doubt.applies().test(text))
                .map(Doubt::advice)
                .findFirst();
    }

    static List<SettingLine> allIn(String text) throws Unclear {
        List<String> lines = text.replace(BYTE_ORDER_MARK, "").lines().toList();
        List<SettingLine> settings = new ArrayList<>();
        for (int next = 0; next < lines.size(); ) {
            String line = lines.get(next++).stripLeading();
            int number = next;
            if (line.isEmpty() || line.startsWith("#") || line.startsWith("!")) {
                continue;
            }
            while (line.replace("\\\\", "").endsWith("\\")) {
                if (next == lines.size()
                        || lines.get(next).isBlank()
                        || SETTING.matcher(lines.get(next)).matches()) {
                    throw new Unclear(
                            next, "its last backslash would join it to the next line. Remove it, or double it");
                }
                line = line.substring(0, line.length() - 1) + lines.get(next++).stripLeading();
            }
            settings.add(parse(number, line));
        }
        return settings;
    }

    private static SettingLine parse(int number, String line) throws Unclear {
        var invisible = INVISIBLE.matcher(line.strip());
        if (invisible.find()) {
            throw new Unclear(
                    number,
                    "it has the invisible character U+%04X"
                            .formatted(invisible.group().codePointAt(0)));
        }
        var one = new Properties();
        try {
            one.load(new StringReader(line));
        } catch (IOException | IllegalArgumentException _) {
            throw new Unclear(number, "a single backslash begins an escape. Double it");
        }
        String key = one.stringPropertyNames().iterator().next();
        String value = one.getProperty(key).strip();
        if (!Setting.keys().contains(key)) {
            // A word alone on a line may be a secret that an editor wrapped.
            throw value.isEmpty() || !key.matches("[\\w.-]+") || value.matches("=+")
                    ? new Unclear(number, "it is not of the form SETTING = VALUE. A comment begins with '#'")
                    : new Unclear(
                            number,
                            "there is no setting '%s'. Did you mean '%s'?".formatted(key, Setting.nearestTo(key)));
        }
        String unescaped = ESCAPE.matcher(KEY_AND_SEPARATOR.matcher(line).replaceFirst(""))
                .replaceAll("x")
                .strip();
        Optional<String> advice = firstAdvice(
                Setting.isSecret(key) ? List.of(SIGN_IN_A_SECRET, SECOND_SEPARATOR) : DOUBTS, key, unescaped);
        if (advice.isPresent()) {
            throw new Unclear(
                    number,
                    "in '%s', %s. If you mean that character, put a backslash before it".formatted(key, advice.get()));
        }
        return new SettingLine(number, key, value);
    }
}
