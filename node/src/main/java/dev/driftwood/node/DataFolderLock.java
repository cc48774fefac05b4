package dev.driftwood.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps two processes from sharing one identity. The kernel lets go of it however its holder dies. */
final class DataFolderLock implements AutoCloseable {
    private final FileChannel file;

    DataFolderLock(Path dataDir) throws IOException {
        file = FileChannel.open(Files.createDirectories(dataDir).resolve("lock"), CREATE, WRITE);
        if (file.tryLock() == null) {
            file.close();
            throw new IOException("another node is running on " + dataDir + ". Stop it, or use another data_dir");
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
