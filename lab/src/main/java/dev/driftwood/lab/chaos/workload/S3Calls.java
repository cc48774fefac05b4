package dev.driftwood.lab.chaos.workload;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.workload.Clients.Target;
import dev.driftwood.tooling.Json;
import java.io.ByteArrayOutputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Requests that take several steps, or whose replies come in pieces. The step that counts is recorded. */
record S3Calls(Clients clients) {
    static final int PART_BYTES = 5 << 20;
    private static final Duration KEY_WAIT = Duration.ofSeconds(15);

    record AccessKey(String id, String token) {}

    /** A multipart upload that has all its parts. */
    record Upload(String target, String parts) {
        Response complete(Target node) {
            var list = BodyPublishers.ofString("<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>");
            return node.http().send("POST", target, list);
        }
    }

    /** Each step goes through another node. An upload that meets an error before its completion is abandoned. */
    Reply putInParts(Supplier<Target> nodes, String key, byte[] content) {
        return uploadParts(nodes, key, content)
                .map(upload -> {
                    Target node = nodes.get();
                    return write(node, key, content, () -> upload.complete(node));
                })
                .orElseGet(Reply.NeverSent::new);
    }

    Optional<Upload> uploadParts(Supplier<Target> nodes, String key, byte[] content) {
        String path = NodeClient.path(key);
        Optional<String> upload = ifOk(() -> nodes.get().http().send("POST", path + "?uploads"))
                .map(begun -> begun.text().replaceFirst("(?s).*<UploadId>([^<]*)<.*", "$1"))
                .map(id -> path + "?uploadId=" + NodeClient.escape(id));
        var parts = new StringBuilder();
        for (int from = 0; from < content.length; from += PART_BYTES) {
            int number = 1 + from / PART_BYTES;
            var body = BodyPublishers.ofByteArray(content, from, Math.min(PART_BYTES, content.length - from));
            Optional<String> etag = upload.flatMap(target ->
                            ifOk(() -> nodes.get().http().send("PUT", target + "&partNumber=" + number, body)))
                    .flatMap(part -> part.header("ETag"));
            if (etag.isEmpty()) {
                return Optional.empty();
            }
            parts.append("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>".formatted(number, etag.get()));
        }
        return upload.map(target -> new Upload(target, parts.toString()));
    }

    void complete(Target node, String key, byte[] content, Upload upload) {
        clients.call(node, new Request.Complete(key, Digest.of(content)), () -> written(upload.complete(node)));
    }

    void abort(Target node, String key, Upload upload) {
        clients.call(
                node, new Request.Abort(key), () -> Clients.saved(node.http().send("DELETE", upload.target())));
    }

    Reply createBucket(Target node, String bucket) {
        return clients.call(
                node,
                new Request.CreateBucket(bucket),
                () -> Clients.saved(node.http().createBucket(bucket)));
    }

    void deleteBucket(Target node, String bucket) {
        clients.call(
                node,
                new Request.DeleteBucket(bucket),
                () -> Clients.saved(node.http().delete(bucket)));
    }

    void copy(Target node, String source, String key, byte[] content) {
        String from = NodeClient.path(source);
        write(node, key, content, () -> node.http().send("PUT", NodeClient.path(key), "x-amz-copy-source", from));
    }

    /**
     * Reads a range of an object that can only have this content, and stalls after its first bytes. What arrives takes
     * its place in that content, so a wrong byte changes the digest, even if the download is then cut short.
     */
    void download(Target node, Request.Download range, byte[] content, Duration stall) {
        boolean whole = range.to() - range.from() == content.length;
        String[] headers =
                whole ? new String[0] : new String[] {"Range", "bytes=" + range.from() + "-" + (range.to() - 1)};
        clients.call(node, range, () -> {
            var arrival = new Arrival(stall);
            try {
                Response response = node.http()
                        .send("GET", NodeClient.path(range.subject()), BodyPublishers.noBody(), arrival, headers);
                return response.ok() ? arrival.within(content, range.from(), range.to()) : Clients.problem(response);
            } catch (NoReplyException e) {
                return arrival.untilItBrokeOff(content, range).orElseThrow(() -> e);
            }
        });
    }

