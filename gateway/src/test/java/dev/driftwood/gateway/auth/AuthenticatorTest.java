package dev.driftwood.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner.AUTH_LOCATION;
import static software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner.CHECKSUM_ALGORITHM;
import static software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner.CHUNK_ENCODING_ENABLED;
import static software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner.DOUBLE_URL_ENCODE;
import static software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner.EXPIRATION_DURATION;
import static software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner.NORMALIZE_PATH;
import static software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner.PAYLOAD_SIGNING_ENABLED;
import static software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner.SERVICE_SIGNING_NAME;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.testing.ExpectedToFail;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner.AuthLocation;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;

class AuthenticatorTest {
    private static final Instant NOW = Instant.parse("2027-01-04T23:59:00Z");
    private static final Instant END_OF_OLD_SECRET = NOW.plusSeconds(30);
    private static final Credentials CREDENTIALS = new Credentials(
            "the-token",
            "AKID",
            "the/secret+key",
            Optional.of(new Credentials.Previous("the old one", END_OF_OLD_SECRET)));
    private static final String PATH = "/photos/caf%C3%A9%20%2B~//../a.jpg?z=1&a=%2F%20b&a-b&flag";

    /** Three of the SDK's chunks. */
    private static final byte[] BODY = randomBytes(300_000);

    /** Each way in which AWS's signer can sign an upload. */
    enum Style {
        SIGNED_WHOLE(true, false, false),
        UNSIGNED_WITH_CHECKSUM(false, false, true),
        SIGNED_CHUNKS(true, true, false),
        SIGNED_CHUNKS_WITH_TRAILER(true, true, true),
        UNSIGNED_CHUNKS_WITH_TRAILER(false, true, true);

        private final boolean signed;
        private final boolean chunked;
        private final boolean checksummed;

        Style(boolean signed, boolean chunked, boolean checksummed) {
            this.signed = signed;
            this.chunked = chunked;
            this.checksummed = checksummed;
        }

        private Sent sign() throws IOException {
            return Sent.signed(CREDENTIALS, request -> {
                request.putProperty(PAYLOAD_SIGNING_ENABLED, signed).putProperty(CHUNK_ENCODING_ENABLED, chunked);
                if (checksummed) {
                    request.putProperty(CHECKSUM_ALGORITHM, DefaultChecksumAlgorithm.CRC32C);
                }
            });
        }
    }

    @Test
    void onlyTheRightTokenGetsIn() throws IOException {
        assertThat(Sent.plain("Authorization", "bearer the-token").receive(NOW)).isEqualTo(BODY);
        assertRefused(Sent.plain("Authorization", "Bearer the-toke"), ErrorCode.UNAUTHENTICATED);
        assertRefused(Sent.plain("Authorization", "Bearer "), ErrorCode.UNAUTHENTICATED);
        assertRefused(Sent.plain("Accept", "*/*"), ErrorCode.UNAUTHENTICATED);
    }

    @ParameterizedTest
    @EnumSource
    void whatAwsSignsIsAcceptedAndUnwrapped(Style style) throws IOException {
        assertThat(style.sign().receive(NOW)).isEqualTo(BODY);
    }

    @ParameterizedTest
    @EnumSource
    void aChangedOrShortenedBodyNeverEndsAsAnotherBody(Style style) throws IOException {
        Sent honest = style.sign();
        int length = honest.body.length;
        for (int at = 0; at < length; at += at < 120 || at > length - 260 ? 1 : 9973) {
            byte[] changed = honest.body.clone();
            changed[at] ^= 1;
            assertRefusedOrUnharmed(honest.withBody(changed));
            assertRefusedOrUnharmed(honest.withBody(Arrays.copyOf(honest.body, at)));
        }
    }

    @Test
    void aSignatureHoldsForNoOtherRequest() throws IOException {
        Sent honest = Style.SIGNED_WHOLE.sign();
        ErrorCode forged = ErrorCode.SIGNATURE_DOES_NOT_MATCH;

        assertRefused(new Sent("DELETE", honest.uri, honest.headers, BODY), forged);
        assertRefused(honest.withUri(honest.uri.replace("a.jpg", "b.jpg")), forged);
        assertRefused(honest.withUri(honest.uri + "&uploads"), forged);
        assertRefused(honest.withHeader("Host", "elsewhere"), forged);
        assertRefused(honest.withHeader("x-amz-content-sha256", "UNSIGNED-PAYLOAD"), forged);
        assertRefused(honest.withHeader("x-amz-copy-source", "secrets/key"), ErrorCode.ACCESS_DENIED);
    }

