package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.MetadataRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The tags of an object or a bucket. They are stored in the form of the header, as {@code KEY=VALUE&...}. */
record Tags(List<RequestTarget.Parameter> pairs) {
    static final String HEADER = "x-amz-tagging";

    /** Of a reply. s3cmd sends it back in a copy, where it asks for nothing. */
    static final String COUNT_HEADER = HEADER + "-count";

    static final String ATTRIBUTE = MetadataRules.TAGS;
    static final int MAX_ON_AN_OBJECT = MetadataRules.MAX_TAGS_ON_AN_OBJECT;
    static final int MAX_ON_A_BUCKET = 50;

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
        Optional<String> fault = MetadataRules.faultIn(entries(), most);
        if (fault.isPresent()) {
            throw ErrorCode.INVALID_TAG.because(fault.get());
        }
        return this;
    }

    String encode() {
        return MetadataRules.encode(entries());
    }

    private List<Map.Entry<String, String>> entries() {
        return pairs.stream().map(tag -> Map.entry(tag.name(), tag.value())).toList();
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