    Optional<AccessKey> createKey(Target node, String bucket) {
        var rights = BodyPublishers.ofString(Json.compact(Map.of("name", "chaos", "read", List.of(bucket))));
        return ifOk(() -> node.http().send("POST", "/v1/keys", rights))
                .map(Response::json)
                .map(key -> new AccessKey(
                        key.path("access_key").asText(), key.path("token").asText()));
    }

    /** Whoever repeats a revocation that got no clear answer, and is told that there is no such key, takes it as done. */
    boolean revoke(Target node, AccessKey key) {
        try {
            Response response = node.http().send("DELETE", "/v1/keys/" + key.id());
            return response.ok() || response.status() == 404;
        } catch (NoReplyException _) {
            return false;
        }
    }

    void use(Target node, AccessKey key, String object) {
        ifOk(() -> holderOf(key, node).get(object));
    }

    void trespass(Target node, AccessKey revoked, String object) {
        clients.call(
                node,
                new Request.Trespass(object),
                () -> Clients.problem(holderOf(revoked, node).get(object)));
    }

    private Reply write(Target node, String key, byte[] content, Supplier<Response> send) {
        return clients.call(node, new Request.Put(key, Digest.of(content), Request.ALWAYS), () -> written(send.get()));
    }

    /** As in S3, a long copy or completion may report its error under status 200. */
    private static Reply written(Response response) {
        if (!response.ok() || !response.text().contains("<Error>")) {
            return Clients.saved(response);
        }
        String code = response.text().replaceFirst("(?s).*<Code>([^<]*)<.*", "$1");
        int status = switch (code) {
            case "NoSuchKey", "NoSuchUpload" -> 404;
            case "ServiceUnavailable", "SlowDown" -> 503;
            case "OutcomeUnknown" -> 504;
            case "InsufficientStorage" -> 507;
            default -> 500;
        };
        return new Reply.Problem(status, response.text());
    }

    private static NodeClient holderOf(AccessKey key, Target node) {
        return new NodeClient(node.http().url(), key.token()).withTimeout(KEY_WAIT);
    }

    private static Optional<Response> ifOk(Supplier<Response> send) {
        try {
            return Optional.of(send.get()).filter(Response::ok);
        } catch (NoReplyException _) {
            return Optional.empty();
        }
    }

    /** Keeps as much of a body as came. */
    private static final class Arrival implements BodyHandler<byte[]> {
        private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        private final Duration stall;
        private volatile @Nullable Long version;

        Arrival(Duration stall) {
            this.stall = stall;
        }

        @Override
        public BodySubscriber<byte[]> apply(ResponseInfo head) {
            if (head.statusCode() / 100 != 2) {
                return BodySubscribers.ofByteArray();
            }
            version = head.headers().firstValueAsLong("X-Driftwood-Version").orElse(0);
            return BodySubscribers.mapping(
                    BodySubscribers.ofByteArrayConsumer(piece -> piece.ifPresent(this::take)), _ -> new byte[0]);
        }

        Reply within(byte[] content, int from, int to) {
            return spliced(content, from, to, bytes.toByteArray());
        }

        Optional<Reply> untilItBrokeOff(byte[] content, Request.Download range) {
            byte[] came = bytes.toByteArray();
            int to = Math.min(range.to(), range.from() + came.length);
            return Optional.ofNullable(version).map(_ -> spliced(content, range.from(), to, came));
        }

        private void take(byte[] piece) {
            if (bytes.size() == 0) {
                Deadline.after(stall).pause(stall);
            }
            bytes.writeBytes(piece);
        }

        private Reply spliced(byte[] content, int from, int to, byte[] came) {
            var all = new ByteArrayOutputStream(content.length);
            all.write(content, 0, from);
            all.writeBytes(came);
            all.write(content, to, content.length - to);
            return new Reply.Found(Objects.requireNonNull(version), Digest.of(all.toByteArray()), null, null);
        }
    }
}