    @Test
    void wrongKeysAndOldSignaturesAreRefused() throws IOException {
        assertRefused(Sent.signed(new Credentials("t", "AKID", "guess"), _ -> {}), ErrorCode.SIGNATURE_DOES_NOT_MATCH);
        assertRefused(
                Sent.signed(new Credentials("t", "OTHER", CREDENTIALS.secretKey()), _ -> {}),
                ErrorCode.INVALID_ACCESS_KEY_ID);
        Sent honest = Style.SIGNED_WHOLE.sign();
        assertThat(honest.receive(NOW.plus(Duration.ofMinutes(15)))).isEqualTo(BODY);
        assertRefusedAt(NOW.plus(Duration.ofMinutes(16)), honest, ErrorCode.REQUEST_TIME_TOO_SKEWED);
        assertRefusedAt(NOW.minus(Duration.ofMinutes(16)), honest, ErrorCode.REQUEST_TIME_TOO_SKEWED);
    }

    /** Looking an absent key up asks the map's group, which strangers must not be able to load. */
    @Test
    void aKeyIsNotLookedUpUntilItsSecretIsProved() throws IOException {
        String accessKey = "DW0123456789ABCDEF01";
        // The refusal for a key that was looked up and not found is another one.
        assertRefused(
                Sent.signed(new Credentials("t", accessKey, "guess"), _ -> {}), ErrorCode.SIGNATURE_DOES_NOT_MATCH);
        assertRefused(Sent.signed(CREDENTIALS.derive(accessKey), _ -> {}), ErrorCode.INVALID_ACCESS_KEY_ID);
    }

    @Test
    void aPresignedUrlWorksUntilItExpiresAndCannotBeExtended() throws IOException {
        Sent url = Sent.signed(
                CREDENTIALS,
                request -> request.putProperty(AUTH_LOCATION, AuthLocation.QUERY_STRING)
                        .putProperty(PAYLOAD_SIGNING_ENABLED, false)
                        .putProperty(EXPIRATION_DURATION, Duration.ofHours(1)));

        assertThat(url.receive(NOW.plusSeconds(3600))).isEqualTo(BODY);
        assertRefusedAt(NOW.plusSeconds(3601), url, ErrorCode.ACCESS_DENIED);
        assertRefused(url.withUri(url.uri.replace("Expires=3600", "Expires=7200")), ErrorCode.SIGNATURE_DOES_NOT_MATCH);
    }

    @Test
    void aPresignedUrlThatWouldLiveLongerThanTheClusterAllowsIsRefusedEvenNearItsEnd() throws IOException {
        Sent url = Sent.signed(
                CREDENTIALS,
                request -> request.putProperty(AUTH_LOCATION, AuthLocation.QUERY_STRING)
                        .putProperty(PAYLOAD_SIGNING_ENABLED, false)
                        .putProperty(EXPIRATION_DURATION, Duration.ofSeconds(7201)));

        assertRefused(url, ErrorCode.ACCESS_DENIED);
        assertRefusedAt(NOW.plusSeconds(7100), url, ErrorCode.ACCESS_DENIED);
    }

    @Test
    void soIsAFormWithSignatureVersion4() throws RequestFailure {
        Map<String, String> fields = Map.of(
                "x-amz-algorithm", "AWS4-HMAC-SHA256",
                "x-amz-credential", "AKID/20270104/anywhere/s3/aws4_request",
                "x-amz-date", "20270104T235900Z");
        Duration longest = Duration.ofHours(2);
        var later = new Authenticator(
                CREDENTIALS, _ -> Optional.empty(), new UrlLifetime(longest), () -> NOW.plus(longest));

        later.requireUnexpired(fields, NOW.plus(longest));
        assertThatThrownBy(() -> later.requireUnexpired(fields, NOW.plus(Duration.ofHours(3))))
                .hasMessageContaining("auth.max_url_life");
    }

