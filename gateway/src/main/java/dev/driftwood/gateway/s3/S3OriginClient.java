package dev.driftwood.gateway.s3;

import static dev.driftwood.gateway.s3.OriginReply.textOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.auth.OutgoingSignature;
import dev.driftwood.gateway.http.EntityTags;
import dev.driftwood.gateway.http.HttpDates;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.outside.OutboundHttp;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.store.BucketOrigins;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.origin.OriginClient;
import dev.driftwood.store.wire.OriginRecord;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URLDecoder;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.core5.http.Header;

/** Reads another S3 store, by path. It sends only GETs and HEADs, and is the only code that sees an origin's secret key. */
public record S3OriginClient(OutboundHttp http, ClusterSecret sealer, InstantSource clock) implements OriginClient {

    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(20);
    /** As much as the headers of a put can bring. */
    private static final int MAX_METADATA_BYTES = 16 << 10;

    /** Ten of the longest tags, with every byte escaped. */
    private static final int MAX_TAGS_BYTES = 48 << 10;

    private static final String TOKEN = "continuation-token";
    private static final Pattern MD5 = Pattern.compile("\\p{XDigit}{32}");
    private static final Pattern ETAG = Pattern.compile("[!#-~]{1,128}");

    /** A store that keeps files may take such a key for another, even for one outside the bucket. */
    private static final Pattern AMBIGUOUS_KEY = Pattern.compile("(^|[/\\\\])\\.{0,2}([/\\\\]|$)");

    private static final Pattern AMBIGUOUS_FOLDER = Pattern.compile("(^|/)\\.{0,2}/");
    private static final OriginListing.Reply NOTHING =
            new OriginListing.Reply(new Page(List.of(), Optional.empty()), false);

    /** MinIO says so of keys that it cannot have. */
    private static final Set<String> NO_SUCH_KEY =
            Set.of("NoSuchKey", "XMinioInvalidObjectName", "XMinioInvalidResourceName");

    private interface Exchange<T> {
        T run() throws IOException;
    }

    /** The record with that key, encrypted so that it opens for no other endpoint or bucket. */
    public OriginRecord withSecretKey(OriginRecord origin, String secretKey) {
        return origin.toBuilder()
                .setSealedSecretKey(sealer.seal(purposeOf(origin), ByteString.copyFromUtf8(secretKey)))
                .build();
    }

    private static String purposeOf(OriginRecord origin) {
        return "origin " + BucketOrigins.sourceOf(origin);
    }

    @Override
    public Optional<Download> get(OriginRecord origin, String key) throws OriginFailure {
        return guarded(() -> {
            if (AMBIGUOUS_KEY.matcher(key).find() && !isListed(origin, key)) {
                return Optional.empty();
            }
            OriginReply reply = send("GET", origin, "/" + PercentEncoding.encodePath(key), LONGEST_SILENCE);
            if (reply.status() != 200) {
                // Any other 404 may be a missing bucket's, or a proxy's.
                String code = reply.errorCode();
                if (NO_SUCH_KEY.contains(code)) {
                    return Optional.empty();
                }
                throw reply.refusal(code);
            }
            try {
                Optional<Download> download = downloadOf(reply, origin, key);
                if (download.isPresent()) {
                    return download;
                } else if (isListed(origin, key)) {
                    throw new OriginFailure("its reply lacks a Content-Length, an ETag or a Last-Modified", false);
                }
                // SeaweedFS answers so for a folder.
                reply.request().cancel();
                return Optional.empty();
            } catch (IOException e) {
                reply.request().cancel();
                throw e;
            }
        });
    }

    private boolean isListed(OriginRecord origin, String key) throws IOException {
        return list(origin, Map.of("prefix", key), LONGEST_SILENCE).page().entries().stream()
                .anyMatch(entry -> entry.key().equals(key));
    }

