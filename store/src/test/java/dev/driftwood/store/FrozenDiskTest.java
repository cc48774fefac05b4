package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.MIB;
import static dev.driftwood.store.StoreRig.random;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FrozenDiskTest extends StoreScenario {
    private static final byte[] CONTENT = random(MIB);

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

    @Test
    void aReadThroughANodeWhoseDiskTakesNoWritesDoesWithoutACachedCopy() throws Exception {
        putOnAllThree(CONTENT);
        Node reader = rig.add("r3", 64 * MIB);
        rig.setRoster(ids(a, b, c));
        String image = folder.resolve("image").toString();
        String copies = reader.objects().resolve("copies").toString();
        assumeTrue(run("mkfs.ext4", "-q", image, "16m") && run("mount", "-o", "loop", image, copies), "it needs root");
        try {
            assertThat(run("fsfreeze", "--freeze", copies)).isTrue();

            for (int reading = 0; reading < 3; reading++) {
                assertReadsInTime(reader);
            }
        } finally {
            run("fsfreeze", "--unfreeze", copies);
            run("umount", "--lazy", copies);
        }
    }

    /** Opening a pipe waits for its writer. */
    @Test
    void aHolderWhoseDiskDoesNotOpenAFileReadsItFromAnother() throws Exception {
        putOnAllThree(CONTENT);
        File pipe = a.files().getFirst();
        Files.delete(pipe.toPath());
        assertThat(run("mkfifo", pipe.toString())).isTrue();
        try {
            assertThat(inTime(() -> a.store().isAtHand(NAME, 1, 0, 1))).isFalse();
            assertThat(inTime(() -> a.store().prefetch(NAME, 1, 0, MIB, System.nanoTime(), Optional.empty())))
                    .isTrue();
            assertReadsInTime(a);
        } finally {
            new RandomAccessFile(pipe, "rw").close();
        }
    }

    @Test
    void aHolderWhoseDiskDoesNotFindAVersionAsksTheShard() throws Exception {
        putOnAllThree(CONTENT);
        var thawed = new CompletableFuture<Void>();
        a.groups().beforeEachLocalRead(thawed::join);
        try {
            ByteBuffer bytes = ByteBuffer.allocate(CONTENT.length);
            var _ = inTime(() -> a.store().read(NAME, 1, 0, bytes, StoreRig.deadline()));
            assertThat(bytes.array()).isEqualTo(CONTENT);
        } finally {
            thawed.complete(null);
        }
    }

    private static void assertReadsInTime(Node node) throws Exception {
        assertThat(inTime(() -> node.read(NAME))).isEqualTo(CONTENT);
    }

    private static <T> T inTime(Callable<T> call) throws Exception {
        var task = new FutureTask<>(call);
        Thread.ofPlatform().daemon().start(task);
        return task.get(StoreRig.PATIENCE.toSeconds(), TimeUnit.SECONDS);
    }

    private static boolean run(String... command) throws InterruptedException {
        try {
            return new ProcessBuilder(command).start().waitFor() == 0;
        } catch (IOException _) {
            return false;
        }
    }
}
