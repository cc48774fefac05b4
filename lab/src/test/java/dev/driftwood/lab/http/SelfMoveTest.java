package dev.driftwood.lab.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.testing.ExpectedToFail;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tools move by a copy and a delete. Here the copy is onto itself, and the two requests reach different nodes. */
class SelfMoveTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final String AGENT = "User-Agent";
    private static final String MOVER = "mover/1.0";
    private static final String VERSIONING =
            "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";

    private static NodeClient one;
    private static NodeClient other;

    @BeforeAll
    static void start() {
        LocalCluster cluster = LAB.start(ClusterSpec.of(1, 1));
        one = cluster.nodes().getFirst().client();
        other = cluster.nodes().getLast().client();
        Retrying.untilOk(Duration.ofMinutes(1), () -> other.createBucket("box"));
    }

    @Test
    void aMoveOntoItselfKeepsItsObjectWhateverTheTool() {
        copyOntoItself("box/moved", MOVER + " op/copy");

        for (int sends = 0; sends < 2; sends++) {
            assertThat(other.delete("box/moved", AGENT, MOVER + " op/delete").status())
                    .isEqualTo(400);
            assertThat(other.get("box/moved").text()).isEqualTo("bytes");
        }
    }

    @Test
    void aBatchIsRefusedOnlyIfItHasNothingButWhatWasMoved() {
        copyOntoItself("box/a", MOVER);
        copyOntoItself("box/b", MOVER);
        one.put("box/c", "bytes").orThrow();

        assertThat(deleteInBatch("a", "b", "absent")).contains("would delete the object");
        assertThat(other.get("box/b").text()).isEqualTo("bytes");

        assertThat(deleteInBatch("a", "b", "c")).doesNotContain("<Error>");
        assertThat(other.get("box/b").status()).isEqualTo(404);
    }

    @ParameterizedTest
    @CsvSource({"MinIO (linux; amd64) minio-go/v7", "aws-sdk-go/1.44"})
    void aToolThatEndsItsMovesWithOneBatchLosesNoneAmongThem(String agent) {
        copyOntoItself("box/stays", agent);
        one.put("box/leaves", "bytes").orThrow();

        deleteInBatchAs(agent, "leaves", "stays").orThrow();

        assertThat(other.get("box/stays").status()).isEqualTo(200);
        assertThat(other.get("box/leaves").status()).isEqualTo(404);
    }

    @Test
    void aBatchWhoseOtherObjectsWereCopiedElsewhereEndsAMoveToo() {
        one.put("box/before", "bytes").orThrow();
        one.put("box/after", "bytes").orThrow();
        copy("box/before", "box/new/before");
        copyOntoItself("box/new/there", MOVER);
        copy("box/after", "box/new/after");

        assertThat(deleteInBatch("before", "new/there", "after")).containsOnlyOnce("would delete the object");

        assertThat(other.get("box/new/there").text()).isEqualTo("bytes");
        assertThat(other.get("box/before").status()).isEqualTo(404);
        assertThat(other.get("box/after").status()).isEqualTo(404);
    }

    @Test
    void aMoveThatNamesItsSourcesVersionKeepsItsObject() {
        one.createBucket("named").orThrow();
        one.send("PUT", "/named?versioning", BodyPublishers.ofString(VERSIONING))
                .orThrow();
        String id = one.put("named/a", "bytes").header("x-amz-version-id").orElseThrow();
        copy("named/a?versionId=" + id, "named/a");

        assertThat(other.delete("named/a", AGENT, MOVER).status()).isEqualTo(400);
        assertThat(other.get("named/a").text()).isEqualTo("bytes");
    }

    @Test
    void aBatchOfWhichAllIsRefusedFailsAsAWhole() {
        copyOntoItself("box/loud", MOVER);

        assertThat(deleteInBatchAs(MOVER, "loud").status()).isEqualTo(400);
    }

    @Test
    void s3cmdMayEmptyAFolderWhoseMetadataItHasChanged() {
        copyOntoItself("box/modified", "");

        assertThat(other.delete("box/modified", AGENT, "").status()).isEqualTo(400);
        deleteInBatchAs("", "modified").orThrow();
        assertThat(other.get("box/modified").status()).isEqualTo(404);
    }

    @ParameterizedTest
    @CsvSource({"rclone/v1.60, 2, 204", "rclone/v1.60, 1, 400", "rclone/v1.73, 1.000, 400", "mover/1.0, 2, 400"})
    void rcloneMayDeleteWhatItHasGivenAnotherTime(String agent, String time, int status) {
        String name = "box/touched";
        copyWithTime(name, agent, time);

        assertThat(other.delete(name, AGENT, agent).status()).isEqualTo(status);
    }

    @Test
    @ExpectedToFail(issue = "A move onto itself that checks its copy deletes its object", with = "the moved object")
    void aMoveByRcloneThatSetsAnotherTimeKeepsItsObject() {
        copyWithTime("box/dated", "rclone/v1.73", "2");
        var _ = other.delete("box/dated", AGENT, "rclone/v1.73");

        assertThat(other.get("box/dated").status()).as("the moved object").isEqualTo(200);
    }

    private static void copyWithTime(String name, String agent, String time) {
        one.put(name, "bytes", "x-amz-meta-mtime", "1").orThrow();
        one.put(
                        name,
                        "",
                        AGENT,
                        agent,
                        "x-amz-copy-source",
                        name,
                        "x-amz-metadata-directive",
                        "REPLACE",
                        "x-amz-meta-mtime",
                        time)
                .orThrow();
    }

    @ParameterizedTest
    @CsvSource({"rclone/v1.73, 2", "rclone/v1.73, 1", "mover/1.0, 2"})
    void aCopyInPartsIsGuardedWhateverItsTime(String agent, String time) {
        String name = "box/large";
        one.put(name, "bytes", "x-amz-meta-mtime", "1").orThrow();
        var begun = one.send(
                "POST",
                "/" + name + "?uploads",
                BodyPublishers.noBody(),
                "x-amz-meta-mtime",
                time,
                "x-amz-meta-new",
                "yes");
        String upload = "/" + name + "?uploadId=" + elementOf(begun.orThrow().text(), "UploadId");
        var part = one.send("PUT", upload + "&partNumber=1", BodyPublishers.noBody(), "x-amz-copy-source", name);
        String parts =
                "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>"
                        .formatted(elementOf(part.orThrow().text(), "ETag"));
        one.send("POST", upload, BodyPublishers.ofString(parts), AGENT, agent).orThrow();

        assertThat(other.delete(name, AGENT, agent).status()).isEqualTo(400);
    }

    private static String elementOf(String xml, String name) {
        return xml.split("</?" + name + ">", -1)[1];
    }

    @Test
    void aClientThatHasUsedItsNewMetadataMayDelete() {
        copyOntoItself("box/read", MOVER);
        copyOntoItself("box/copied", MOVER);
        other.head("box/read", AGENT, MOVER).orThrow();
        other.put("box/elsewhere", "", AGENT, MOVER, "x-amz-copy-source", "box/copied")
                .orThrow();

        assertThat(other.delete("box/read", AGENT, MOVER).status()).isEqualTo(204);
        assertThat(other.delete("box/copied", AGENT, MOVER).status()).isEqualTo(204);
    }

    @ParameterizedTest
    @CsvSource({"mover/1.0, cleaner/1.0", "aws-cli/2.9 command/s3.cp, aws-cli/2.9 command/s3.rm"})
    void soMayAnotherProgramOrCommand(String copier, String deleter) {
        copyOntoItself("box/shared", copier);

        assertThat(other.delete("box/shared", AGENT, deleter).status()).isEqualTo(204);
    }

    @Test
    void aDeleteWithAConditionEndsNoMove() {
        copyOntoItself("box/meant", MOVER);

        assertThat(other.delete("box/meant", AGENT, MOVER, "If-Match", "*").status())
                .isEqualTo(204);
    }

    @Test
    void theCurrentVersionMayBeRestoredByItsIdUnlessThatIsNull() {
        one.createBucket("kept").orThrow();
        one.put("kept/a", "old").orThrow();
        assertThat(one.put("kept/a", "", "x-amz-copy-source", "kept/a?versionId=null")
                        .status())
                .isEqualTo(400);
        one.send("PUT", "/kept?versioning", BodyPublishers.ofString(VERSIONING)).orThrow();
        String id = one.put("kept/a", "bytes").header("x-amz-version-id").orElseThrow();

        var restored = one.put("kept/a", "", "x-amz-copy-source", "kept/a?versionId=" + id);

        assertThat(restored.orThrow().header("x-amz-version-id")).get().isNotEqualTo(id);
        assertThat(one.get("kept/a").text()).isEqualTo("bytes");
    }

    @Test
    @ExpectedToFail(issue = "A move onto itself that checks its copy deletes its object", with = "the moved object")
    void aMoveThatChecksItsCopyKeepsItsObjectToo() {
        copyOntoItself("box/checked", MOVER);
        other.head("box/checked", AGENT, MOVER).orThrow();
        var _ = other.delete("box/checked", AGENT, MOVER);

        assertThat(other.get("box/checked").status()).as("the moved object").isEqualTo(200);
    }

    private static void copy(String source, String target) {
        one.put(target, "", AGENT, MOVER, "x-amz-copy-source", source).orThrow();
    }

    private static void copyOntoItself(String name, String agent) {
        one.put(name, "bytes").orThrow();
        one.put(name, "", AGENT, agent, "x-amz-copy-source", name, "x-amz-metadata-directive", "REPLACE")
                .orThrow();
    }

    private static String deleteInBatch(String... keys) {
        return deleteInBatchAs(MOVER, keys).orThrow().text();
    }

    private static Response deleteInBatchAs(String agent, String... keys) {
        String body = "<Delete><Object><Key>" + String.join("</Key></Object><Object><Key>", keys)
                + "</Key></Object></Delete>";
        return other.send("POST", "/box?delete", BodyPublishers.ofString(body), AGENT, agent);
    }
}
