package dev.driftwood.invocation.workflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.WorkflowMember;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How children's ends reach their parent: as the arguments of its next step, such as {@code [["","a result"],["trap","a message"]]}.
 * Escapes can make a result six times as long, so it is in Base64 if that is shorter: {@code ["","AAAA",true]}.
 */
final class ChildResultsCodec {
    private static final JsonFactory JSON = new JsonFactory();
    private static final int MAX_CODE_CHARS = 40;

    private ChildResultsCodec() {}

    static String ofResult(String result) {
        String escaped = pair("", result);
        String encoded = "[\"\",\"" + Base64.getEncoder().encodeToString(result.getBytes(UTF_8)) + "\",true]";
        return bytesOf(escaped) <= encoded.length() ? escaped : encoded;
    }

    /** Failures lose their messages once half of the room is taken, so that a parent can catch any number of them. */
    static String ofFailure(Fault fault, int bytesBefore) {
        String code = fault.getCode().isEmpty() ? "failed" : fault.getCode();
        return bytesBefore < WorkflowLimits.MAX_REPORT_BYTES / 2
                ? pair(code, fault.getMessage())
                : pair(
                        code.replaceAll("\\W", "_")
                                .transform(plain -> plain.substring(0, Math.min(plain.length(), MAX_CODE_CHARS))),
                        "");
    }

    static int bytesOf(String report) {
        return report.getBytes(UTF_8).length;
    }

    static String join(Stream<WorkflowMember> children) {
        return children.map(WorkflowMember::getReport).collect(Collectors.joining(",", "[", "]"));
    }

    static List<EffectAnswer.Resumed.Result> parse(String joined) {
        List<EffectAnswer.Resumed.Result> results = new ArrayList<>();
        try (JsonParser parser = JSON.createParser(joined)) {
            parser.nextToken();
            while (parser.nextToken() == JsonToken.START_ARRAY) {
                String code = parser.nextTextValue();
                String text = parser.nextTextValue();
                if (parser.nextToken() == JsonToken.VALUE_TRUE) {
                    text = new String(Base64.getDecoder().decode(text), UTF_8);
                    parser.nextToken();
                }
                results.add(new EffectAnswer.Resumed.Result(code, text));
            }
        } catch (IOException e) {
            throw new IllegalStateException("the reports of a workflow's children are malformed", e);
        }
        return results;
    }

    static String pair(String code, String text) {
        JsonStringEncoder quotes = JsonStringEncoder.getInstance();
        return "[\"" + new String(quotes.quoteAsString(code)) + "\",\"" + new String(quotes.quoteAsString(text))
                + "\"]";
    }
}
