package dev.driftwood.lab.store;

import static dev.driftwood.lab.store.Box.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.host.LoopDisk;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One of three nodes has two file systems of one size for its files. */
class SeveralDisksTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final int OBJECTS = 30;
    private static final int BYTES = 300_000;

    @Test
    void aNodeGoesRoundAFullDiskOutlivesADeadOneAndUsesItAgain() throws IOException {
        assumeTrue(LoopDisk.areAvailable(), "mounting needs root");
        Box box = Box.on(LAB.start(ClusterSpec.of(3, 0).withSetting("store.scrub_pause", "2s")));
        LabNode node = box.cluster().node("s0");
        Path extra = box.cluster().dir().resolve("extra/mount");
        node.kill();
        try (var _ = new LoopDisk(node.objectsDir());
                var disk = new LoopDisk(extra)) {
            disk.fillUpTo(ByteSize.parse("100m"));
            Path folder = Folders.create(extra.resolve("driftwood"));
            Files.createFile(folder.resolve("new-disk"));
            node.setSetting("store.disks", folder.toString()).start().awaitReady();
            IntStream.range(0, OBJECTS).forEach(i -> box.put("object-" + i, BYTES));
            eventually().until(() -> filesIn(node.objectsDir()) == OBJECTS);

            disk.makeRoom();
            eventually()
                    .alias("files move to the disk that has room")
                    .until(() -> filesIn(node.objectsDir()) < OBJECTS);

            disk.cutPower();
            eventually().until(() -> node.log().contains("is out of service") && filesIn(node.objectsDir()) == OBJECTS);

            eventually().ignoreException(CommandException.class).untilAsserted(disk::restorePower);
            eventually()
                    .alias("each file is on one disk")
                    .until(() -> filesIn(extra) > 0 && filesIn(node.objectsDir()) + filesIn(extra) == OBJECTS);
            IntStream.range(0, OBJECTS)
                    .forEach(
                            i -> assertThat(box.get(node, "object-" + i)).isEqualTo(Box.content("object-" + i, BYTES)));
            node.kill();
        }
    }

    private static int filesIn(Path folder) {
        File[] children = Objects.requireNonNullElse(folder.toFile().listFiles(), new File[0]);
        return folder.getFileName().toString().startsWith("hash-")
                ? children.length
                : Stream.of(children).mapToInt(child -> filesIn(child.toPath())).sum();
    }
}