    /** Empty if the reply describes no object. */
    private Optional<Download> downloadOf(OriginReply reply, OriginRecord origin, String key) throws IOException {
        long size = reply.http().getEntity().getContentLength();
        String etag = EntityTags.unquote(reply.header("ETag").orElse(""));
        Optional<Instant> modified = reply.header("Last-Modified").flatMap(HttpDates::parse);
        if (size < 0 || !ETAG.matcher(etag).matches() || modified.isEmpty()) {
            return Optional.empty();
        }
        boolean isMd5 = MD5.matcher(etag).matches()
                && !reply.header("x-amz-server-side-encryption").orElse("").startsWith("aws:kms");
        Metadata metadata = metadataOf(reply);
        if (!reply.header(Tags.COUNT_HEADER).orElse("0").equals("0")) {
            metadata = metadata.with(Map.of(Tags.ATTRIBUTE, tagsOf(origin, key)));
        }
        if (ObjectHeaders.withoutNotes(metadata).entrySet().stream()
                                .mapToInt(entry -> entry.getKey().length()
                                        + entry.getValue().length())
                                .sum()
                        > MAX_METADATA_BYTES
                || metadata.user().getOrDefault(Tags.ATTRIBUTE, "").length() > MAX_TAGS_BYTES) {
            throw new OriginFailure("its object has more metadata than one here may", false);
        }
        return Optional.of(
                new Download(size, etag, Optional.of(etag).filter(_ -> isMd5), modified.get(), metadata, reply.body()));
    }

    private static Metadata metadataOf(OriginReply reply) throws OriginFailure {
        var kept = new HashMap<String, String>();
        for (Header header : reply.http().getHeaders()) {
            String name = header.getName().toLowerCase(Locale.ROOT);
            if (name.startsWith(ObjectHeaders.USER_PREFIX) || ObjectHeaders.isStandard(name)) {
                if (HttpHeaderValidationUtil.validateToken(name) >= 0) {
                    throw new OriginFailure("its object has metadata whose name no header may have", false);
                }
                kept.merge(name, header.getValue(), (first, next) -> first + "," + next);
            }
        }
        String contentType = kept.remove("content-type");
        return new Metadata(contentType == null ? Metadata.NONE.contentType() : contentType, kept);
    }

    @Override
    public Metadata metadataOf(OriginRecord origin, String key) throws OriginFailure {
        return guarded(() -> {
            OriginReply reply = send("HEAD", origin, "/" + PercentEncoding.encodePath(key), LONGEST_SILENCE);
            reply.http().close();
            if (reply.status() != 200) {
                throw reply.refusal("");
            }
            return metadataOf(reply).with(Map.of(Tags.ATTRIBUTE, tagsOf(origin, key)));
        });
    }

    private String tagsOf(OriginRecord origin, String key) throws OriginFailure {
        return guarded(() -> new Tags(
                        send("GET", origin, "/" + PercentEncoding.encodePath(key) + "?tagging=", LONGEST_SILENCE)
                                .document("Tagging")
                                .all("TagSet")
                                .stream()
                                .flatMap(set -> set.all("Tag").stream())
                                .map(tag -> new RequestTarget.Parameter(textOf(tag, "Key"), textOf(tag, "Value")))
                                .toList())
                .encode());
    }

    @Override
    public Page list(OriginRecord origin, Listing.Request request, Deadline deadline) throws OriginFailure {
        OriginListing.Source source = (prefix, startAfter, token, limit) -> list(
                origin,
                Map.of(
                        "prefix",
                        prefix,
                        "delimiter",
                        request.delimiter(),
                        "start-after",
                        token.isEmpty() ? startAfter : "",
                        TOKEN,
                        token,
                        "max-keys",
                        Integer.toString(limit)),
                deadline.remaining());
        return guarded(new OriginListing(source, request)::read);
    }

    @Override
    public Page walk(OriginRecord origin, String token) throws OriginFailure {
        return guarded(() -> list(origin, Map.of(TOKEN, token), LONGEST_SILENCE).page());
    }

