package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.MIB;
import static dev.driftwood.store.StoreRig.random;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.cluster.Deadline;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FrozenDiskTest extends StoreScenario {

    @Test
    void anUploadThroughANodeWhoseDiskTakesNoWritesEndsAtItsDeadline() throws Exception {
        String image = folder.resolve("image").toString();
        String drafts = outsider.objects().resolve("drafts").toString();
        assumeTrue(run("mkfs.ext4", "-q", image, "16m") && run("mount", "-o", "loop", image, drafts), "it needs root");
        var upload = new FutureTask<>(
                () -> outsider.store().write(putting(random(MIB)), Deadline.after(Duration.ofSeconds(2))));
        try {
            assertThat(run("fsfreeze", "--freeze", drafts)).isTrue();
            Thread.ofPlatform().start(upload);

            assertThatThrownBy(() -> upload.get(StoreRig.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                    .hasCauseInstanceOf(StoreException.Unavailable.class);
        } finally {
            run("fsfreeze", "--unfreeze", drafts);
            run("umount", "--lazy", drafts);
        }
        assertThat(put(random(MIB))).isInstanceOf(WriteResult.Written.class);
    }

    private static boolean run(String... command) throws InterruptedException {
        try {
            return new ProcessBuilder(command).start().waitFor() == 0;
        } catch (IOException _) {
            return false;
        }
    }
}
