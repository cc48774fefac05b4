package dev.driftwood.base;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A small ext4 file system whose disk can lose what the page cache still shows, as after a sync that has failed. */
public final class LossyDisk implements AutoCloseable {
    private final Path image;
    private final Path root;

    /** Skips the test unless this process may mount it. */
    public LossyDisk(Path folder) throws IOException {
        image = folder.resolve("image");
        root = Files.createDirectory(folder.resolve("disk"));
        assumeTrue(
                run("mkfs.ext4 -q -b 4096 -O ^has_journal \"$1\" 8m && mount -o loop \"$1\" \"$2\""),
                "mounting needs root");
    }

    public Path root() {
        return root;
    }

    /** Syncs the file, and then overwrites these bytes of it with zeros, on the disk alone. */
    public void lose(Path file, byte[] bytes) throws IOException {
        try (var channel = FileChannel.open(file)) {
            channel.force(true);
        }
        String lost = new String(bytes, ISO_8859_1);
        int position = Files.readString(image, ISO_8859_1).indexOf(lost);
        try (var disk = FileChannel.open(image, WRITE)) {
            disk.write(ByteBuffer.allocate(bytes.length), position);
        }
        assertThat(Files.readString(file, ISO_8859_1)).as("the page cache").contains(lost);
    }

    @Override
    public void close() throws IOException {
        assertThat(run("umount --lazy \"$2\"")).isTrue();
    }

    private boolean run(String script) throws IOException {
        return new ProcessBuilder("sh", "-c", script, "sh", image.toString(), root.toString())
                        .start()
                        .onExit()
                        .join()
                        .exitValue()
                == 0;
    }
}
