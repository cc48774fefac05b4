package dev.driftwood.gateway.s3;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.EntityTags;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What copying an object and copying a part have in common. */
final class CopySource {
    static final String HEADER = "x-amz-copy-source";
    static final String RANGE = HEADER + "-range";

    private static final Pattern FIRST_AND_LAST = Pattern.compile("bytes=(\\d{1,18})-(\\d{1,18})");

    private CopySource() {}

    /** S3 reads a plus sign as a space here, and clients write a key's own as {@code %2B}. */
    static ObjectName nameIn(Request request) throws RequestFailure {
        String path = request.header(HEADER).orElseThrow().split("\\?", 2)[0];
        return ObjectName.parse(PercentEncoding.decode(path.replace('+', ' ')).replaceFirst("^/", ""));
    }

    static OptionalLong versionIn(Request request) throws RequestFailure {
        String[] source = request.header(HEADER).orElseThrow().split("\\?" + VersionIds.PARAMETER + "=", 2);
        if (source[0].contains("?")) {
            throw ErrorCode.NOT_IMPLEMENTED.because("The only parameter of a copy's source is versionId.");
        }
        return VersionIds.parse(Stream.of(source).skip(1).findAny());
    }

    /** The bytes that the request's headers select, pinned. */
    static ObjectSlice open(S3StoreAdapter storage, Request request, Caller caller, Deadline deadline)
            throws RequestFailure {
        ObjectVersion object =
                new VersioningOperations(storage).open(nameIn(request), versionIn(request), caller, deadline);
        request.hold(ObjectHeaders.heapBytes(object.metadata()));
        if (!Preconditions.allowRead(request, HEADER + "-", object)) {
            throw Preconditions.failed();
        }
        Optional<String> range = request.header(RANGE);
        if (range.isEmpty()) {
            return ObjectSlice.whole(object);
        }
        // A download's range is cut to fit the object, but a copy that was cut short would go unnoticed.
        var ends = FIRST_AND_LAST.matcher(range.get());
        if (!ends.matches()) {
            throw ErrorCode.INVALID_ARGUMENT.because("Write the range as bytes=FIRST-LAST.");
        }
        long first = Long.parseLong(ends.group(1));
        long last = Long.parseLong(ends.group(2));
        if (last < first || last >= object.size()) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "The range is not within the source object, which has " + object.size() + " bytes.");
        }
        return new ObjectSlice(object, first, last - first + 1);
    }

    static Response result(String root, CopyOperations.Copied copied) {
        return XmlDocument.of(root)
                .add("LastModified", copied.modified())
                .add("ETag", EntityTags.quote(copied.written().etag()))
                .toResponse();
    }
}
