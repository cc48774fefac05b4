package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.ClusterFile;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tools move by a copy and a delete. Here the copy is onto itself, so the delete takes the only object, and undelete brings it back. */
class SelfMoveTest {
    private static final Terminal TERMINAL = new Terminal();

    private static final String S3CMD = "s3cmd --no-ssl --host ${URL#*//} --host-bucket ${URL#*//} mv --recursive"
            + " --add-header Cache-Control:no-store %s s3://$AT/ s3://$AT/";
    private static final String RCLONE = """
            for name in old new; do
              printf '[%%s]\\ntype=s3\\nprovider=Other\\nenv_auth=true\\nendpoint=%%s\\n' $name $URL
            done >rclone.conf
            rclone --config rclone.conf move %s old:$AT new:$AT""";

    /** The AWS CLI copies so much in parts. */
    private static final byte[] LARGE = new byte[9 << 20];

    private static final byte[] SMALL = {1, 2, 3};

    private static NodeClient one;
    private static NodeClient other;

    @BeforeAll
    static void start() {
        LocalCluster cluster = LocalCluster.createDetached(TERMINAL.dir(), ClusterSpec.of(1, 1))
                .start();
        one = cluster.nodes().getFirst().client();
        other = cluster.nodes().getLast().client();
        Retrying.untilOk(Duration.ofMinutes(1), () -> other.createBucket("box"));
        one.createBucket("kept").orThrow();
        setVersioning("kept", "Enabled");
        one.createBucket("paused").orThrow();
        setVersioning("paused", "Suspended");
        new Random(1).nextBytes(LARGE);
    }

    @AfterAll
    static void end() {
        TERMINAL.close();
    }

    static Stream<Named<Consumer<String>>> moves() {
        return Stream.of(
                named("a copy and a delete", eachObject(name -> {
                    copyOntoItself(name);
                    other.delete(name).orThrow();
                })),
                named("a program that checks its copy", eachObject(name -> {
                    copyOntoItself(name);
                    other.head(name).orThrow();
                    other.delete(name).orThrow();
                })),
                named("a delete that is sent twice", eachObject(name -> {
                    copyOntoItself(name);
                    other.delete(name).orThrow();
                    one.delete(name).orThrow();
                })),
                named("copies and one batch", folder -> {
                    eachObject(SelfMoveTest::copyOntoItself).accept(folder);
                    assertThat(deleteInBatch(folder, "small", "large", "absent").text())
                            .doesNotContain("<Error>");
                }),
                named(
                        "the AWS CLI",
                        tool("aws --endpoint-url $URL s3 mv s3://$AT/ s3://$AT --recursive --metadata by=me")),
                named("a copy with another time", eachObject(name -> {
                    one.put(
                                    name,
                                    "",
                                    "x-amz-copy-source",
                                    name,
                                    "x-amz-metadata-directive",
                                    "REPLACE",
                                    "x-amz-meta-mtime",
                                    "2")
                            .orThrow();
                    other.delete(name).orThrow();
                })),
                named("a copy in parts with another time", eachObject(name -> {
                    copyInPartsOntoItself(name);
                    other.delete(name).orThrow();
                })),
                named("a copy of a source that is named by its version", eachObject(name -> {
                    String id =
                            one.head(name).orThrow().header("x-amz-version-id").orElse("null");
                    one.put(
                                    name,
                                    "",
                                    "x-amz-copy-source",
                                    name + "?versionId=" + id,
                                    "x-amz-metadata-directive",
                                    id.equals("null") ? "REPLACE" : "COPY")
                            .orThrow();
                    other.delete(name).orThrow();
                })),
                named("s3cmd", tool(S3CMD.formatted(""))),
                named(
                        "s3cmd in parts",
                        tool(S3CMD.formatted("--config <(printf '[default]\\nmultipart_copy_chunk_size_mb=5\\n')"))),
                named("rclone with two names for the cluster", tool(RCLONE.formatted(""))),
                named("rclone in parts", tool(RCLONE.formatted("--ignore-times --s3-upload-cutoff 5M"))));
    }

