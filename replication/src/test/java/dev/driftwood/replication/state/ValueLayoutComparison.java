package dev.driftwood.replication.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.base.FileTree;
import dev.driftwood.replication.map.GroupId;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.rocksdb.Checkpoint;
import org.rocksdb.RocksDB;

/** Measures blob files against {@link ValuePacks}. Its arguments are {@code blobs} or {@code packs}, a count of outputs, and a folder. */
final class ValueLayoutComparison {
    private static final int OUTPUT_BYTES = 10_000;
    private static final int OUTPUTS_IN_A_FLUSH = 400;

    private final RocksMemoryBudget memory = new RocksMemoryBudget(128 << 20);
    private final boolean usesPacks;
    private final int count;
    private final Path folder;
    private final RocksDB db;
    private final ValuePacks packs;
    private final DatabaseFiles files;

    private interface Phase {
        void run() throws Exception;
    }

    private ValueLayoutComparison(String[] arguments) throws Exception {
        usesPacks = arguments[0].equals("packs");
        count = Integer.parseInt(arguments[1]);
        folder = Path.of(arguments[2]);
        db = memory.open(folder);
        packs = new ValuePacks(db, memory.unlogged(), folder);
        files = new DatabaseFiles(new DatabaseHandle(GroupId.MAP, db), folder);
    }

    public static void main(String[] arguments) throws Exception {
        new ValueLayoutComparison(arguments).run();
    }

    private void run() throws Exception {
        measure("fill", this::fill);
        measure("50,000 reads", () -> {
            for (int i : new SplittableRandom(1).ints(50_000, 0, count).toArray()) {
                byte[] found = usesPacks ? packs.get(key('e', i)) : db.get(key('e', i));
                if (!Arrays.equals(found, noise(i, OUTPUT_BYTES))) {
                    throw new AssertionError("output " + i + " is wrong");
                }
            }
        });
        measure("scrub", () -> {
            packs.scrub();
            for (var file : files.list()) {
                if (file.isBlobFile() && !BlobFileCheck.isSound(file.path())) {
                    throw new AssertionError(file + " is damaged");
                }
            }
        });
        Path child = folder.resolveSibling(folder.getFileName() + "-child");
        measure("seed of a split", () -> {
            try (var checkpoint = Checkpoint.create(db)) {
                checkpoint.createCheckpoint(child.toString());
            }
            packs.linkInto(child);
        });
        FileTree.delete(child);
        measure("oldest quarter deleted", () -> delete(i -> i < count / 4));
        measure("half of newest quarter deleted", () -> delete(i -> i >= count / 4 * 3 && i % 2 == 0));
        measure(
                "half of the rest deleted",
                () -> delete(i -> i >= count / 4 && (i < count / 4 * 3 ? i % 2 == 0 : i % 4 == 1)));
        db.close();
        FileTree.delete(folder);
    }

    private void fill() throws Exception {
        for (int i = 0; i < count; i++) {
            db.put(memory.unlogged(), key('h', i), noise(i, 100));
            if (usesPacks) {
                packs.put(key('e', i), noise(i, OUTPUT_BYTES));
            } else {
                db.put(memory.unlogged(), key('e', i), noise(i, OUTPUT_BYTES));
            }
            if ((i + 1) % OUTPUTS_IN_A_FLUSH == 0) {
                packs.flush();
            }
        }
    }

    private void delete(IntPredicate which) throws Exception {
        for (int i = 0; i < count; i++) {
            if (which.test(i)) {
                db.delete(memory.unlogged(), key('h', i));
                if (usesPacks) {
                    packs.delete(key('e', i));
                } else {
                    db.delete(memory.unlogged(), key('e', i));
                    files.noteDroppedBlobs(OUTPUT_BYTES);
                }
            }
        }
        packs.collect();
        new SpaceReclaimer(files, _ -> true).reclaim(true);
    }

    private void measure(String name, Phase phase) throws Exception {
        long written = written();
        long cpu = cpuMillis();
        phase.run();
        List<File> all = List.of(folder.toFile().listFiles());
        System.out.printf(
                "%s: %d MiB written, %d ms of CPU, %d MiB in %d files%n",
                name,
                (written() - written) >> 20,
                cpuMillis() - cpu,
                all.stream().mapToLong(File::length).sum() >> 20,
                all.size());
    }

    private static long cpuMillis() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    }

    private static long written() throws Exception {
        return Long.parseLong(
                Files.readAllLines(Path.of("/proc/self/io")).get(1).substring("wchar: ".length()));
    }

    private static byte[] key(char kind, int output) {
        return (kind + "thumbs/" + Integer.toHexString(Integer.reverse(output)) + ".jpg").getBytes(UTF_8);
    }

    private static byte[] noise(int seed, int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }
}
