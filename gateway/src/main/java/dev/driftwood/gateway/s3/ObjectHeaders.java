package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.auth.BodyDigest;
import dev.driftwood.gateway.http.EntityTags;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.HttpDates;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.MetadataRules;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.WriteResult;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Between an object's metadata and HTTP headers. Stored metadata is keyed by the header's name in lower case. */
final class ObjectHeaders {
    static final String VERSION = "X-Driftwood-Version";
    static final String USER_PREFIX = MetadataRules.USER_PREFIX;

    /** The gateway keeps notes of its own in metadata, under names that start with this. No header's name can. */
    static final String NOTE_PREFIX = Metadata.NOTE_PREFIX;

    private static final String OVERRIDE_PREFIX = "response-";
    private static final int ENTRY_OVERHEAD_BYTES = 160;
    private static final Set<String> STANDARD = Set.of(
            "cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires");

    private ObjectHeaders() {}

    /** The query parameters with which a download can replace each standard header. */
    static String[] overrideParameters() {
        return STANDARD.stream().map(header -> OVERRIDE_PREFIX + header).toArray(String[]::new);
    }

    static boolean hasOverrides(RequestTarget target) {
        return target.parameters().stream()
                .anyMatch(parameter -> parameter.name().startsWith(OVERRIDE_PREFIX));
    }

    static boolean isStandard(String header) {
        return STANDARD.contains(header);
    }

    static Metadata toMetadata(Request request) throws RequestFailure {
        var kept = new HashMap<String, String>();
        for (String header : request.headers().names()) {
            String name = header.toLowerCase(Locale.ROOT);
            if (name.startsWith(USER_PREFIX) || STANDARD.contains(name)) {
                kept.put(name, request.header(name).orElseThrow());
            }
        }
        // That coding belongs to the upload, which has been unwrapped by now.
        kept.computeIfPresent("content-encoding", (_, codings) -> withoutAwsChunked(codings));
        kept.remove("content-encoding", "");
        Optional<String> excess = MetadataRules.excessIn(kept);
        if (excess.isPresent()) {
            throw ErrorCode.METADATA_TOO_LARGE.because(excess.get());
        }
        String contentType = kept.remove("content-type");
        return new Metadata(contentType == null ? Metadata.NONE.contentType() : contentType, kept)
                .with(Map.of(Tags.ATTRIBUTE, Tags.inHeaderOf(request).encode()));
    }

    /** What stored metadata takes on the heap, which for many short names is far more than their text. */
    static long heapBytes(Metadata metadata) {
        return metadata.user().entrySet().stream()
                .mapToLong(entry -> ENTRY_OVERHEAD_BYTES
                        + entry.getKey().length()
                        + entry.getValue().length())
                .sum();
    }

    /** The stored headers but for the content type. */
    static Map<String, String> withoutNotes(Metadata metadata) {
        return metadata.user().entrySet().stream()
                .filter(entry -> isHeader(entry.getKey()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private static boolean isHeader(String entry) {
        return !entry.startsWith(NOTE_PREFIX) && !entry.startsWith(Metadata.ATTRIBUTE_PREFIX);
    }

    private static String withoutAwsChunked(String codings) {
        return Stream.of(codings.split(","))
                .filter(coding -> !coding.strip().equalsIgnoreCase("aws-chunked"))
                .collect(Collectors.joining(","))
                .strip();
    }

    static Response describe(Response response, ObjectVersion object, RequestTarget target) throws RequestFailure {
        object.metadata().user().forEach((name, value) -> {
            if (isHeader(name)) {
                response.with(name, sendable(value));
            }
        });
        if (object.metadata().user().containsKey(Tags.ATTRIBUTE)) {
            response.with(Tags.COUNT_HEADER, Tags.of(object.metadata()).pairs().size());
        }
        VersionIds.name(response, object.place().id())
                .with("Content-Type", sendable(object.metadata().contentType()))
                .with("ETag", EntityTags.quote(object.etag()))
                .with("Last-Modified", HttpDates.format(object.modified()))
                .with("Accept-Ranges", "bytes")
                .with(VERSION, object.version());
        for (RequestTarget.Parameter parameter : target.parameters()) {
            if (parameter.name().startsWith(OVERRIDE_PREFIX)) {
                if (parameter.value().chars().anyMatch(c -> c < ' ' || c == 0x7f)) {
                    throw ErrorCode.INVALID_ARGUMENT.because(parameter.name() + " holds a control character.");
                }
                String bytes = Request.asHeaderValue(parameter.value());
                response.with(parameter.name().substring(OVERRIDE_PREFIX.length()), bytes);
            }
        }
        return response;
    }

    /** A copy from an origin may have bytes that no header can carry. S3 gives such a value as an encoded word of RFC 2047. */
    private static String sendable(String value) {
        return HttpHeaderValidationUtil.validateValidHeaderValue(value) < 0
                ? value
                : "=?UTF-8?B?" + Base64.getEncoder().encodeToString(value.getBytes(StandardCharsets.ISO_8859_1)) + "?=";
    }

    static Response describe(Response response, WriteResult.Written written) {
        return VersionIds.name(response, written.versionId())
                .with("ETag", EntityTags.quote(written.etag()))
                .with(VERSION, written.version());
    }

    /** Repeats the checksums that an upload was found to match. Clients list those of parts when they complete it. */
    static Response confirmChecksums(Response response, Request upload) {
        for (BodyDigest checksum : BodyDigest.CHECKSUMS) {
            upload.header(checksum.header()).ifPresent(value -> response.with(checksum.header(), value));
        }
        return response;
    }
}
