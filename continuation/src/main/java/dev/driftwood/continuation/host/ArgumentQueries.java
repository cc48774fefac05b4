package dev.driftwood.continuation.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import dev.driftwood.continuation.OwnInputQuery;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Optional;

/** Answers looks at JSON arguments. It builds no tree, so large arguments cost no memory beyond the answer. */
public final class ArgumentQueries {
    private static final JsonFactory JSON = new JsonFactory();
    private static final int MAX_BYTES_AFTER_BUCKET = 1024;

    private ArgumentQueries() {}

    /** The answer is absent if the pointer leads nowhere, or to the wrong type, or if the arguments are not JSON. */
    public static Optional<ByteString> answer(OwnInputQuery look, ByteString arguments) {
        if (look.equals(OwnInputQuery.ALL_ARGUMENTS)) {
            return Optional.of(arguments);
        }
        try (JsonParser json = JSON.createParser(arguments.toStringUtf8())) {
            if (json.nextToken() == null || !skipTo(json, JsonPointer.compile(look.pointer()))) {
                return Optional.empty();
            }
            Optional<String> answer = answerAt(json, look.kind(), arguments);
            boolean hasTrailingText = look.pointer().isEmpty() && json.nextToken() != null;
            return answer.filter(_ -> !hasTrailingText).map(ByteString::copyFromUtf8);
        } catch (IOException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    private static Optional<String> answerAt(JsonParser json, OwnInputQuery.Kind kind, ByteString arguments)
            throws IOException {
        Optional<String> text = json.hasToken(JsonToken.VALUE_STRING) ? Optional.of(json.getText()) : Optional.empty();
        return switch (kind) {
            case VALUE -> Optional.of(copy(json, false));
            case OUTLINE -> Optional.of(copy(json, true));
            case EXTENSION -> text.map(ArgumentQueries::extensionOf);
            case IS_OBJECT_NAME -> text.filter(ArgumentQueries::isObjectName).map(_ -> "");
            case IDENTITY -> text.isPresent() ? Optional.of(firstPlaceOf(text.get(), arguments)) : text;
            case ENTROPY -> Optional.empty();
        };
    }

    private static String firstPlaceOf(String text, ByteString arguments) throws IOException {
        try (JsonParser json = JSON.createParser(arguments.toStringUtf8())) {
            int place = 0;
            while (json.nextToken() != null
                    && !(json.hasToken(JsonToken.VALUE_STRING) && json.getText().equals(text))) {
                place++;
            }
            return Integer.toString(place);
        }
    }

    private static String extensionOf(String path) {
        int dot = path.lastIndexOf('.');
        return dot > path.lastIndexOf('/') ? path.substring(dot + 1) : "";
    }

    private static boolean isObjectName(String name) {
        int slash = name.indexOf('/');
        return slash > 0
                && slash < name.length() - 1
                && name.getBytes(UTF_8).length <= SdkCalls.MAX_KEY_BYTES
                && name.substring(slash + 1).getBytes(UTF_8).length <= MAX_BYTES_AFTER_BUCKET;
    }

    /** Leaves the parser at the first token of the value. Of two members with one name, the first counts. */
    private static boolean skipTo(JsonParser json, JsonPointer pointer) throws IOException {
        for (JsonPointer step = pointer; !step.matches(); step = step.tail()) {
            if (!(json.isExpectedStartArrayToken() ? skipToItem(json, step) : skipToMember(json, step))) {
                return false;
            }
        }
        return true;
    }

    private static boolean skipToItem(JsonParser json, JsonPointer step) throws IOException {
        for (int index = 0; json.nextToken() != JsonToken.END_ARRAY; index++) {
            if (step.matchesElement(index)) {
                return true;
            }
            json.skipChildren();
        }
        return false;
    }

    private static boolean skipToMember(JsonParser json, JsonPointer step) throws IOException {
        boolean isObject = json.isExpectedStartObjectToken();
        while (isObject && json.nextToken() == JsonToken.FIELD_NAME) {
            boolean isWanted = step.matchesProperty(json.currentName());
            json.nextToken();
            if (isWanted) {
                return true;
            }
            json.skipChildren();
        }
        return false;
    }

    /** Writes the value without white space or needless escapes, so that its spelling keeps no two calls apart. */
    private static String copy(JsonParser json, boolean blanksScalars) throws IOException {
        var text = new StringWriter();
        try (JsonGenerator out = JSON.createGenerator(text)) {
            int depth = 0;
            do {
                JsonToken token = json.currentToken();
                depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
                if (token.isNumeric()) {
                    out.writeNumber(blanksScalars ? "0" : json.getText());
                } else if (blanksScalars && token.isBoolean()) {
                    out.writeBoolean(false);
                } else if (blanksScalars && token == JsonToken.VALUE_STRING) {
                    out.writeString("");
                } else {
                    out.copyCurrentEvent(json);
                }
            } while (depth > 0 && json.nextToken() != null);
        }
        return escapeSurrogates(text.toString());
    }

    /** UTF-8 cannot hold half of a surrogate pair, and replacing it would make two different strings one. */
    private static String escapeSurrogates(String json) {
        var escaped = new StringBuilder(json.length());
        for (int i = 0; i < json.length(); i++) {
            char unit = json.charAt(i);
            if (Character.isSurrogate(unit)) {
                escaped.append("\\u").append(Integer.toHexString(unit));
            } else {
                escaped.append(unit);
            }
        }
        return escaped.toString();
    }
}
