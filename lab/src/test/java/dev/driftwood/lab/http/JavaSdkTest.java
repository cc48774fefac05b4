package dev.driftwood.lab.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.ClusterFile;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.ChecksumType;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.ObjectAttributes;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.Permission;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.Tag;
import software.amazon.awssdk.services.s3.model.TaggingDirective;

/** The AWS SDK for Java with multipart on, which uploads with trailing checksums and downloads by {@code partNumber}. */
class JavaSdkTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final String BUCKET = "java";
    private static final int PART_BYTES = 8 << 20;
    private static final byte[] DIGITS = "123456789".getBytes(UTF_8);

    /** The standard's check value, CBF43926. */
    private static final String CRC_OF_DIGITS = "y/Q5Jg==";

    private static S3AsyncClient s3;

    @BeforeAll
    static void start() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(1, 0));
        Retrying.untilOk(Duration.ofMinutes(1), () -> cluster.client().createBucket(BUCKET));
        ClusterFile keys = cluster.describe();
        s3 = S3AsyncClient.builder()
                .multipartEnabled(true)
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .endpointOverride(
                        URI.create(String.valueOf(keys.nodes().getFirst().url())))
                .credentialsProvider(StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(keys.accessKey(), keys.secretKey())))
                .build();
    }

    @AfterAll
    static void stop() {
        s3.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 100_000, 2 * PART_BYTES + 7})
    void whatIsUploadedAndCopiedIsDownloadedByItsParts(int size, @TempDir Path downloads) {
        byte[] body = new byte[size];
        new Random(size).nextBytes(body);
        put("sized", body);
        s3.copyObject(copy -> copy.sourceBucket(BUCKET)
                        .sourceKey("sized")
                        .destinationBucket(BUCKET)
                        .destinationKey("copy"))
                .join();

        // The SDK's joining of parts in memory can hang if a body ends as it begins, so these go to files.
        for (String key : List.of("sized", "copy")) {
            s3.getObject(get -> get.bucket(BUCKET).key(key), downloads.resolve(key))
                    .join();
            assertThat(downloads.resolve(key)).binaryContent().isEqualTo(body);
        }
    }

    @Test
    void theAttributesOfAnUploadInPartsAreKept() {
        put("parts", new byte[PART_BYTES + 5]);

        var attributes = s3.getObjectAttributes(get -> get.bucket(BUCKET)
                        .key("parts")
                        .partNumberMarker(1)
                        .objectAttributes(ObjectAttributes.knownValues()))
                .join();
        assertThat(attributes.objectSize()).isEqualTo(PART_BYTES + 5);
        assertThat(attributes.checksum().checksumType()).isEqualTo(ChecksumType.COMPOSITE);
        assertThat(attributes.objectParts().totalPartsCount()).isEqualTo(2);
        assertThat(attributes.objectParts().parts())
                .extracting(part -> part.size())
                .containsExactly(5L);
        assertFails(416, s3.headObject(head -> head.bucket(BUCKET).key("parts").partNumber(3)));
    }

    @Test
    void aChecksumIsReturnedWithTheWholeObjectButNotWithARange() {
        put("digits", DIGITS);

        assertThat(get("digits", get -> get.checksumMode(ChecksumMode.ENABLED))
                        .response()
                        .checksumCRC32())
                .isEqualTo(CRC_OF_DIGITS);
        assertThat(get("digits", get -> get.checksumMode(ChecksumMode.ENABLED).range("bytes=0-3"))
                        .response()
                        .checksumCRC32())
                .isNull();
    }

    @Test
    void tagsChangeWithoutANewVersionAndFollowACopyUnlessReplaced() {
        Tag tag = Tag.builder().key("a b").value("ü=+&").build();
        put("tagged", DIGITS);
        GetObjectResponse before = get("tagged", _ -> {}).response();
        s3.putObjectTagging(put -> put.bucket(BUCKET).key("tagged").tagging(tags -> tags.tagSet(tag)))
                .join();
        s3.copyObject(copy -> copy.sourceBucket(BUCKET)
                        .sourceKey("tagged")
                        .destinationBucket(BUCKET)
                        .destinationKey("kept"))
                .join();
        s3.copyObject(copy -> copy.sourceBucket(BUCKET)
                        .sourceKey("tagged")
                        .destinationBucket(BUCKET)
                        .destinationKey("replaced")
                        .taggingDirective(TaggingDirective.REPLACE)
                        .tagging("x=y"))
                .join();

        GetObjectResponse after = get("tagged", _ -> {}).response();
        assertThat(after.tagCount()).isEqualTo(1);
        assertThat(after.sdkHttpResponse().matchingHeaders("X-Driftwood-Version"))
                .hasSize(1)
                .isEqualTo(before.sdkHttpResponse().matchingHeaders("X-Driftwood-Version"));
        assertThat(tagsOf("kept")).containsExactly(tag);
        assertThat(tagsOf("replaced")).extracting(Tag::key).containsExactly("x");
        assertFails(
                400,
                s3.putObjectTagging(put -> put.bucket(BUCKET).key("tagged").tagging(tags -> tags.tagSet(tag, tag))));
        assertFails(404, s3.deleteObjectTagging(delete -> delete.bucket(BUCKET).key("absent")));
        put("tagged", DIGITS);
        assertThat(tagsOf("tagged")).isEmpty();
    }

    @Test
    void aBucketWithoutVersioningIsEmptiedByItsVersions() {
        List.of("old/a", "old/b", "old/c").forEach(key -> put(key, DIGITS));
        assertThat(s3.getObjectAcl(get -> get.bucket(BUCKET).key("old/a"))
                        .join()
                        .grants())
                .extracting(grant -> grant.permission())
                .containsExactly(Permission.FULL_CONTROL);
        var all = new ArrayList<ObjectIdentifier>();
        s3.listObjectVersionsPaginator(
                        list -> list.bucket(BUCKET).prefix("old/").maxKeys(2))
                .versions()
                .subscribe(each -> all.add(ObjectIdentifier.builder()
                        .key(each.key())
                        .versionId(each.versionId())
                        .build()))
                .join();

        assertThat(all).extracting(ObjectIdentifier::versionId).containsExactly("null", "null", "null");
        s3.deleteObjects(delete -> delete.bucket(BUCKET).delete(batch -> batch.objects(all)))
                .join();
        assertThat(s3.listObjectsV2(list -> list.bucket(BUCKET).prefix("old/"))
                        .join()
                        .contents())
                .isEmpty();
    }

    @Test
    void uploadsAreListedByKeyInPagesWithCommonPrefixes() {
        for (String key : List.of("open/z", "open/m/1", "open/a", "open/m/2", "open/a")) {
            s3.createMultipartUpload(create -> create.bucket(BUCKET).key(key)).join();
        }
        var listed = new ArrayList<String>();
        s3.listMultipartUploadsPaginator(list ->
                        list.bucket(BUCKET).prefix("open/").delimiter("/").maxUploads(1))
                .subscribe(page -> {
                    page.uploads().stream().map(MultipartUpload::key).forEach(listed::add);
                    page.commonPrefixes().stream().map(CommonPrefix::prefix).forEach(listed::add);
                })
                .join();

        assertThat(listed).containsExactly("open/a", "open/a", "open/m/", "open/z");
    }

    @Test
    void aRuleWhoseDateHasPassedDeletesWhatItsFilterSelectsAndAnUnsupportedFilterIsRefused() {
        List.of("tmp/large", "kept/large").forEach(key -> put(key, DIGITS));
        put("tmp/small", new byte[8]);
        LifecycleRule rule = LifecycleRule.builder()
                .id("tmp")
                .status("Enabled")
                .filter(filter -> filter.and(and -> and.prefix("tmp/").objectSizeGreaterThan(8L)))
                .expiration(when -> when.date(Instant.parse("2020-01-01T00:00:00Z")))
                .build();

        assertFails(
                501,
                setRule(rule.toBuilder()
                        .filter(filter -> filter.tag(tag -> tag.key("a").value("b")))
                        .build()));
        assertFails(
                400, setRule(rule.toBuilder().expiration(when -> when.days(0)).build()));
        assertFails(404, s3.getBucketLifecycleConfiguration(get -> get.bucket(BUCKET)));
        setRule(rule).join();
        assertThat(s3.getBucketLifecycleConfiguration(get -> get.bucket(BUCKET))
                        .join()
                        .rules())
                .containsExactly(rule);
        Awaitility.await()
                .atMost(Duration.ofMinutes(2))
                .untilAsserted(() -> assertFails(
                        404, s3.headObject(head -> head.bucket(BUCKET).key("tmp/large"))));
        s3.deleteBucketLifecycle(delete -> delete.bucket(BUCKET)).join();
        assertThat(get("tmp/small", _ -> {}).asByteArray()).hasSize(8);
        assertThat(get("kept/large", _ -> {}).asByteArray()).isEqualTo(DIGITS);
    }

    private static CompletableFuture<?> setRule(LifecycleRule rule) {
        return s3.putBucketLifecycleConfiguration(
                put -> put.bucket(BUCKET).lifecycleConfiguration(all -> all.rules(rule)));
    }

    private static void put(String key, byte[] body) {
        s3.putObject(put -> put.bucket(BUCKET).key(key), AsyncRequestBody.fromBytes(body))
                .join();
    }

    private static ResponseBytes<GetObjectResponse> get(String key, Consumer<GetObjectRequest.Builder> options) {
        return s3.getObject(
                        options.andThen(get -> get.bucket(BUCKET).key(key)),
                        AsyncResponseTransformer.<GetObjectResponse>toBytes())
                .join();
    }

    private static List<Tag> tagsOf(String key) {
        return s3.getObjectTagging(get -> get.bucket(BUCKET).key(key)).join().tagSet();
    }

    private static void assertFails(int status, CompletableFuture<?> call) {
        assertThatThrownBy(call::join)
                .cause()
                .isInstanceOfSatisfying(
                        S3Exception.class,
                        failure -> assertThat(failure.statusCode()).isEqualTo(status));
    }
}
