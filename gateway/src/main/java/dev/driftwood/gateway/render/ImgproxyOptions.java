package dev.driftwood.gateway.render;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The values that imgproxy's options set. Each option sets a few by position, a later one overrides an earlier, and an empty
 * argument leaves its value as it was.
 */
final class ImgproxyOptions {
    /** The names of each option, and the values that it sets. */
    private static final Map<String, List<String>> VALUES = table("""
            resize rs = resizing_type width height enlarge extend extend.gravity extend.x extend.y
            size s = width height enlarge extend extend.gravity extend.x extend.y
            resizing_type rt = resizing_type
            width w = width
            height h = height
            dpr = dpr
            enlarge el = enlarge
            extend ex = extend extend.gravity extend.x extend.y
            gravity g = gravity.gravity gravity.x gravity.y
            crop c = crop.width crop.height crop.gravity crop.x crop.y
            padding pd = padding.top padding.right padding.bottom padding.left
            rotate rot = rotate
            flip fl = flip.horizontal flip.vertical
            background bg = background background.green background.blue
            blur bl = blur
            sharpen sh = sharpen
            watermark wm = watermark watermark.gravity watermark.x watermark.y watermark.scale
            quality q = quality
            format f ext = format
            expires exp = expires
            filename fn = filename filename.encoded
            return_attachment att = return_attachment
            cachebuster cb = cachebuster
            auto_rotate ar = auto_rotate
            strip_metadata sm = strip_metadata
            strip_color_profile scp = strip_color_profile
            keep_copyright kcr = keep_copyright
            """);

    /** The options that begin with these values are one thing in several parts, and so replace all of an earlier one. */
    private static final Set<String> INDIVISIBLE = Set.of("background", "filename");

    /** As in CSS, these values also set others, which the arguments after them may set again. */
    private static final Map<String, List<String>> ALSO_SET = Map.of(
            "padding.top", List.of("padding.right", "padding.bottom", "padding.left"),
            "padding.right", List.of("padding.left"));

    private static final Pattern NUMBER = Pattern.compile("[-+]?(\\d{1,15}\\.?\\d{0,20}|\\.\\d{1,20})([eE]-\\d{1,2})?");

    private final Map<String, String> presets;
    private final Set<String> presetsUnderWay = new HashSet<>();
    private final Map<String, String> values = new HashMap<>();

    ImgproxyOptions(Map<String, String> presets, List<String> options) throws RequestFailure {
        this.presets = presets;
        if (presets.containsKey("default")) {
            applyPreset("default");
        }
        applyAll(options);
    }

    boolean has(String name) {
        return values.containsKey(name);
    }

    String text(String name, String otherwise) {
        return values.getOrDefault(name, otherwise);
    }

    /** It is zero if it was not set. */
    BigDecimal number(String name) throws RequestFailure {
        if (!NUMBER.matcher(text(name, "0")).matches()) {
            throw unusable(name);
        }
        return new BigDecimal(text(name, "0"));
    }

    boolean isTrue(String name) throws RequestFailure {
        return switch (text(name, "0")) {
            case "1", "t", "T", "true", "True", "TRUE" -> true;
            case "0", "f", "F", "false", "False", "FALSE" -> false;
            default -> throw unusable(name);
        };
    }

    RequestFailure unusable(String name) {
        return ErrorCode.INVALID_ARGUMENT.because("Driftwood does not support '" + text(name, "")
                + "' in imgproxy's option " + name.split("\\.", 2)[0] + ".");
    }

    private void applyAll(List<String> options) throws RequestFailure {
        for (String option : options) {
            List<String> words = List.of(option.split(":", -1));
            List<String> arguments = words.subList(1, words.size());
            switch (words.getFirst()) {
                case "preset", "pr" -> {
                    for (String name : arguments) {
                        applyPreset(name);
                    }
                }
                case "format_quality", "fq" -> applyQualities(arguments);
                default -> apply(words.getFirst(), arguments);
            }
        }
    }

    private void apply(String option, List<String> arguments) throws RequestFailure {
        List<String> names = VALUES.get(option);
        if (names == null) {
            throw ErrorCode.INVALID_ARGUMENT.because("Driftwood lacks imgproxy's option " + option + ".");
        }
        if (arguments.size() > names.size()) {
            throw ErrorCode.INVALID_ARGUMENT.because("The option " + option + " has too many arguments.");
        }
        if (INDIVISIBLE.contains(names.getFirst())) {
            names.forEach(values::remove);
        }
        for (int i = 0; i < arguments.size(); i++) {
            if (!arguments.get(i).isEmpty()) {
                values.put(names.get(i), arguments.get(i));
                for (String other : ALSO_SET.getOrDefault(names.get(i), List.of())) {
                    values.put(other, arguments.get(i));
                }
            }
        }
    }

    private void applyQualities(List<String> pairs) throws RequestFailure {
        if (pairs.size() % 2 != 0) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "The option format_quality takes pairs of a format and a quality.");
        }
        for (int i = 0; i < pairs.size(); i += 2) {
            values.put("format_quality." + pairs.get(i).replace("jpg", "jpeg"), pairs.get(i + 1));
        }
    }

    private void applyPreset(String name) throws RequestFailure {
        String options = presets.get(name);
        if (options == null || !presetsUnderWay.add(name)) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "The preset '" + name + "' is not in imgproxy.presets, or names itself.");
        }
        applyAll(List.of(options.split("/", -1)));
        presetsUnderWay.remove(name);
    }

    private static Map<String, List<String>> table(String rows) {
        var table = new HashMap<String, List<String>>();
        rows.lines().map(row -> row.split(" = ", 2)).forEach(row -> {
            for (String option : row[0].split(" ", -1)) {
                table.put(option, List.of(row[1].split(" ", -1)));
            }
        });
        return Map.copyOf(table);
    }
}
