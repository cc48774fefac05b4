package dev.driftwood.continuation;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import java.io.IOException;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What a function is given when it makes a rendition.
 *
 * @param json the options, with {@code source} and {@code output}
 */
public record RenditionArguments(String json, String output) {
    private static final JsonFactory JSON = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.sharedBoundedPool())
            .build();
    private static final Pattern EXTENSION = Pattern.compile("[a-z0-9]{1,8}");

    /** Returns nothing unless the options are one JSON object, without {@code source} or {@code output}. */
    public static Optional<RenditionArguments> of(String source, String options) {
        try (JsonParser parser = JSON.createParser(options)) {
            boolean isValid = parser.nextToken() == JsonToken.START_OBJECT;
            String separator = "";
            String format = "";
            while (isValid && parser.nextToken() == JsonToken.FIELD_NAME) {
                String name = parser.currentName();
                isValid = !name.equals("source") && !name.equals("output");
                format = parser.nextToken() == JsonToken.VALUE_STRING && name.equals("format")
                        ? parser.getText()
                        : format;
                separator = ",";
                parser.skipChildren();
            }
            if (!isValid || parser.nextToken() != null) {
                return Optional.empty();
            }
            String output = outputFor(source, format);
            String added = "{\"source\":" + quote(source) + ",\"output\":" + quote(output);
            return Optional.of(
                    new RenditionArguments(added + separator + options.substring(options.indexOf('{') + 1), output));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** A name in the source's bucket, which the function can see. No object of that name is read or written. */
    public static String outputFor(String source, String format) {
        int keyStart = source.indexOf('/') + 1;
        String name = source.startsWith(".rendition", keyStart) ? ".output" : ".rendition";
        return source.substring(0, keyStart) + name + (EXTENSION.matcher(format).matches() ? "." + format : "");
    }

    private static String quote(String text) {
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
    }
}
