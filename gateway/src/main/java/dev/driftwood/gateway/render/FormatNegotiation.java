package dev.driftwood.gateway.render;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** What {@code format=auto} means for a request's {@code Accept} header. */
final class FormatNegotiation {
    /** Between equals WebP comes first, since AVIF takes many times as long to encode while the page waits (journal 1984). */
    private static final List<String> PREFERRED = List.of("webp", "avif", "jpeg", "png");

    private static final String UNIVERSAL = "jpeg";
    private static final String ALPHA_FORMAT = "alpha_format";

    /** Any other function may fail on an argument that its URL did not name (journal 1582). */
    private static final Set<String> FUNCTIONS_WITH_ALPHA_FORMAT = Set.of("thumbnail", "preview");

    private static final Pattern WEIGHT = Pattern.compile(";\\s*q=([01](?:\\.\\d{0,3})?)");

    private FormatNegotiation() {}

    /**
     * The options to try in turn, and never none. JPEG has no transparency, and only the function sees whether a picture
     * needs it. So with JPEG it is also told the best other format, if the client accepts one.
     */
    static List<RenditionOptions> offers(String function, RenditionOptions options, String accept) {
        List<String> formats = formatsFor(accept);
        boolean addsAlphaFormat = FUNCTIONS_WITH_ALPHA_FORMAT.contains(function)
                && !options.values().containsKey(ALPHA_FORMAT);
        var offers = new ArrayList<RenditionOptions>();
        for (int i = 0; i < formats.size(); i++) {
            RenditionOptions offer = options.withFormat(formats.get(i));
            if (addsAlphaFormat && formats.get(i).equals(UNIVERSAL)) {
                formats.subList(i + 1, formats.size()).forEach(other -> offers.add(offer.with(ALPHA_FORMAT, other)));
            }
            offers.add(offer);
        }
        return offers;
    }

    /**
     * The acceptable formats, the best first, and never none. WebP and AVIF count only where they are named, because browsers
     * that cannot show them send wildcards too.
     */
    static List<String> formatsFor(String accept) {
        Map<String, Double> weights = weightsIn(accept.toLowerCase(Locale.ROOT));
        double wildcard = weights.getOrDefault("image/*", weights.getOrDefault("*/*", 0.0));
        weights.putIfAbsent("image/jpeg", wildcard);
        weights.putIfAbsent("image/png", wildcard);
        // Some browsers name PNG and leave JPEG to a wildcard, but a photo is ten times as large in it.
        double jpeg = weights.getOrDefault("image/jpeg", 0.0);
        if (jpeg > 0) {
            weights.merge("image/png", jpeg, Math::min);
        }
        var formats = new ArrayList<>(PREFERRED.stream()
                .filter(format -> weights.getOrDefault("image/" + format, 0.0) > 0)
                .sorted(Comparator.comparingDouble(format -> -weights.getOrDefault("image/" + format, 0.0)))
                .toList());
        if (!formats.contains(UNIVERSAL)) {
            formats.add(UNIVERSAL);
        }
        return formats;
    }

    private static Map<String, Double> weightsIn(String accept) {
        var weights = new HashMap<String, Double>();
        for (String range : accept.split(",", -1)) {
            var weight = WEIGHT.matcher(range);
            weights.put(range.split(";", 2)[0].strip(), weight.find() ? Double.parseDouble(weight.group(1)) : 1);
        }
        return weights;
    }
}
