package dev.driftwood.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectVersion;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Both versions of S3's object listing. A page's token is just its last key, so any node can serve the next page. */
final class ListOperations {
    private final S3StoreAdapter storage;

    ListOperations(S3StoreAdapter storage) {
        this.storage = storage;
    }

    Response version1(String bucket, RequestTarget query) throws RequestFailure {
        String marker = query.parameter("marker").orElse("");
        Page page = fetch("ListBucketResult", bucket, query, marker);
        page.document.repeat("Marker", page.encoding.apply(marker));
        page.listing.next().ifPresent(next -> page.document.add("NextMarker", page.encoding.apply(next)));
        return page.finish("Contents", XmlDocument::addOwner);
    }

    Response version2(String bucket, RequestTarget query) throws RequestFailure {
        if (!query.parameter("list-type").orElseThrow().equals("2")) {
            throw ErrorCode.INVALID_ARGUMENT.because("list-type must be 2.");
        }
        boolean withOwner = isTrue("fetch-owner", query.parameter("fetch-owner").orElse("false"));
        Optional<String> startAfter = query.parameter("start-after");
        Optional<String> token = query.parameter("continuation-token").filter(text -> !text.isEmpty());
        Page page = fetch(
                "ListBucketResult", bucket, query, token.isPresent() ? lastKeyIn(token.get()) : startAfter.orElse(""));
        page.document.add(
                "KeyCount",
                page.listing.objects().size() + page.listing.commonPrefixes().size());
        startAfter.ifPresent(key -> page.document.repeat("StartAfter", page.encoding.apply(key)));
        token.ifPresent(text -> page.document.add("ContinuationToken", text));
        page.listing.next().ifPresent(next -> page.document.add("NextContinuationToken", tokenFor(next)));
        return page.finish("Contents", withOwner ? XmlDocument::addOwner : UnaryOperator.identity());
    }

    Response objectVersions(String bucket, RequestTarget query) throws RequestFailure {
        Optional<String> version = query.parameter("version-id-marker").filter(id -> !id.isEmpty());
        VersionIds.requireCurrent(version);
        String marker = query.parameter("key-marker").orElse("");
        Page page = fetch("ListVersionsResult", bucket, query, marker);
        page.document.repeat("KeyMarker", page.encoding.apply(marker)).add("VersionIdMarker", version.orElse(""));
        page.listing
                .next()
                .ifPresent(next -> page.document
                        .add("NextKeyMarker", page.encoding.apply(next))
                        .add("NextVersionIdMarker", VersionIds.CURRENT));
        return page.finish(
                "Version",
                entry -> entry.add("VersionId", VersionIds.CURRENT)
                        .add("IsLatest", true)
                        .addOwner());
    }

    /** A page size or position from the query, cut to {@code most}. */
    static int count(RequestTarget query, String parameter, int ifAbsent, int most) throws RequestFailure {
        return count(parameter, query.parameter(parameter), ifAbsent, most);
    }

    static int count(String parameter, Optional<String> given, int ifAbsent, int most) throws RequestFailure {
        String text = given.orElse(Integer.toString(ifAbsent));
        if (!text.matches("\\d{1,18}")) {
            throw ErrorCode.INVALID_ARGUMENT.because(parameter + " must be a whole number, and not negative.");
        }
        return (int) Math.min(Long.parseLong(text), most);
    }

    static boolean isTrue(String name, String text) throws RequestFailure {
        if (!text.strip().matches("(?i)true|false")) {
            throw ErrorCode.INVALID_ARGUMENT.because(name + " must be true or false.");
        }
        return Boolean.parseBoolean(text.strip());
    }

    static UnaryOperator<String> encodingOfKeys(RequestTarget query) throws RequestFailure {
        Optional<String> encodingType = query.parameter("encoding-type");
        if (!encodingType.orElse("url").equals("url")) {
            throw ErrorCode.INVALID_ARGUMENT.because("The only encoding-type is url.");
        }
        return encodingType.isPresent() ? PercentEncoding::encodePath : text -> text;
    }

    private Page fetch(String root, String bucket, RequestTarget query, String after) throws RequestFailure {
        String prefix = query.parameter("prefix").orElse("");
        String delimiter = query.parameter("delimiter").orElse("");
        int limit = count(query, "max-keys", Listing.MAX_ENTRIES, Listing.MAX_ENTRIES);
        UnaryOperator<String> encoding = encodingOfKeys(query);

        Deadline deadline = Api.deadline();
        storage.requireBucket(bucket, deadline);
        Listing listing = limit == 0
                ? new Listing(List.of(), List.of(), Optional.empty())
                : storage.store().list(new Listing.Request(bucket, prefix, delimiter, after, limit), deadline);

        var document = XmlDocument.of(root)
                .add("Name", bucket)
                .repeat("Prefix", encoding.apply(prefix))
                .add("MaxKeys", limit)
                .add("IsTruncated", listing.next().isPresent());
        if (!delimiter.isEmpty()) {
            document.repeat("Delimiter", encoding.apply(delimiter));
        }
        query.parameter("encoding-type").ifPresent(type -> document.add("EncodingType", type));
        return new Page(listing, document, encoding);
    }

    private static String tokenFor(String lastKey) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(lastKey.getBytes(UTF_8));
    }

    private static String lastKeyIn(String token) throws RequestFailure {
        try {
            return new String(Base64.getUrlDecoder().decode(token), UTF_8);
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID_ARGUMENT.because("The continuation token is not one that a listing gave out.");
        }
    }

    private record Page(Listing listing, XmlDocument document, UnaryOperator<String> encoding) {
        Response finish(String element, UnaryOperator<XmlDocument> addMore) {
            for (ObjectVersion object : listing.objects()) {
                document.begin(element).add("Key", encoding.apply(object.name().key()));
                document.describe(object).add("StorageClass", "STANDARD");
                addMore.apply(document).end();
            }
            for (String prefix : listing.commonPrefixes()) {
                document.begin("CommonPrefixes")
                        .add("Prefix", encoding.apply(prefix))
                        .end();
            }
            return document.toResponse();
        }
    }
}