    private OriginListing.Reply list(OriginRecord origin, Map<String, String> parameters, Duration patience)
            throws IOException {
        SortedMap<String, String> query = new TreeMap<>(
                Map.of("list-type", "2", "encoding-type", "url", "max-keys", Integer.toString(Listing.MAX_ENTRIES)));
        query.putAll(parameters);
        query.values().removeIf(String::isEmpty);
        OriginReply reply = send("GET", origin, "?" + encode(query), patience);
        if (reply.status() == 400) {
            String code = reply.errorCode();
            if (NO_SUCH_KEY.contains(code) && query.containsKey("prefix")) {
                return NOTHING;
            }
            throw reply.refusal(code);
        }
        XmlElement page = reply.document("ListBucketResult");
        Optional<String> next = Optional.of(textOf(page, "NextContinuationToken"))
                .filter(_ -> textOf(page, "IsTruncated").equals("true"));
        if (next.filter(token -> token.isEmpty() || token.equals(query.get(TOKEN)))
                .isPresent()) {
            throw new OriginFailure("its listing does not advance", false);
        }
        boolean putsFoldersFirst = reply.header("Server").orElse("").startsWith("SeaweedFS");
        if (putsFoldersFirst
                && AMBIGUOUS_FOLDER.matcher(query.getOrDefault("prefix", "")).find()) {
            // It shows another folder's objects under such a name.
            return NOTHING;
        }
        List<Entry> entries = entriesOf(page);
        // Objects and common prefixes come apart.
        entries.sort(Comparator.comparing(
                entry -> putsFoldersFirst ? entry.key().replace('/', '\0') : entry.key(), BY_UTF8));
        return new OriginListing.Reply(new Page(entries, next), putsFoldersFirst);
    }

    private static List<Entry> entriesOf(XmlElement page) throws OriginFailure {
        UnaryOperator<String> decoded = textOf(page, "EncodingType").equals("url")
                ? text -> URLDecoder.decode(text, UTF_8)
                : UnaryOperator.identity();
        var entries = new ArrayList<Entry>();
        try {
            for (XmlElement object : page.all("Contents")) {
                entries.add(new Entry(
                        decoded.apply(textOf(object, "Key")),
                        false,
                        Long.parseLong(textOf(object, "Size")),
                        EntityTags.unquote(textOf(object, "ETag")),
                        // Its copy will have the date of a header.
                        OffsetDateTime.parse(textOf(object, "LastModified"))
                                .toInstant()
                                .truncatedTo(ChronoUnit.SECONDS)));
            }
            for (XmlElement folder : page.all("CommonPrefixes")) {
                entries.add(new Entry(decoded.apply(textOf(folder, "Prefix")), true, 0, "", Instant.EPOCH));
            }
        } catch (IllegalArgumentException | DateTimeParseException _) {
            throw new OriginFailure("its listing is malformed", false);
        }
        return entries;
    }

    private static String encode(SortedMap<String, String> query) {
        return query.entrySet().stream()
                .map(parameter -> parameter.getKey() + "=" + PercentEncoding.encode(parameter.getValue()))
                .collect(joining("&"));
    }

    /** @param target what follows the bucket's name */
    private OriginReply send(String method, OriginRecord origin, String target, Duration patience) throws IOException {
        if (patience.isZero()) {
            throw new InterruptedIOException();
        }
        URI url = URI.create(BucketOrigins.sourceOf(origin) + target);
        String secretKey = sealer.unseal(purposeOf(origin), origin.getSealedSecretKey())
                .orElseThrow(
                        () -> new OriginFailure("cluster.secret has changed since it was set. Set it again", false))
                .toStringUtf8();
        var request = new HttpUriRequestBase(method, url);
        OutgoingSignature.headersFor(method, url, origin.getRegion(), origin.getAccessKey(), secretKey, clock.instant())
                .forEach(request::setHeader);
        return new OriginReply(request, http.open(request, patience));
    }

    private static <T> T guarded(Exchange<T> exchange) throws OriginFailure {
        try {
            return exchange.run();
        } catch (OriginFailure failure) {
            throw failure;
        } catch (OutboundHttp.ForbiddenAddress _) {
            throw new OriginFailure("its address is link-local, or one of this cluster's own", false);
        } catch (InterruptedIOException _) {
            throw new OriginFailure("it did not answer in time", true);
        } catch (IOException e) {
            throw new OriginFailure("it cannot be reached (" + e.getClass().getSimpleName() + ")", true);
        }
    }
}
