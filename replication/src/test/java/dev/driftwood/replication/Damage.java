package dev.driftwood.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.driftwood.base.FileTree;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.RaftLogFolder;
import dev.driftwood.replication.replica.Gates;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Finds and spoils the files of a node's replica of the test's shard. */
public final class Damage {
    private Damage() {}

    /** Of its log and its state, by name. */
    static List<Path> filesOf(Node node, String pattern) throws IOException {
        Path log = new RaftLogFolder(TestCluster.SHARD, node.shardFolder()).home();
        var found = new ArrayList<Path>();
        for (Path folder : List.of(log.resolve("current"), node.shardFolder().resolve("state"))) {
            try (var files = Files.list(folder)) {
                files.filter(file -> file.getFileName().toString().matches(pattern))
                        .sorted()
                        .forEach(found::add);
            }
        }
        return found;
    }

    record Place(Path file, int offset) {
        void flip() throws IOException {
            Damage.flip(file, offset, 0);
        }
    }

    static Place find(Node node, String pattern, String text) throws IOException {
        for (Path file : filesOf(node, pattern)) {
            int offset = Files.readString(file, ISO_8859_1).indexOf(text);
            if (offset >= 0) {
                return new Place(file, offset);
            }
        }
        throw new AssertionError("no file has " + text);
    }

    public static void flip(Path path, long offset, int bit) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int original = file.read();
            file.seek(offset);
            file.write(original ^ (1 << bit));
        }
    }

    /** From now on its replica has no parity and can make none, so that a flipped bit stands for damage of any size. */
    static void removeParity(Node node) throws Exception {
        Path log = new RaftLogFolder(TestCluster.SHARD, node.shardFolder()).home();
        var _ = Gates.whileNoParityIsMade(node.replica().orElseThrow(), () -> {
            for (Path parity : List.of(log.resolve("parity"), node.shardFolder().resolve("state/parity"))) {
                FileTree.delete(parity);
                Files.createFile(parity);
            }
            return true;
        });
    }

    /** Reads fail with the error of a bad sector, which is what Linux gives for memory that is not mapped. */
    static AutoCloseable giveErrorsOfIo(Path file, Path meanwhile) throws IOException {
        Files.move(file, meanwhile);
        Path failing = Files.createSymbolicLink(Path.of(meanwhile + ".link"), Path.of("/proc/self/mem"));
        Files.createSymbolicLink(file, failing);
        return () -> Files.move(meanwhile, failing, ATOMIC_MOVE);
    }

    /** Every read of the file fails until the result is closed. */
    static AutoCloseable makeUnreadable(Path file, Path meanwhile) throws IOException {
        Files.move(file, meanwhile);
        Files.createSymbolicLink(file, meanwhile.resolveSibling(""));
        return () -> Files.move(meanwhile, file, ATOMIC_MOVE);
    }
}
