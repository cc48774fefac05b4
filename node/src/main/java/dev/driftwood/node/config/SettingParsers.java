package dev.driftwood.node.config;

import static java.util.stream.Collectors.joining;

import dev.driftwood.net.transport.Address;
import java.net.URI;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parsers for settings' values. Each fails by saying what a good value looks like. */
final class SettingParsers {
    private static final Pattern SIZE =
            Pattern.compile("([1-9][0-9]{0,5}) ?([kmgt])(?:i?b)?", Pattern.CASE_INSENSITIVE);
    private static final Pattern SHARE = Pattern.compile("0(\\.[0-9]+)?|1(\\.0+)?");
    private static final Pattern URL = Pattern.compile("https?://[^/\\s]+/\\S+");
    private static final Pattern DURATION = Pattern.compile("([1-9][0-9]{0,5}) ?([smhd])");

    /** Timers count nanoseconds, which overflow after 292 years. */
    private static final int MOST_DAYS = 36_500;

    private SettingParsers() {}

    static long bytes(String text) {
        if (text.matches("[1-9][0-9]{0,17}")) {
            return Long.parseLong(text);
        }
        Matcher size = matching(SIZE, text, "a size is a number and a unit, such as 512m or 3g");
        int power = "kmgt".indexOf(size.group(2).toLowerCase(Locale.ROOT)) + 1;
        return Long.parseLong(size.group(1)) << (10 * power);
    }

    static Duration duration(String text) {
        Matcher duration = matching(DURATION, text, "a time is a number and a unit, such as 30s, 10m, 2h or 1d");
        long count = Long.parseLong(duration.group(1));
        Duration time = switch (duration.group(2)) {
            case "s" -> Duration.ofSeconds(count);
            case "m" -> Duration.ofMinutes(count);
            case "h" -> Duration.ofHours(count);
            default -> Duration.ofDays(count);
        };
        if (time.toDays() > MOST_DAYS) {
            throw new IllegalArgumentException("a time is at most " + MOST_DAYS + "d");
        }
        return time;
    }

    static boolean onOrOff(String text) {
        return switch (text) {
            case "on" -> true;
            case "off" -> false;
            default -> throw new IllegalArgumentException("write on or off");
        };
    }

    static int count(String text) {
        if (!text.matches("[1-9][0-9]{0,4}")) {
            throw new IllegalArgumentException("a count is a whole number from 1 to 99999");
        }
        return Integer.parseInt(text);
    }

    /** An address that another machine can dial. */
    static Address reachable(String text) {
        Address address = Address.parse(text);
        if (address.port() == 0 || List.of("0.0.0.0", "::").contains(address.host())) {
            throw new IllegalArgumentException("other nodes must be able to dial it, so it needs a real host and port");
        }
        return address;
    }

    /** Ratis is given its folder as a setting, which it splits at commas and in which it expands variables. */
    static Path dataFolder(Path folder) {
        if (folder.toString().contains(",") || folder.toString().contains("${")) {
            throw new IllegalArgumentException(
                    "a node has one folder, whose whole path (" + folder + ") has no comma and no '${'");
        }
        return folder;
    }

    static List<Path> folders(String text, Function<String, Path> resolve) {
        List<String> names = listOf(name -> name).apply(text);
        List<Path> folders =
                names.stream().map(resolve).map(Path::normalize).distinct().toList();
        if (names.contains("") || folders.size() < names.size()) {
            throw new IllegalArgumentException("name each folder once, with commas between them");
        }
        return folders;
    }

    static String headerText(String text) {
        if (!text.matches("[ -~]+")) {
            throw new IllegalArgumentException("clients send it in a header, so it is one line of ASCII");
        }
        return text;
    }

    static String domain(String text) {
        if (!text.matches("([\\w-]+\\.)*[a-zA-Z][\\w-]*")) {
            throw new IllegalArgumentException(
                    "a domain looks like s3.example.com, without a scheme, a star or a port");
        }
        return text;
    }

    static double share(String text) {
        return Double.parseDouble(matching(SHARE, text, "it must be a number from 0 to 1, such as 0.01")
                .group());
    }

    static URI url(String text) {
        return URI.create(matching(URL, text, "it must be a URL with a path, such as http://collector:4318/v1/traces")
                .group());
    }

    static <T> Function<String, List<T>> listOf(Function<String, T> item) {
        return text ->
                Arrays.stream(text.split(",", -1)).map(String::strip).map(item).toList();
    }

    static <E extends Enum<E>> Function<String, E> oneOf(Class<E> type) {
        List<E> choices = List.of(type.getEnumConstants());
        return text -> choices.stream()
                .filter(choice -> choice.name().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the choices are "
                        + choices.stream()
                                .map(choice -> choice.name().toLowerCase(Locale.ROOT))
                                .collect(joining(", "))));
    }

    private static Matcher matching(Pattern pattern, String text, String otherwise) {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(otherwise);
        }
        return matcher;
    }

    static Instant instant(String text) {
        try {
            return OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeException _) {
            throw new IllegalArgumentException("write a time with its zone, as in 2030-01-31T00:00:00Z");
        }
    }
}
