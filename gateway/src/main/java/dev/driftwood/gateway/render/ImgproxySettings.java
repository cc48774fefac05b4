package dev.driftwood.gateway.render;

import com.google.protobuf.ByteString;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.invocation.function.Grants;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a site's imgproxy was configured with.
 *
 * @param keys any of them may sign, each with the salt at its index. With none, no URL works
 * @param signatureBytes to which signatures are cut
 * @param sources for the start of a source's URL, the start of {@code BUCKET/KEY} that takes its place
 * @param presets for each name, its options with slashes between them
 */
public record ImgproxySettings(
        List<ByteString> keys,
        List<ByteString> salts,
        int signatureBytes,
        Map<String, String> sources,
        Map<String, String> presets,
        Optional<String> watermark) {
    private static final int LEAST_SIGNATURE_BYTES = 8;
    private static final int WHOLE_SIGNATURE_BYTES = 32;

    /** @throws IllegalArgumentException with a message for the operator */
    public ImgproxySettings {
        if (keys.size() != salts.size()) {
            throw new IllegalArgumentException(
                    "imgproxy.key and imgproxy.salt must have as many entries as each other");
        }
        if (signatureBytes < LEAST_SIGNATURE_BYTES || signatureBytes > WHOLE_SIGNATURE_BYTES) {
            throw new IllegalArgumentException("imgproxy.signature_size must be from 8 to 32");
        }
        if (sources.values().stream().anyMatch(start -> !start.isEmpty() && !start.contains("/"))) {
            throw new IllegalArgumentException("imgproxy.sources needs a slash after each bucket");
        }
        for (String name : presets.keySet()) {
            try {
                var _ = new ImgproxyOptions(presets, List.of("preset:" + name));
            } catch (RequestFailure failure) {
                throw new IllegalArgumentException(
                        "imgproxy.presets, in " + name + ": " + failure.explanation(), failure);
            }
        }
    }

    /** A URL's function reads nothing but its source and the watermark. */
    Grants grantsFor(String source) {
        return new Grants(List.of(source, watermark.orElse(source)), List.of());
    }

    @Override
    public String toString() {
        return "imgproxy with " + keys.size() + " keys";
    }
}
