package dev.driftwood.lab.http;

import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.ClusterFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Debian's AWS CLI, rclone, s3cmd and boto3, MinIO's client and the AWS SDK for JavaScript, told nothing but an address and the keys.
 * Each is driven by a script in its own idiom, which fails at the first thing that is wrong.
 */
class RealClientsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static LocalCluster cluster;

    @TempDir
    Path home;

    @BeforeAll
    static void start() {
        cluster = LAB.start(
                ClusterSpec.of(3, 1).withSetting("http.domains", "media.test").withSetting("auth.max_url_life", "1d"));
        Retrying.untilOk(Duration.ofMinutes(1), () -> cluster.client().createBucket("ready"));
    }

    @Test
    void theAwsCliCopiesSyncsListsPresignsAndRemoves() {
        run("bash", "aws-cli.sh");
    }

    @Test
    void rcloneSyncsChecksMovesAndPurges() {
        run("bash", "rclone.sh");
    }

    @Test
    void boto3UploadsInPartsCopiesPagesAndPresigns() {
        run("/usr/bin/python3", "boto3_client.py");
    }

    @Test
    void s3cmdSyncsCopiesModifiesAndSigns() {
        run("bash", "s3cmd.sh");
    }

    @Test
    void theSdkForJavaScriptUsesHostsPresignsAndFindsNothingInItsModelIgnored() {
        run("node", "javascript/sdk.js");
    }

    @Test
    void miniosClientUploadsAStream() {
        run("node", "javascript/minio-client.js");
    }

    @Test
    void aPageInChromiumUploadsAndReadsWhereTheCorsRulesAllow() {
        run("/usr/bin/python3", "browser_uploads.py");
    }

    private void run(String interpreter, String script) {
        String path = Checkout.root().resolve("lab/src/test/clients/" + script).toString();
        asClientOf(cluster.describe(), home, interpreter, path).run();
    }

    /** @param command may begin with further variables */
    static ExternalCommand asClientOf(ClusterFile keys, Path home, String... command) {
        return new ExternalCommand(List.of(command))
                .inside(ExternalCommand.of(
                        "env",
                        "--ignore-environment",
                        "--chdir=" + home,
                        "PATH=/usr/bin:/bin:" + System.getenv("PATH"),
                        "LANG=C.UTF-8",
                        "HOME=" + home,
                        "AWS_ACCESS_KEY_ID=" + keys.accessKey(),
                        "AWS_SECRET_ACCESS_KEY=" + keys.secretKey(),
                        "AWS_DEFAULT_REGION=us-east-1",
                        "AWS_EC2_METADATA_DISABLED=true",
                        "DRIFTWOOD_TOKEN=" + keys.token(),
                        "NODE_PATH=" + Checkout.root().resolve("build/javascript-client/node_modules"),
                        "STORAGE_NODE=" + keys.nodes().getFirst().url(),
                        "COMPUTE_NODE=" + keys.nodes().getLast().url()));
    }
}
