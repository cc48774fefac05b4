package dev.driftwood.cli.backup;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.cli.client.CertificateAuthority;
import dev.driftwood.tooling.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

final class StorageOptions {
    private static final String S3 = "s3://";

    @Option(
            names = "--endpoint",
            paramLabel = "URL",
            description =
                    "The store that s3:// means, if it is not Amazon's. Its keys are read from $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY, or from an AWS profile.")
    Optional<URI> endpoint = Optional.empty();

    @Option(
            names = "--region",
            defaultValue = "${env:AWS_REGION:-us-east-1}",
            description = "That store's region. Default: $AWS_REGION, or us-east-1.")
    String region = "";

    interface Work {
        void run(Backups backups) throws IOException;
    }

    /** Puts the storage's failures into words. */
    void use(String place, Work work) {
        try {
            work.run(new Backups(open(place)));
        } catch (UncheckedIOException e) {
            throw new CommandException("cannot use " + place + ": " + e.getCause(), e);
        } catch (IOException | SdkException e) {
            throw new CommandException("cannot use " + place + ": " + e, e);
        }
    }

    private Storage open(String place) {
        if (!place.startsWith(S3)) {
            if (endpoint.isPresent() || place.contains("://")) {
                throw new CommandException(
                        "'" + place + "' must be a folder, without --endpoint, or else s3://BUCKET/PREFIX");
            }
            return new FolderStorage(Path.of(place).toAbsolutePath());
        }
        if (endpoint.filter(url -> url.getHost() == null).isPresent() || !place.matches(S3 + "[^/].*")) {
            throw new CommandException("name a store as in s3://BUCKET/PREFIX --endpoint https://store.example:9000");
        }
        return openStore(
                place,
                AwsCredentialsProviderChain.of(
                        EnvironmentVariableCredentialsProvider.create(), ProfileCredentialsProvider.create()),
                MonotonicClock.SYSTEM);
    }

    /** Uploads are plain, since some stores keep the framing of chunks and trailers as content. */
    Storage openStore(String place, AwsCredentialsProvider keys, MonotonicClock clock) {
        S3ClientBuilder s3 = S3Client.builder()
                .region(Region.of(region))
                .forcePathStyle(endpoint.isPresent())
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                .overrideConfiguration(client -> client.retryStrategy(AwsRetryStrategy.doNotRetry()))
                .httpClientBuilder(connections())
                .credentialsProvider(keys);
        endpoint.ifPresent(s3::endpointOverride);
        String[] parts = (place.substring(S3.length()).replaceFirst("/+$", "") + "/").split("/", 2);
        return new S3Storage(s3.build(), parts[0], parts[1], clock);
    }

    /** Each request to a node may hold one, and they are opened only as they are needed. */
    private Apache5HttpClient.Builder connections() {
        var http = Apache5HttpClient.builder().maxConnections(Integer.MAX_VALUE);
        List<Path> authorities = Stream.of("AWS_CA_BUNDLE", "DRIFTWOOD_CA")
                .flatMap(variable -> Stream.ofNullable(System.getenv(variable)))
                .filter(file -> !file.isEmpty())
                .map(Path::of)
                .toList();
        return authorities.isEmpty()
                ? http
                : http.tlsTrustManagersProvider(() -> CertificateAuthority.besideThePublicOnes(authorities));
    }
}
