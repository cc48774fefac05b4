package dev.driftwood.node.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * A file in Java's properties format, whose every key is a {@link Setting}. A variable of the environment, such as
 * {@code DRIFTWOOD_PEER_ADDRESS} for {@code peer.address}, takes the place of what the file says of that setting.
 */
final class ConfigFile {
    /** As {@code openssl rand -base64} writes a long secret. Only nodes read the cluster's, and they all read it alike. */
    private static final Pattern WRAPPED_BASE64 = Pattern.compile("[A-Za-z0-9+/=\\n]+");

    private final Optional<Path> path;
    private final Map<String, String> variables = new HashMap<>();
    private final Map<String, SettingLine> lines = new HashMap<>();

    ConfigFile(Optional<Path> path, Map<String, String> environment) throws BadConfiguration {
        this.path = path;
        for (String key : Setting.keys()) {
            Optional.ofNullable(environment.get(variableOf(key)))
                    .filter(text -> !text.isBlank())
                    .ifPresent(text -> variables.put(key, text.strip()));
            Optional<String> advice = mistakeInVerbatim(key, variables.getOrDefault(key, ""));
            if (advice.isPresent()) {
                throw mistakeIn(key, advice.get());
            }
        }
        try {
            for (SettingLine line : SettingLine.allIn(path.isPresent() ? Files.readString(path.get()) : "")) {
                SettingLine earlier = lines.putIfAbsent(line.key(), line);
                if (earlier != null && !earlier.value().equals(line.value())) {
                    throw mistake("line %d: '%s' has another value on line %d. Remove one of them"
                            .formatted(line.number(), line.key(), earlier.number()));
                }
            }
        } catch (CharacterCodingException _) {
            throw mistake("save it as UTF-8");
        } catch (IOException e) {
            throw mistake("cannot be read: " + e);
        } catch (SettingLine.Unclear e) {
            throw mistake(String.valueOf(e.getMessage()));
        }
        for (Setting setting : Setting.values()) {
            if (variables.containsKey(setting.key) || variables.containsKey(setting.fileKey())) {
                lines.keySet().removeAll(Set.of(setting.key, setting.fileKey()));
            }
        }
    }

    private static Optional<String> mistakeInVerbatim(String key, String value) {
        return key.equals(Setting.SECRET.key) && WRAPPED_BASE64.matcher(value).matches()
                ? Optional.empty()
                : SettingLine.mistakeInVerbatim(key, value);
    }

    private static String variableOf(String key) {
        return "DRIFTWOOD_" + key.toUpperCase(Locale.ROOT).replace('.', '_');
    }

    /** @param parser throws {@link IllegalArgumentException} to say what a value should look like */
    <T> T required(Setting setting, Function<String, T> parser) throws BadConfiguration {
        return optional(setting, parser)
                .orElseThrow(() -> mistake(
                        "'%s' must be set".formatted(path.isPresent() ? setting.key : variableOf(setting.key))));
    }

    <T> T valueOr(String byDefault, Setting setting, Function<String, T> parser) throws BadConfiguration {
        return optional(setting, parser).orElseGet(() -> parser.apply(byDefault));
    }

    <T> Optional<T> optional(Setting setting, Function<String, T> parser) throws BadConfiguration {
        Optional<String> text = textOf(setting);
        try {
            return text.map(parser);
        } catch (IllegalArgumentException e) {
            String quoted = setting.kind == Setting.Kind.SECRET ? "that" : "'" + text.orElseThrow() + "'";
            throw mistakeIn(
                    has(setting) ? setting.key : setting.fileKey(),
                    "'%s' cannot be %s: %s".formatted(setting.key, quoted, e.getMessage()));
        }
    }

    boolean has(Setting setting) {
        return value(setting.key).isPresent();
    }

    /** A relative path starts at the folder that holds this file, or else at the working one. */
    Path resolve(String other) {
        return path.map(file -> file.toAbsolutePath().resolveSibling(other))
                .orElse(Path.of(other).toAbsolutePath())
                .normalize();
    }

    BadConfiguration mistake(String what) {
        return new BadConfiguration(path.map(Path::toString).orElse("without --config") + ": " + what);
    }

    private Optional<String> textOf(Setting setting) throws BadConfiguration {
        Optional<String> inline = value(setting.key);
        Optional<String> file = value(setting.fileKey());
        if (file.isEmpty()) {
            return inline;
        }
        if (inline.isPresent()) {
            throw mistake("set '%s' or '%s', not both".formatted(setting.key, setting.fileKey()));
        }
        return Optional.of(secretIn(setting, resolve(file.get()))).filter(text -> !text.isEmpty());
    }

    private String secretIn(Setting setting, Path file) throws BadConfiguration {
        String key = setting.fileKey();
        String subject = "the file that '" + key + "' names";
        try {
            String secret = Files.readString(file)
                    .replace(SettingLine.BYTE_ORDER_MARK, "")
                    .strip();
            Optional<String> advice = mistakeInVerbatim(setting.key, secret);
            if (advice.isPresent()) {
                throw mistakeIn(key, "in " + subject + ", " + advice.get());
            }
            return secret;
        } catch (CharacterCodingException _) {
            throw mistakeIn(key, subject + " must be saved as UTF-8");
        } catch (IOException e) {
            throw mistakeIn(key, subject + " cannot be read (" + e.getClass().getSimpleName() + ")");
        }
    }

    private BadConfiguration mistakeIn(String key, String what) {
        return variables.containsKey(key)
                ? new BadConfiguration(variableOf(key) + ": " + what)
                : mistake("line " + Objects.requireNonNull(lines.get(key)).number() + ": " + what);
    }

    private Optional<String> value(String key) {
        return Optional.ofNullable(lines.get(key))
                .map(SettingLine::value)
                .or(() -> Optional.ofNullable(variables.get(key)))
                .filter(text -> !text.isEmpty());
    }
}
