package dev.driftwood.gateway.render;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Says in the arguments of {@code thumbnail} what imgproxy's options ask for. The function checks their ranges. */
final class ImgproxyTranslation {
    private static final Map<String, String> FITS =
            Map.of("fit", "contain", "fill", "clip", "fill-down", "cover", "force", "stretch", "auto", "auto");

    private static final Map<String, String> GRAVITIES = Map.of(
            "ce",
            "centre",
            "no",
            "north",
            "so",
            "south",
            "ea",
            "east",
            "we",
            "west",
            "noea",
            "northeast",
            "nowe",
            "northwest",
            "soea",
            "southeast",
            "sowe",
            "southwest",
            "sm",
            "smart");

    /** What {@code thumbnail} does in any case, so a URL may ask for that and for nothing else. */
    private static final Map<String, Boolean> FIXED =
            Map.of("auto_rotate", true, "strip_metadata", true, "strip_color_profile", true, "keep_copyright", false);

    private final ImgproxyOptions options;
    private final ObjectNode arguments = JsonNodeFactory.instance.objectNode();

    private ImgproxyTranslation(ImgproxyOptions options) {
        this.options = options;
    }

    static ObjectNode of(ImgproxyOptions options, String source, Optional<String> watermark) throws RequestFailure {
        for (var fixed : FIXED.entrySet()) {
            if (options.has(fixed.getKey()) && options.isTrue(fixed.getKey()) != fixed.getValue()) {
                throw options.unusable(fixed.getKey());
            }
        }
        var translation = new ImgproxyTranslation(options);
        translation.addResizing();
        translation.addCrop();
        translation.addMargins();
        translation.addBackground();
        translation.addWatermark(watermark);
        translation.addFormat(source);
        return translation.arguments;
    }

    private void addResizing() throws RequestFailure {
        for (String name : List.of("width", "height", "dpr", "rotate", "blur", "sharpen")) {
            putUnlessZero(arguments, name, name);
        }
        if (options.has("resizing_type")) {
            arguments.put("fit", lookUp(FITS, "resizing_type"));
        }
        if (options.isTrue("enlarge")) {
            arguments.put("enlarge", true);
        }
        place(arguments, "gravity");
        if (options.isTrue("flip.horizontal")) {
            arguments.put("flip", options.isTrue("flip.vertical") ? "both" : "horizontal");
        } else if (options.isTrue("flip.vertical")) {
            arguments.put("flip", "vertical");
        }
    }

    private void addCrop() throws RequestFailure {
        if (options.has("crop.width") || options.has("crop.height")) {
            ObjectNode region = arguments.putObject("region");
            putUnlessZero(region, "width", "crop.width");
            putUnlessZero(region, "height", "crop.height");
            place(region, options.has("crop.gravity") ? "crop" : "gravity");
            if (region.path("gravity").asText().equals("smart")) {
                throw ErrorCode.INVALID_ARGUMENT.because("Driftwood does not support 'sm' in imgproxy's option crop.");
            }
        }
    }

    private void addMargins() throws RequestFailure {
        if (options.isTrue("extend")) {
            place(arguments.putObject("extend"), "extend");
        }
        List<BigDecimal> sides = List.of(
                options.number("padding.left"),
                options.number("padding.top"),
                options.number("padding.right"),
                options.number("padding.bottom"));
        if (sides.stream().anyMatch(side -> side.signum() != 0)) {
            sides.forEach(arguments.putArray("padding")::add);
        }
    }

    private void addBackground() throws RequestFailure {
        if (options.has("background.green")) {
            var hex = new StringBuilder();
            for (String level : List.of("background", "background.green", "background.blue")) {
                if (!options.text(level, "").matches("[01]?\\d?\\d|2[0-4]\\d|25[0-5]")) {
                    throw options.unusable(level);
                }
                hex.append("%02x".formatted(options.number(level).intValue()));
            }
            arguments.put("background", hex.toString());
        } else if (options.has("background")) {
            arguments.put("background", options.text("background", ""));
        }
    }

    private void addWatermark(Optional<String> picture) throws RequestFailure {
        if (options.number("watermark").signum() != 0) {
            ObjectNode watermark = arguments.putObject("watermark");
            watermark.put(
                    "source",
                    picture.orElseThrow(() -> ErrorCode.INVALID_ARGUMENT.because(
                            "The option watermark needs the setting imgproxy.watermark.")));
            putUnlessZero(watermark, "opacity", "watermark");
            putUnlessZero(watermark, "scale", "watermark.scale");
            place(watermark, "watermark");
        }
    }

    /** Without a format, imgproxy keeps the source's. We write no GIF, and its motion survives only in WebP. */
    private void addFormat(String source) throws RequestFailure {
        String extension = source.substring(source.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT);
        String likeSource = switch (extension) {
            case "png", "webp", "avif" -> extension;
            case "gif" -> "auto";
            default -> "jpeg";
        };
        String format = options.text("format", likeSource).replace("jpg", "jpeg");
        arguments.put("format", format);
        if (format.equals("jpeg") && !options.has("format") && !extension.matches("jpe?g")) {
            arguments.put("alpha_format", "png");
        }
        putUnlessZero(arguments, "quality", "format_quality." + format);
        putUnlessZero(arguments, "quality", "quality");
    }

    private void place(ObjectNode target, String option) throws RequestFailure {
        String gravity = option + ".gravity";
        boolean isFocus = options.text(gravity, "").equals("fp");
        if (options.has(gravity) && !isFocus) {
            target.put("gravity", lookUp(GRAVITIES, gravity));
        }
        if (isFocus || options.has(option + ".x") || options.has(option + ".y")) {
            target.putArray(isFocus ? "focus" : "offset")
                    .add(options.number(option + ".x"))
                    .add(options.number(option + ".y"));
        }
    }

    private String lookUp(Map<String, String> ours, String name) throws RequestFailure {
        return Optional.ofNullable(ours.get(options.text(name, ""))).orElseThrow(() -> options.unusable(name));
    }

    private void putUnlessZero(ObjectNode target, String argument, String name) throws RequestFailure {
        if (options.has(name) && options.number(name).signum() != 0) {
            target.put(argument, options.number(name));
        }
    }
}
