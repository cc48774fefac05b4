package dev.driftwood.cli.backup;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Another S3 store, which may throttle, break a transfer, or answer from a replica that lags. It is waited for as long as the cluster is,
 * and a file counts as absent only if two answers lack it. The retries are not the SDK's, since those end with a download's headers.
 */
final class S3Storage implements Storage {
    private static final long FIRST_PAUSE_MILLIS = 100;
    private static final long LONGEST_PAUSE_MILLIS = 5000;
    private static final Set<Integer> PASSING_STATUSES = Set.of(408, 429, 500, 502, 503, 504);
    private static final Set<String> BROKEN_UPLOADS = Set.of("RequestTimeout", "IncompleteBody", "BadDigest");

    private interface Request<T> {
        T send() throws IOException;
    }

    private final S3Client s3;
    private final String bucket;
    private final String prefix;
    private final MonotonicClock clock;
    private volatile boolean hasAnswered;

    /** @param prefix empty, or ending in a slash */
    S3Storage(S3Client s3, String bucket, String prefix, MonotonicClock clock) {
        this.s3 = s3;
        this.bucket = bucket;
        this.prefix = prefix;
        this.clock = clock;
    }

    @Override
    public Path newDraft() throws IOException {
        return Files.createTempFile("driftwood-backup", "");
    }

    @Override
    public void publish(Path draft, String name) throws IOException {
        String md5 = Md5Utils.md5AsBase64(draft.toFile());
        var _ = retrying(
                () -> s3.putObject(put -> put.bucket(bucket).key(prefix + name).contentMD5(md5), draft));
    }

    @Override
    public InputStream open(String name) {
        return new Download(name);
    }

    @Override
    public OptionalLong size(String name) throws IOException {
        try {
            return OptionalLong.of(ofFile(
                            name,
                            () -> s3.headObject(head -> head.bucket(bucket).key(prefix + name)))
                    .contentLength());
        } catch (NoSuchFileException _) {
            return OptionalLong.empty();
        }
    }

    @Override
    public List<String> list(String folder) throws IOException {
        String start = prefix + folder + "/";
        Request<List<ListObjectsV2Response>> pages =
                () -> s3
                        .listObjectsV2Paginator(
                                list -> list.bucket(bucket).prefix(start).delimiter("/"))
                        .stream()
                        .toList();
        List<ListObjectsV2Response> first = retrying(pages);
        List<ListObjectsV2Response> second = retrying(pages);
        return Stream.concat(first.stream(), second.stream())
                .flatMap(page -> Stream.concat(
                        page.contents().stream().map(S3Object::key),
                        page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                .map(name -> name.substring(start.length()).replace("/", ""))
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public void delete(String name) throws IOException {
        try {
            var _ = retrying(
                    () -> s3.deleteObject(delete -> delete.bucket(bucket).key(prefix + name)));
        } catch (NoSuchKeyException _) {
            // Some stores say so, as when a delete is sent again.
        }
    }

    private <T> T ofFile(String name, Request<T> request) throws IOException {
        for (int answers = 0; answers < 2; answers++) {
            try {
                return retrying(request);
            } catch (NoSuchKeyException _) {
                // The next answer may have it.
            }
        }
        throw new NoSuchFileException(name);
    }

    private <T> T retrying(Request<T> request) throws IOException {
        Deadline patience = Deadline.after(clock, Nodes.PATIENCE);
        for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
            try {
                T reply = request.send();
                hasAnswered = true;
                return reply;
            } catch (IOException | SdkException e) {
                if (!mayPass(e)
                        || !patience.pause(
                                Duration.ofMillis(ThreadLocalRandom.current().nextLong(pause)))) {
                    throw e;
                }
            }
        }
    }

    /** A store that has never been reached is more likely misspelt than down. Missing keys give a failure without a cause. */
    private boolean mayPass(Exception failure) {
        if (failure instanceof AwsServiceException refusal) {
            return PASSING_STATUSES.contains(refusal.statusCode())
                    || refusal.isThrottlingException()
                    || refusal.isClockSkewException()
                    || BROKEN_UPLOADS.contains(
                            String.valueOf(refusal.awsErrorDetails().errorCode()));
        }
        List<Throwable> causes = Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .toList();
        return hasAnswered
                || (failure.getCause() != null
                        && causes.stream()
                                .noneMatch(cause -> cause instanceof ConnectException
                                        || cause instanceof UnknownHostException
                                        || cause instanceof SSLException));
    }

    /** It goes on from where a transfer broke. */
    private final class Download extends InputStream {
        private final String name;
        private volatile @Nullable ResponseInputStream<GetObjectResponse> body;
        private volatile boolean isClosed;
        private long position;

        Download(String name) {
            this.name = name;
        }

        @Override
        public int read() throws IOException {
            byte[] one = readNBytes(1);
            return one.length == 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] into, int offset, int most) throws IOException {
            try {
                int count = ofFile(name, () -> readOnce(into, offset, most));
                position += Math.max(count, 0);
                return count;
            } catch (SdkException e) {
                if (e instanceof AwsServiceException refusal && refusal.statusCode() != 500) {
                    throw e;
                }
                // The fault is this file's only if the store answers other requests.
                var _ = list(Backups.DRAFTS);
                throw new IOException(e.getMessage(), e);
            }
        }

        private int readOnce(byte[] into, int offset, int most) {
            try {
                return connected().read(into, offset, most);
            } catch (IOException e) {
                disconnect();
                throw SdkClientException.create("the transfer of " + name + " broke: " + e.getMessage(), e);
            }
        }

        /** Another thread may close it while this one reads. */
        private InputStream connected() throws IOException {
            ResponseInputStream<GetObjectResponse> open = body;
            if (open == null && !isClosed) {
                open = s3.getObject(get ->
                        get.bucket(bucket).key(prefix + name).range(position == 0 ? null : "bytes=" + position + "-"));
                body = open;
                // HTTP lets a server ignore a range.
                if (open.response().contentRange() == null) {
                    open.skipNBytes(position);
                }
            }
            if (open == null || isClosed) {
                disconnect();
                throw new IllegalStateException(name + " has been closed");
            }
            return open;
        }

        @Override
        public void close() {
            isClosed = true;
            disconnect();
        }

        /** Closing the body would read all the rest. One that was read to its end has given its connection back. */
        private void disconnect() {
            ResponseInputStream<GetObjectResponse> open = body;
            body = null;
            if (open != null) {
                open.abort();
            }
        }
    }
}
