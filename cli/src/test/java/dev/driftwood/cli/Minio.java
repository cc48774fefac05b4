package dev.driftwood.cli;

import static org.awaitility.Awaitility.await;

import dev.driftwood.tooling.Checkout;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A real MinIO on loopback, which {@code need_minio} in {@code scripts/setup.sh} installs. */
final class Minio implements AutoCloseable {
    static final Path PROGRAM = Checkout.root().resolve("build/tools/minio/bin/minio");
    static final String ACCESS_KEY = "old-store";
    static final String SECRET_KEY = "old-store-secret";

    private static final Pattern ADDRESS = Pattern.compile("API: (http://127\\.0\\.0\\.1:\\d+)");

    private final Process process;
    private final URI url;
    private final S3Client s3;

    Minio(Path folder) throws IOException {
        Path log = folder.resolve("log");
        var builder = new ProcessBuilder(
                        PROGRAM.toString(),
                        "server",
                        folder.resolve("data").toString(),
                        "--address",
                        "127.0.0.1:0",
                        "--certs-dir",
                        folder.resolve("certs").toString())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER",
                        ACCESS_KEY,
                        "MINIO_ROOT_PASSWORD",
                        SECRET_KEY,
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_BROWSER",
                        "off"));
        process = builder.start();
        url = URI.create(await().atMost(Duration.ofMinutes(2))
                .until(() -> ADDRESS.matcher(Files.readString(log)).results().findFirst(), Optional::isPresent)
                .orElseThrow()
                .group(1));
        s3 = S3Client.builder()
                .endpointOverride(url)
                .region(Region.US_EAST_1)
                .forcePathStyle(true)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
                .build();
    }

    URI url() {
        return url;
    }

    void createBucket(String bucket) {
        s3.createBucket(create -> create.bucket(bucket));
    }

    void put(String bucket, String key, String text) {
        s3.putObject(put -> put.bucket(bucket).key(key), RequestBody.fromString(text));
    }

    void delete(String bucket, String key) {
        s3.deleteObject(delete -> delete.bucket(bucket).key(key));
    }

    @Override
    public void close() {
        s3.close();
        process.destroyForcibly().onExit().join();
    }
}