    @ParameterizedTest
    @MethodSource("moves")
    void aMoveOntoItselfDeletesAndCanBeUndoneInEveryBucket(Consumer<String> move) {
        for (String bucket : List.of("box", "kept", "paused")) {
            String folder = bucket + "/" + UUID.randomUUID();
            one.put(folder + "/small", SMALL, "x-amz-meta-mtime", "1").orThrow();
            one.put(folder + "/large", LARGE, "x-amz-meta-mtime", "1").orThrow();
            Instant before = Instant.now();

            move.accept(folder);
            eachObject(name -> assertThat(other.head(name).status()).as(name).isEqualTo(404))
                    .accept(folder);

            TERMINAL.succeeds("undelete", folder + "/", "--at", before.toString());
            assertThat(other.get(folder + "/small").orThrow().body()).isEqualTo(SMALL);
            assertThat(other.get(folder + "/large").orThrow().body()).isEqualTo(LARGE);
        }
    }

    @Test
    void aCopyOntoItselfThatChangesNothingIsRefused() {
        one.put("box/same", "bytes").orThrow();

        assertThat(one.put("box/same", "", "x-amz-copy-source", "box/same").status())
                .isEqualTo(400);
    }

    @Test
    void theCurrentVersionMayBeRestoredByItsIdUnlessThatIsNull() {
        one.createBucket("named").orThrow();
        one.put("named/a", "old").orThrow();
        assertThat(one.put("named/a", "", "x-amz-copy-source", "named/a?versionId=null")
                        .status())
                .isEqualTo(400);
        setVersioning("named", "Enabled");
        String id = one.put("named/a", "bytes").header("x-amz-version-id").orElseThrow();

        var restored = one.put("named/a", "", "x-amz-copy-source", "named/a?versionId=" + id);

        assertThat(restored.orThrow().header("x-amz-version-id")).get().isNotEqualTo(id);
        assertThat(one.get("named/a").text()).isEqualTo("bytes");
    }

    private static Consumer<String> eachObject(Consumer<String> action) {
        return folder -> Stream.of("/small", "/large").map(folder::concat).forEach(action);
    }

    private static Consumer<String> tool(String script) {
        return folder -> {
            ClusterFile keys = TERMINAL.cluster();
            ExternalCommand.of(
                            "env",
                            "--ignore-environment",
                            "--chdir=" + TERMINAL.dir(),
                            "PATH=/usr/bin:/bin",
                            "HOME=" + TERMINAL.dir(),
                            "AWS_ACCESS_KEY_ID=" + keys.accessKey(),
                            "AWS_SECRET_ACCESS_KEY=" + keys.secretKey(),
                            "AWS_DEFAULT_REGION=us-east-1",
                            "AWS_EC2_METADATA_DISABLED=true",
                            "URL=" + keys.nodes().getLast().url(),
                            "AT=" + folder,
                            "bash",
                            "-ec",
                            script)
                    .run();
        };
    }

    private static void setVersioning(String bucket, String status) {
        one.send(
                        "PUT",
                        "/" + bucket + "?versioning",
                        BodyPublishers.ofString(
                                "<VersioningConfiguration><Status>" + status + "</Status></VersioningConfiguration>"))
                .orThrow();
    }

    private static void copyOntoItself(String name) {
        one.put(name, "", "x-amz-copy-source", name, "x-amz-metadata-directive", "REPLACE")
                .orThrow();
    }

    private static void copyInPartsOntoItself(String name) {
        String upload = "/" + name + "?uploadId="
                + elementOf(one.send("POST", "/" + name + "?uploads", "x-amz-meta-mtime", "2"), "UploadId");
        Response part = one.send("PUT", upload + "&partNumber=1", BodyPublishers.noBody(), "x-amz-copy-source", name);
        String parts =
                "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>"
                        .formatted(elementOf(part, "ETag"));
        one.send("POST", upload, BodyPublishers.ofString(parts)).orThrow();
    }

    private static String elementOf(Response reply, String name) {
        return reply.orThrow().text().split("</?" + name + ">", -1)[1];
    }

    private static Response deleteInBatch(String folder, String... names) {
        String[] bucketAndStart = folder.split("/", 2);
        var body = new StringBuilder("<Delete>");
        for (String name : names) {
            body.append("<Object><Key>%s/%s</Key></Object>".formatted(bucketAndStart[1], name));
        }
        return other.send("POST", "/" + bucketAndStart[0] + "?delete", BodyPublishers.ofString(body + "</Delete>"))
                .orThrow();
    }
}
