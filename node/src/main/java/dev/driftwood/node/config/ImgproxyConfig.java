package dev.driftwood.node.config;

import com.google.protobuf.ByteString;
import dev.driftwood.gateway.render.ImgproxySettings;
import dev.driftwood.store.object.ObjectName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the settings for imgproxy's URLs, which are written as imgproxy's own are. */
final class ImgproxyConfig {
    private ImgproxyConfig() {}

    static ImgproxySettings from(ConfigFile file) throws BadConfiguration {
        var secrets = SettingParsers.listOf(ImgproxyConfig::hex);
        try {
            return new ImgproxySettings(
                    file.optional(Setting.IMGPROXY_KEY, secrets).orElse(List.of()),
                    file.optional(Setting.IMGPROXY_SALT, secrets).orElse(List.of()),
                    file.valueOr("32", Setting.IMGPROXY_SIGNATURE_SIZE, SettingParsers::count),
                    file.valueOr("s3://=", Setting.IMGPROXY_SOURCES, ImgproxyConfig::pairs),
                    file.optional(Setting.IMGPROXY_PRESETS, ImgproxyConfig::pairs)
                            .orElse(Map.of()),
                    file.optional(
                            Setting.IMGPROXY_WATERMARK,
                            name -> ObjectName.parse(name).toString()));
        } catch (IllegalArgumentException e) {
            throw file.mistake(String.valueOf(e.getMessage()));
        }
    }

    private static ByteString hex(String text) {
        if (!text.matches("\\p{XDigit}+") || text.length() % 2 != 0) {
            throw new IllegalArgumentException("it must be pairs of hex digits");
        }
        return ByteString.fromHex(text);
    }

    private static Map<String, String> pairs(String text) {
        var pairs = new HashMap<String, String>();
        for (String[] pair : SettingParsers.listOf(entry -> entry.split("=", 2)).apply(text)) {
            if (pair.length < 2 || pairs.put(pair[0].strip(), pair[1].strip()) != null) {
                throw new IllegalArgumentException("it must be a list of NAME=VALUE, with each name once");
            }
        }
        return pairs;
    }
}
