package dev.driftwood.gateway.s3;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.BucketVersioning;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.wire.Versioning;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Both versions of S3's object listing. Any node can serve any page. */
final class ListOperations {
    private final S3StoreAdapter storage;

    ListOperations(S3StoreAdapter storage) {
        this.storage = storage;
    }

    Response version1(String bucket, RequestTarget query, String call) throws RequestFailure {
        String marker = query.parameter("marker").orElse("");
        Page page = fetch("ListBucketResult", bucket, query, call, ContinuationToken.at(marker));
        page.document.repeat("Marker", page.encoding.apply(marker));
        page.listing.next().ifPresent(next -> page.document.add("NextMarker", page.encoding.apply(next)));
        return page.finish("Contents", XmlDocument::addOwner);
    }

    Response version2(String bucket, RequestTarget query, String call) throws RequestFailure {
        if (!query.parameter("list-type").orElseThrow().equals("2")) {
            throw ErrorCode.INVALID_ARGUMENT.because("list-type must be 2.");
        }
        boolean withOwner = isTrue("fetch-owner", query.parameter("fetch-owner").orElse("false"));
        Optional<String> startAfter = query.parameter("start-after");
        Optional<String> token = query.parameter("continuation-token").filter(text -> !text.isEmpty());
        ContinuationToken from =
                token.isPresent() ? ContinuationToken.parse(token.get()) : ContinuationToken.at(startAfter.orElse(""));
        Page page = fetch("ListBucketResult", bucket, query, call, from);
        page.document.add(
                "KeyCount",
                page.listing.objects().size() + page.listing.commonPrefixes().size());
        startAfter.ifPresent(key -> page.document.repeat("StartAfter", page.encoding.apply(key)));
        token.ifPresent(text -> page.document.add("ContinuationToken", text));
        page.listing
                .next()
                .ifPresent(next -> page.document.add(
                        "NextContinuationToken", from.advancedTo(next).encode()));
        return page.finish("Contents", withOwner ? XmlDocument::addOwner : UnaryOperator.identity());
    }

    Response objectVersions(String bucket, RequestTarget query, String call, Caller caller) throws RequestFailure {
        Deadline deadline = Api.deadline();
        storage.requireBucket(bucket, deadline);
        BucketVersioning versioning = storage.store().versioning();
        Listing.Request keys = requestIn(
                bucket,
                query,
                query.parameter("key-marker").orElse(""),
                versioning.get(bucket, deadline) != Versioning.UNVERSIONED);
        if (keys.withHistory()) {
            caller.requireReadVersions(bucket + "/" + keys.prefix());
        }
        return new VersionListing(versioning, keys.ofCall(call), query).page(deadline);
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

    private Page fetch(String root, String bucket, RequestTarget query, String call, ContinuationToken from)
            throws RequestFailure {
        Listing.Request request = requestIn(bucket, query, from.lastKey(), false)
                .inWalk(from.walk())
                .ofCall(from.walk() == Listing.NO_WALK ? call : "");
        UnaryOperator<String> encoding = encodingOfKeys(query);
        Deadline deadline = Api.deadline();
        storage.requireBucket(bucket, deadline);
        Listing listing = request.limit() == 0
                ? new Listing(List.of(), List.of(), Optional.empty())
                : storage.store().list(request, deadline);
        return new Page(listing, begin(root, request, query, listing.next().isPresent()), encoding);
    }

    private static Listing.Request requestIn(String bucket, RequestTarget query, String after, boolean withHistory)
            throws RequestFailure {
        return new Listing.Request(
                bucket,
                query.parameter("prefix").orElse(""),
                query.parameter("delimiter").orElse(""),
                after,
                count(query, "max-keys", Listing.MAX_ENTRIES, Listing.MAX_ENTRIES),
                withHistory);
    }

    static XmlDocument begin(String root, Listing.Request request, RequestTarget query, boolean isTruncated)
            throws RequestFailure {
        UnaryOperator<String> encoding = encodingOfKeys(query);
        var document = XmlDocument.of(root)
                .add("Name", request.bucket())
                .repeat("Prefix", encoding.apply(request.prefix()))
                .add("MaxKeys", request.limit())
                .add("IsTruncated", isTruncated);
        if (!request.delimiter().isEmpty()) {
            document.repeat("Delimiter", encoding.apply(request.delimiter()));
        }
        query.parameter("encoding-type").ifPresent(type -> document.add("EncodingType", type));
        return document;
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
