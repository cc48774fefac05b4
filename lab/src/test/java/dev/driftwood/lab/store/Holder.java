package dev.driftwood.lab.store;

import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.Role;
import dev.driftwood.lab.host.ExternalCommand;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A node's object files, seen as an operator would see them. */
record Holder(LabNode node) {
    private static final int RECOGNISED_BYTES = 32;

    static List<Holder> allOf(LocalCluster cluster) {
        return cluster.nodes(Role.STORAGE).stream().map(Holder::new).toList();
    }

    /** Every file that has an object's bytes in it, finished or not. */
    List<File> files() {
        return childrenOf(node.dataDir().resolve("objects").toFile())
                .flatMap(Holder::childrenOf)
                .filter(file -> !file.getParent().endsWith("scrubbed"))
                .toList();
    }

    /** The finished file that begins as {@code content} does. */
    Optional<File> fileOf(byte[] content) {
        return files().stream()
                .filter(file -> file.getParent().contains("hash-"))
                .filter(file -> matches(file, content, RECOGNISED_BYTES))
                .findAny();
    }

    boolean hasSoundCopy(byte[] content) {
        return fileOf(content)
                .filter(file -> matches(file, content, content.length))
                .isPresent();
    }

    void flipBit(byte[] content, int position) throws IOException {
        try (var file = new RandomAccessFile(fileOf(content).orElseThrow(), "rw")) {
            file.seek(position);
            file.write(content[position] ^ 0x10);
        }
    }

    void truncate(byte[] content, int length) throws IOException {
        try (var file = new RandomAccessFile(fileOf(content).orElseThrow(), "rw")) {
            file.setLength(length);
        }
    }

    void dropFromPageCache() {
        files().forEach(file -> ExternalCommand.of("dd", "if=" + file, "iflag=nocache", "count=0")
                .run());
    }

    double metric(String name) {
        return node.client()
                .send("GET", "/metrics")
                .orThrow()
                .text()
                .lines()
                .filter(line -> line.startsWith("driftwood_store_" + name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .reduce(Double::sum)
                .orElseThrow();
    }

    private static boolean matches(File file, byte[] content, int length) {
        try (var in = new RandomAccessFile(file, "r")) {
            byte[] start = new byte[length];
            in.readFully(start);
            return Arrays.equals(start, 0, length, content, 0, length);
        } catch (IOException _) {
            return false;
        }
    }

    private static Stream<File> childrenOf(File folder) {
        return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of);
    }
}
