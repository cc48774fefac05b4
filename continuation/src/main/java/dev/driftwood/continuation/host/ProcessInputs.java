package dev.driftwood.continuation.host;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.host.HostCallInterruption.Failure;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What an ordinary program is started with, taken from its JSON arguments when it first asks.
 *
 * <pre>{"argv": ["sort", "-r"], "env": {"LANG": "C"}, "stdin": "one\ntwo\n"}</pre>
 */
final class ProcessInputs {
    private static final JsonFactory JSON = new JsonFactory();

    private interface ValueReader {
        /** The parser is at the value's first token. Returns whether the value has the right form. */
        boolean read(JsonParser json) throws IOException;
    }

    private final ByteString arguments;
    private final InputAccessLog looks;

    private byte @Nullable [] input;
    private int inputPosition;

    ProcessInputs(ByteString arguments, InputAccessLog looks, int inputPosition) {
        HostState.requireSound(inputPosition >= 0, "the position in standard input");
        this.arguments = arguments;
        this.looks = looks;
        this.inputPosition = inputPosition;
    }

    int inputPosition() {
        return inputPosition;
    }

    List<String> commandLine() {
        var words = new ArrayList<String>();
        readMember("argv", "a list of strings without NULs", json -> {
            if (json.currentToken() == JsonToken.START_ARRAY) {
                while (json.nextToken() == JsonToken.VALUE_STRING
                        && !json.getText().contains("\0")) {
                    words.add(json.getText());
                }
            }
            return json.currentToken() == JsonToken.END_ARRAY;
        });
        return words.isEmpty() ? List.of("function") : words;
    }

    /** Each is {@code NAME=VALUE}. Some languages take their working directory from {@code PWD}. */
    List<String> variables() {
        Map<String, String> variables = new LinkedHashMap<>(Map.of("PWD", "/" + ScratchFileSystem.ROOT));
        readMember("env", "an object of strings without NULs, and without = in its names", json -> {
            if (json.currentToken() == JsonToken.START_OBJECT) {
                while (json.nextToken() == JsonToken.FIELD_NAME
                        && json.currentName().matches("[^=\0]+")
                        && json.nextToken() == JsonToken.VALUE_STRING
                        && !json.getText().contains("\0")) {
                    variables.put(json.currentName(), json.getText());
                }
            }
            return json.currentToken() == JsonToken.END_OBJECT;
        });
        return variables.entrySet().stream()
                .map(variable -> variable.getKey() + "=" + variable.getValue())
                .toList();
    }

    /** Whether a new folder in the root, unless it is a bucket, is a scratch folder. */
    boolean allowsRelativeFolders() {
        var token = new AtomicReference<>(JsonToken.VALUE_FALSE);
        readMember("relative_folders", "true or false", json -> {
            token.set(json.currentToken());
            return json.currentToken().isBoolean();
        });
        return token.get() == JsonToken.VALUE_TRUE;
    }

    /** Returns how many bytes it read. */
    long readInput(List<MemorySegment> pieces) {
        long count = new EffectAnswer.Bytes(unreadInput()).copyTo(pieces);
        inputPosition += (int) count;
        return count;
    }

    MemorySegment unreadInput() {
        if (input == null) {
            var text = new StringBuilder();
            readMember("stdin", "a string", json -> {
                text.append(json.getText());
                return json.currentToken() == JsonToken.VALUE_STRING;
            });
            input = text.toString().getBytes(StandardCharsets.UTF_8);
        }
        return MemorySegment.ofArray(input).asSlice(Math.min(inputPosition, input.length));
    }

    /** Does nothing if the arguments have no such member. */
    private void readMember(String member, String form, ValueReader reader) {
        looks.note(new OwnInputQuery(OwnInputQuery.Kind.VALUE, "/" + member));
        try (JsonParser json = JSON.createParser(arguments.newInput())) {
            if (json.nextToken() == JsonToken.START_OBJECT && skipTo(json, member) && !reader.read(json)) {
                throw new Failure(Failed.BAD_ARGUMENTS, "the argument \"" + member + "\" must be " + form);
            }
        } catch (IOException _) {
            throw new Failure(Failed.BAD_ARGUMENTS, "the arguments are not JSON");
        }
    }

    /** Leaves the parser at the member's value, if the object has that member. */
    private static boolean skipTo(JsonParser json, String member) throws IOException {
        while (json.nextToken() == JsonToken.FIELD_NAME) {
            boolean found = json.currentName().equals(member);
            json.nextToken();
            if (found) {
                return true;
            }
            json.skipChildren();
        }
        return false;
    }
}
