package dev.driftwood.gateway.s3;

import static java.util.stream.Collectors.joining;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.store.object.Metadata;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** The tags of an object or a bucket. They are stored in the form of the header, as {@code KEY=VALUE&...}. */
record Tags(List<RequestTarget.Parameter> pairs) {
    static final String HEADER = "x-amz-tagging";

    /** Of a reply. s3cmd sends it back in a copy, where it asks for nothing. */
    static final String COUNT_HEADER = HEADER + "-count";

    static final String ATTRIBUTE = Metadata.ATTRIBUTE_PREFIX + "tags";
    static final int MAX_ON_AN_OBJECT = 10;
    static final int MAX_ON_A_BUCKET = 50;

    private static final int MAX_KEY_LENGTH = 128;
    private static final int MAX_VALUE_LENGTH = 256;
    private static final Pattern TEXT = Pattern.compile("[^\\p{Cntrl}\\x{FFFE}\\x{FFFF}]*");
    private static final Map<String, Set<String>> SCHEMA =
            Map.of("Tagging", Set.of("TagSet"), "TagSet", Set.of("Tag"), "Tag", Set.of("Key", "Value"));

    static Tags decode(String stored) throws RequestFailure {
        return new Tags(RequestTarget.parse("/?" + stored).parameters());
    }

    static Tags of(Metadata metadata) throws RequestFailure {
        return decode(metadata.user().getOrDefault(ATTRIBUTE, ""));
    }

    static Tags inHeaderOf(Request request) throws RequestFailure {
        return decode(request.header(HEADER).orElse("")).checked(MAX_ON_AN_OBJECT);
    }

    static Tags parse(byte[] document, int most) throws RequestFailure {
        var pairs = new ArrayList<RequestTarget.Parameter>();
        for (XmlElement tag :
                XmlElement.parse(document, "Tagging", SCHEMA).require("TagSet").children()) {
            pairs.add(new RequestTarget.Parameter(
                    tag.require("Key").text(), tag.require("Value").text()));
        }
        return new Tags(pairs).checked(most);
    }

    private Tags checked(int most) throws RequestFailure {
        var keys = new HashSet<String>();
        for (RequestTarget.Parameter tag : pairs) {
            if (!keys.add(tag.name()) || keys.size() > most) {
                throw ErrorCode.INVALID_TAG.because("There may be " + most + " tags, each with a key of its own.");
            }
            if (tag.name().isEmpty()
                    || tag.name().length() > MAX_KEY_LENGTH
                    || tag.value().length() > MAX_VALUE_LENGTH
                    || !TEXT.matcher(tag.name() + tag.value()).matches()) {
                throw ErrorCode.INVALID_TAG.because("A tag's key has 1 to " + MAX_KEY_LENGTH
                        + " printable characters, and its value up to " + MAX_VALUE_LENGTH + ".");
            }
        }
        return this;
    }

    String encode() {
        return pairs.stream()
                .map(tag -> PercentEncoding.encode(tag.name()) + "=" + PercentEncoding.encode(tag.value()))
                .collect(joining("&"));
    }

    Response toResponse() {
        XmlDocument document = XmlDocument.of("Tagging").begin("TagSet");
        pairs.forEach(tag -> document.begin("Tag")
                .add("Key", tag.name())
                .add("Value", tag.value())
                .end());
        return document.toResponse();
    }
}