    @Test
    void aChecksumThatFollowsTheBodyUnannouncedIsRefusedRatherThanPassedOver() {
        Sent chunked = Sent.plain("Authorization", "Bearer the-token")
                .withHeader("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
                .withBody("1\r\nx\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n".getBytes(ISO_8859_1));

        assertRefused(chunked, ErrorCode.INCOMPLETE_BODY);
    }

    @Test
    void aMangledAuthorizationHeaderIsRefusedAndBreaksNothing() throws IOException {
        Sent honest = Style.SIGNED_WHOLE.sign();
        String header = honest.headers.get("Authorization");
        for (int at = 0; at < header.length(); at++) {
            Sent shortened = honest.withHeader("Authorization", header.substring(0, at));
            assertThatThrownBy(() -> shortened.receive(NOW)).isInstanceOf(RequestFailure.class);
        }
    }

    /** The check values of the catalogue of CRCs, and of the hashes' standards, for the text 123456789. */
    @ParameterizedTest
    @EnumSource
    void eachDigestHeaderIsChecked(BodyDigest digest) throws IOException {
        String value = switch (digest) {
            case MD5, CHECKSUM_MD5 -> "JfnnlDI7RTiF9RgfG2JNCw==";
            case SHA1 -> "98O8HYCOBHMq32eZZczDTKeuNEE=";
            case SHA256 -> "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU=";
            case SHA512 -> "2eZ2LdHI6vbWGzxhkvxAjU1tXxF20MKRabwk5xw/J0rSf81YEbMT1oH35V7ALXPUmclUVba1u1A6z1dPuo/+hQ==";
            case CRC_32 -> "y/Q5Jg==";
            case CRC_32C -> "4waSgw==";
            case CRC_64_NVME -> "rosUhgp5mIg=";
        };
        Sent sent = Sent.plain("Authorization", "Bearer the-token").withHeader(digest.header(), value);

        assertThat(sent.withBody("123456789".getBytes(ISO_8859_1)).receive(NOW)).hasSize(9);
        assertRefused(sent.withBody("123456780".getBytes(ISO_8859_1)), ErrorCode.BAD_DIGEST);
        assertRefused(sent.withHeader(digest.header(), "???"), ErrorCode.INVALID_DIGEST);
    }

    /** Framing has a few bytes that mean nothing, such as the last line's ending. */
    @Test
    void thePreviousSecretKeyAndItsKeysWorkUntilItsEnd() throws IOException {
        var old = new Credentials("t", "AKID", "the old one");
        Sent byOwner = Sent.signed(old, _ -> {});
        Sent byKey = Sent.signed(old.deriveNew(), _ -> {});

        assertThat(byOwner.receive(NOW)).isEqualTo(BODY);
        // Only a key that has been proved is looked up, and here none is found.
        assertRefused(byKey, ErrorCode.INVALID_ACCESS_KEY_ID);
        assertRefusedAt(END_OF_OLD_SECRET, byOwner, ErrorCode.SIGNATURE_DOES_NOT_MATCH);
        assertRefusedAt(END_OF_OLD_SECRET, byKey, ErrorCode.SIGNATURE_DOES_NOT_MATCH);
    }

    @Test
    void aUrlUnderThePreviousSecretKeyGivesNoUseOfThePresentOne() throws IOException {
        var old = new Credentials("t", "AKID", "the old one");
        String url = RenditionUrl.sign("stream", "clips/a.mp4", "", Optional.empty(), old);

        assertThat(Sent.signed(old, _ -> {})
                        .withUri(url)
                        .authenticate(NOW)
                        .caller()
                        .proved())
                .map(Credentials::secretKey)
                .contains(old.secretKey());
    }

    @Test
    @ExpectedToFail(issue = "A URL that was signed for too long starts to work later", with = "it works near its end")
    void aUrlThatWasSignedForTooLongWithVersion2NeverWorks() {
        Instant expires = NOW.plus(Duration.ofDays(365));
        String signed = "PUT\n\n\n" + expires.getEpochSecond() + "\n/photos/a.jpg";
        byte[] signature = SignatureHashes.hmac(
                "HmacSHA1", CREDENTIALS.secretKey().getBytes(ISO_8859_1), signed.getBytes(ISO_8859_1));
        String uri = "/photos/a.jpg?AWSAccessKeyId=AKID&Expires=%d&Signature=%s"
                .formatted(
                        expires.getEpochSecond(),
                        URLEncoder.encode(Base64.getEncoder().encodeToString(signature), ISO_8859_1));
        Sent url = Sent.plain("Accept", "*/*").withUri(uri);

        assertRefused(url, ErrorCode.ACCESS_DENIED);
        assertThat(catchThrowable(() -> url.receive(expires.minusSeconds(60))))
                .withFailMessage("it works near its end")
                .isNotNull();
    }

    private static void assertRefusedOrUnharmed(Sent sent) throws IOException {
        try {
            assertThat(Arrays.equals(sent.receive(NOW), BODY)).isTrue();
        } catch (RequestFailure refusal) {
            assertThat(refusal.code().status()).isBetween(400, 403);
        }
    }

    private static void assertRefused(Sent sent, ErrorCode code) {
        assertRefusedAt(NOW, sent, code);
    }

    private static void assertRefusedAt(Instant now, Sent sent, ErrorCode code) {
        assertThatThrownBy(() -> sent.receive(now))
                .isInstanceOfSatisfying(
                        RequestFailure.class,
                        failure -> assertThat(failure.code()).isEqualTo(code));
    }

    private static byte[] randomBytes(int count) {
        var bytes = new byte[count];
        new Random(1).nextBytes(bytes);
        return bytes;
    }

    /** A request as it goes over the wire. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Sent(String method, String uri, HttpHeaders headers, byte[] body) {
        static Sent plain(String header, String value) {
            return new Sent("PUT", PATH, new DefaultHttpHeaders().set(header, value), BODY);
        }

        static Sent signed(Credentials keys, Consumer<SignRequest.Builder<AwsCredentialsIdentity>> style)
                throws IOException {
            var request = SignRequest.builder(AwsCredentialsIdentity.create(keys.accessKey(), keys.secretKey()))
                    .request(SdkHttpRequest.builder()
                            .method(SdkHttpMethod.PUT)
                            .uri(URI.create("https://node:7400" + PATH))
                            .putHeader("Content-Length", Integer.toString(BODY.length))
                            .putHeader("x-amz-meta-note", "two  spaces")
                            .build())
                    .payload(ContentStreamProvider.fromByteArray(BODY))
                    .putProperty(AwsV4HttpSigner.REGION_NAME, "anywhere")
                    .putProperty(SERVICE_SIGNING_NAME, "s3")
                    .putProperty(DOUBLE_URL_ENCODE, false)
                    .putProperty(NORMALIZE_PATH, false)
                    .putProperty(HttpSigner.SIGNING_CLOCK, Clock.fixed(NOW, ZoneOffset.UTC));
            style.accept(request);
            SignedRequest signed = AwsV4HttpSigner.create().sign(request.build());
            var headers = new DefaultHttpHeaders();
            signed.request().forEachHeader(headers::add);
            byte[] body = signed.payload().orElseThrow().newStream().readAllBytes();
            return new Sent("PUT", signed.request().getUri().toASCIIString(), headers, body);
        }

        Sent withUri(String other) {
            return new Sent(method, other, headers, body);
        }

        Sent withHeader(String name, String value) {
            return new Sent(method, uri, headers.copy().set(name, value), body);
        }

        Sent withBody(byte[] other) {
            return new Sent(method, uri, headers, other);
        }

        byte[] receive(Instant now) throws IOException {
            return authenticate(now).request().body().readAllBytes();
        }

        Authenticator.Authenticated authenticate(Instant now) throws IOException {
            var request = new Request(
                    method,
                    RequestTarget.parse(uri),
                    headers,
                    body.length,
                    new ByteArrayInputStream(body),
                    System::nanoTime);
            return new Authenticator(
                            CREDENTIALS, _ -> Optional.empty(), new UrlLifetime(Duration.ofHours(2)), () -> now)
                    .authenticate(request);
        }
    }
}
