package dev.driftwood.gateway.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.gateway.http.RequestFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HostAddressingTest {
    private final HostAddressing addressing = new HostAddressing(
            List.of("example.com", "S3.example.com"), List.of("s0.example.com", "s0.internal"), List.of());

    @ParameterizedTest
    @CsvSource({
        "photos.localhost:7400, photos",
        "photos.s3.localhost, photos",
        "my.photos.s3.example.com:443, my.photos",
        "PHOTOS.Example.com., photos"
    })
    void aNameUnderAKnownDomainIsABucket(String host, String bucket) {
        assertThat(addressing.bucketIn(host)).contains(bucket);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "node:7400",
                "10.0.0.1:7400",
                "[::ffff:10.0.0.1]",
                "[::1]:7400",
                "s3.localhost:7400",
                "s3.example.com",
                "s0.example.com",
                "s0.internal"
            })
    void anAddressADomainItselfAndTheNodesOwnNamesArePathStyle(String host) throws RequestFailure {
        assertThat(addressing.bucketIn(host)).isEmpty();
        addressing.requirePathStyle(host, "photos"::equals);
    }

    @ParameterizedTest
    @ValueSource(strings = {"photos.s3.example.org", "photos.node:7400", "photos.s0.internal", "photos.notexample.com"})
    void anyOtherNameIsRefused(String host) {
        assertThat(addressing.bucketIn(host)).isEmpty();
        assertThatThrownBy(() -> addressing.requirePathStyle(host, _ -> false)).hasMessageContaining("http.domains");
    }

    @ParameterizedTest
    @CsvSource({"s3.site.test, other.test", "other.test, s3.site.test", "other.test, *.s3.site.test"})
    void aNameInTheCertificateThatMayBeABucketsIsRefused(String domain, String certified) throws RequestFailure {
        var node =
                new HostAddressing(List.of(domain), List.of(), List.of(certified, "thumbs.s3.site.test", "lone.test"));

        assertThat(node.bucketIn("thumbs.s3.site.test")).isEmpty();
        assertThatThrownBy(() -> node.requirePathStyle("thumbs.s3.site.test", _ -> false))
                .hasMessageContaining("or the bucket thumbs");
        node.requirePathStyle("lone.test", "thumbs"::equals);
    }

    @ParameterizedTest
    @CsvSource({"photos", "my.photos"})
    void soIsOneWithoutItsParentOnceThereIsSuchABucket(String bucket) throws RequestFailure {
        String host = bucket + ".s3.site.test";
        var node = new HostAddressing(List.of(), List.of(), List.of(host));

        node.requirePathStyle(host, "other"::equals);
        assertThatThrownBy(() -> node.requirePathStyle(host, bucket::equals))
                .hasMessageContaining("or the bucket " + bucket);
        new HostAddressing(List.of(host), List.of(), List.of(host)).requirePathStyle(host, bucket::equals);
    }

    @Test
    void soIsTheNodesOwnNameOnceABucketHasItToo() {
        assertThatThrownBy(() -> addressing.requirePathStyle("s0.example.com", "s0"::equals))
                .hasMessageContaining("or the bucket s0");
    }
}
