package dev.driftwood.gateway.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses a trigger, a job or a preset that is valid, but would do other work than its author meant, or none. Any such text can
 * be meant, so a request with {@value #AS_WRITTEN} is not checked. Nor is a definition that is stored already.
 */
public final class LikelyTypoCheck {
    public static final String AS_WRITTEN = "as_written";

    private record Mistake(Pattern sign, String why) {
        Mistake(String sign, String why) {
            this(Pattern.compile(sign), why);
        }
    }

    /** @param path as in {@code renditions[0].output} */
    private record Argument(String path, String text) {
        boolean isOutput() {
            return path.matches("(.*\\.)?outputs?(\\[\\d+])?");
        }

        /** By the convention of the shipped functions. Without a slash or a brace it may be a label, such as a format. */
        boolean isSourceOrOutput() {
            return (isOutput() || path.equals("source")) && (text.contains("/") || text.contains("{"));
        }
    }

    private static final String NAMES = "(?:object|key|version|event)";
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{" + NAMES + "}");
    private static final String NO_PLACEHOLDER =
            "is no placeholder. Write exactly {object}, {key}, {version} or {event}";

    /** A placeholder's name with other signs or in another case. JSON has a quote after its brace, and so never matches. */
    private static final Mistake MISSPELT = new Mistake(
            "(?i:[$#]\\{N}|\\{\\{\\W?\\s*N\\s*}}|%7B\\s*N\\s*%7D|\\\\\\{N\\\\}|\uFF5BN\uFF5D)".replace("N", NAMES)
                    + "|(?!\\{N})(?i:\\{\\s*\\$?Ns?\\s*([})\\]]|$))".replace("N", NAMES),
            NO_PLACEHOLDER);

    /** A word in braces, which text may well have. A UUID in braces is part of many keys. */
    private static final Mistake UNKNOWN =
            new Mistake("\\{(?!" + NAMES + "}|\\p{XDigit}{8}-)\\s*[\\p{L}_][\\p{L}\\w.-]*\\s*}", NO_PLACEHOLDER);

    private static final Mistake IN_A_NAME = new Mistake(
            "\\{(?!N}|\\p{XDigit}{8}-)[^{}/]*}?|(?<![{\\w])N}|(?<=N})}|(?i:\\$N\\b|<N>|%N%|\\[N]|%\\(N\\))"
                    .replace("N", NAMES),
            NO_PLACEHOLDER);

    private static final Pattern LIKE_A_NAME = Pattern.compile("/?[a-z0-9][a-z0-9.-]{2,}/[^\\s\"]*");
    private static final Pattern TEMPLATE_OF_A_NAME =
            Pattern.compile("\\W{0,2}[a-z0-9][a-z0-9.-]{2,}/\\S*\\{(?:key|object)}\\S*");
    private static final Mistake SCHEME =
            new Mistake("^\\w+://", "is part of a URL. Begin with the bucket's name, as in photos/2027/");
    private static final Mistake SPACE = new Mistake(
            "(?U)^\\s+|\\s+$|\\s/|/\\s|[\\p{Cc}\\p{Cf}]",
            "has a space or an invisible character that keys would need too");
    private static final Mistake QUOTE =
            new Mistake("^['\"\u2018\u201C]|['\"\u2019\u201D]$", "is a quote that keys would need too");

    private static final Mistake PATH =
            new Mistake("//|(^|/)\\.\\.?/|\\\\", "is not resolved as in a file's path, and would be part of the keys");
    private static final Mistake VARIABLE = new Mistake("\\$[A-Za-z_]\\w*", "is not filled in");
    private static final Mistake ESCAPE = new Mistake(
            "%(2\\p{XDigit}|[357][A-Fa-f]|[C-Fc-f]\\p{XDigit}%\\p{XDigit}{2})",
            "is not decoded: write the character itself");

    /** For the start of a name too, as a function's own template may be. */
    private static final List<Mistake> OF_ANY_NAME = List.of(
            PATH,
            VARIABLE,
            ESCAPE,
            QUOTE,
            new Mistake("[\"`\u201C\u201D]|'(?=\\{)|(?<=})'", QUOTE.why()),
            new Mistake("^[/~]", "comes before the bucket. Leave that out"));

    private static final List<Mistake> OF_A_WHOLE_NAME = List.of(
            SCHEME,
            SPACE,
            new Mistake("[*?|]|[,;]\\s*[a-z0-9.-]+/.*\\{", "makes no pattern or list: this is the name of one object"),
            new Mistake("[/.,;:]$", "would end each key. Leave that out, or write the rest of the name"));

    private static final List<Mistake> OF_A_PREFIX = List.of(
            SCHEME,
            SPACE,
            QUOTE,
            new Mistake("^/", "comes before the bucket. Leave out that slash"),
            new Mistake("\\*", "is no pattern here: write a prefix without a star, and endings as suffixes"),
            new Mistake("\\?|\\[\\w-\\w]|\\||\\$$", "is no pattern here: a prefix is compared as it is"),
            new Mistake("\\$?\\{(?!\\p{XDigit}{8}-)[^/]*", "is not filled in: a prefix is compared as it is"),
            VARIABLE,
            PATH,
            ESCAPE,
            new Mistake("/[,;]|[,;]\\s*[a-z0-9.-]+/.*/", "makes no list: a definition has one prefix"));

    private static final List<Mistake> OF_A_SUFFIX = List.of(
            SPACE,
            QUOTE,
            new Mistake(
                    "[,;|]|(?<=\\w)[ /+]\\.(?=\\w+$)",
                    "makes no list: give each suffix by itself, as in [\".jpg\", \".png\"]"),
            new Mistake(
                    "[?\\\\{}\\[\\]$^]|^[!%]", "is no pattern here: a suffix is compared as it is, such as \".jpg\""));

    private LikelyTypoCheck() {}

    public static void refuseInPrefix(String field, String prefix) throws RequestFailure {
        refuse(field, prefix, OF_A_PREFIX);
    }

    static void refuseInSuffix(String suffix) throws RequestFailure {
        refuse("suffixes", suffix, OF_A_SUFFIX);
    }

    /** For what is passed on as it is: a preset's arguments, and the URL for notices. */
    public static void refusePlaceholders(String field, JsonNode value) throws RequestFailure {
        String why = "is not filled in. Only the arguments of triggers and jobs have placeholders";
        for (Argument argument : stringsIn(field, value)) {
            refuse(
                    argument.path(),
                    argument.text(),
                    List.of(new Mistake(MISSPELT.sign(), why), new Mistake(PLACEHOLDER, why)));
        }
    }

    /** @param bucket that of the objects for which the function is invoked */
    static void refuseInArguments(JsonNode arguments, String bucket) throws RequestFailure {
        List<Argument> all = stringsIn("", arguments);
        boolean hasPlaceholder = all.stream().map(Argument::text).anyMatch(PLACEHOLDER.asPredicate());
        var outputs = new HashSet<String>();
        for (Argument argument : all) {
            String text = argument.text();
            refuse(argument.path(), text, List.of(MISSPELT));
            // A function may have templates of its own, such as tiles/{key}/{z}, but not as its source or output.
            if (argument.isSourceOrOutput()
                    || (LIKE_A_NAME.matcher(text).matches()
                            && (argument.path().equals("key")
                                    || !PLACEHOLDER.matcher(text).find()))) {
                refuse(argument.path(), text, List.of(IN_A_NAME));
            } else if (!hasPlaceholder || UNKNOWN.sign().matcher(text).matches()) {
                refuse(argument.path(), text, List.of(UNKNOWN));
            }
            if (argument.isSourceOrOutput()) {
                refuseInName(argument, bucket);
                if (argument.isOutput() && !outputs.add(text)) {
                    throw refusal(argument.path(), "is also another output, and one would overwrite the other");
                }
            } else if (argument.path().equals("key") && (text.contains("/") || text.contains("{object}"))) {
                refuse(argument.path(), text, OF_A_WHOLE_NAME);
                refuse(argument.path(), text, OF_ANY_NAME);
            } else if (TEMPLATE_OF_A_NAME.matcher(text).matches()) {
                refuse(argument.path(), text, OF_ANY_NAME);
            }
        }
    }

    private static void refuseInName(Argument name, String bucket) throws RequestFailure {
        String text = name.text();
        refuse(name.path(), text, OF_A_WHOLE_NAME);
        refuse(name.path(), text, OF_ANY_NAME);
        if (!text.contains("{key}") && !text.contains("{object}")) {
            throw refusal(
                    name.path(),
                    "has neither {key} nor {object}, so every invocation would "
                            + (name.isOutput() ? "overwrite" : "read") + " the same object");
        }
        if (text.startsWith("{key}")) {
            throw refusal(name.path(), "lacks a bucket, since {key} has none. Write BUCKET/{key}, or {object}");
        }
        if (name.isOutput() && text.equals(bucket + "/{key}")) {
            throw refusal(name.path(), "would overwrite each object itself. Write {object} for that");
        }
    }

    private static List<Argument> stringsIn(String path, JsonNode value) {
        var found = new ArrayList<Argument>();
        if (value.isTextual()) {
            found.add(new Argument(path, value.textValue()));
        }
        for (var field : value.properties()) {
            found.addAll(stringsIn((path.isEmpty() ? "" : path + ".") + field.getKey(), field.getValue()));
        }
        for (int i = 0; value.isArray() && i < value.size(); i++) {
            found.addAll(stringsIn(path + "[" + i + "]", value.get(i)));
        }
        return found;
    }

    private static void refuse(String field, String text, List<Mistake> mistakes) throws RequestFailure {
        for (Mistake mistake : mistakes) {
            Matcher found = mistake.sign().matcher(text);
            if (found.find()) {
                throw refusal(field, "has '" + found.group() + "', which " + mistake.why());
            }
        }
    }

    private static RequestFailure refusal(String field, String why) {
        return ErrorCode.INVALID_ARGUMENT.because(
                "'" + field + "' " + why + ". If it is meant, set '" + AS_WRITTEN + "' or pass --as-written.");
    }
}
