package dev.driftwood.lab.chaos.fault;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.driftwood.lab.chaos.workload.Workload;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.Role;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Disks that lose or change what was synced. */
final class DataFaults {
    private static final int OBJECTS_FLIPPED = 30;
    private static final int LOGS_FLIPPED = 3;

    /** Nodes that rightly refuse to serve never answer. Those that do serve need a fraction of this, even on a busy host. */
    private static final Duration LONGEST_SLEEP = Duration.ofSeconds(90);

    /** Consensus logs, and the tables that they have been applied to. */
    private static final Pattern LOG_OR_TABLE = Pattern.compile("log_.*|.*\\.(sst|blob)");

    private DataFaults() {}

    static void emptyDisk(FaultContext scene) {
        scene.destroy(scene.holdersOfAWrite().stream(), node -> {
            scene.stage().kill(node);
            erase(node);
            scene.stage().start(node);
        });
    }

    /** The copy is taken file by file while the node runs. */
    static void oldDisk(FaultContext scene) {
        scene.take(scene.storage()).ifPresent(node -> {
            Path copy = node.copyData();
            letTheCopyAge(scene);
            scene.destroy(node, () -> {
                stopWithOrWithoutAReboot(scene, node);
                restore(node, copy);
                scene.stage().start(node);
            });
        });
    }

    /** The copy is from before the first fault, and so may be of a member that has been replaced since. */
    static void oldestDisk(FaultContext scene) {
        Map<LabNode, Path> copies = scene.stage().firstCopies();
        scene.destroy(scene.storage().filter(copies::containsKey), node -> {
            stopWithOrWithoutAReboot(scene, node);
            restore(node, Objects.requireNonNull(copies.remove(node)));
            scene.stage().start(node);
        });
    }

    /**
     * A and B save writes while C is away. B forgets them, and A falls asleep as C returns. B and C look like a
     * majority, and must not act as one.
     */
    static void forgetfulMajority(FaultContext scene, double leastSeconds, double mostSeconds) {
        var holders = new ArrayList<>(scene.holdersOfAWrite());
        Collections.shuffle(holders, scene.random());
        LabNode a = holders.get(0);
        LabNode b = holders.get(1);
        LabNode c = holders.get(2);
        FaultableCluster stage = scene.stage();
        Runnable story = () -> {
            stage.kill(c);
            Path copy = b.copyData();
            scene.hold(leastSeconds, mostSeconds);
            stopWithOrWithoutAReboot(scene, b);
            a.pause();
            restore(b, copy);
            if (scene.random().nextInt(3) == 0) {
                erase(b);
            }
            stage.start(b);
            stage.start(c);
            scene.hold(12, 16);
            a.resume();
        };
        scene.destroy(b, () -> scene.impair(List.of(a, c), story));
    }

    /** The same story about one key. It is saved after B's copy, and A sleeps until a read of it has been answered. */
    static void forgottenWrite(FaultContext scene) {
        Workload workload = scene.workload();
        String key = workload.unusedKey();
        var holders = new ArrayList<>(scene.holdersOf(key));
        Collections.shuffle(holders, scene.random());
        LabNode a = holders.get(0);
        LabNode b = holders.get(1);
        LabNode c = holders.get(2);
        FaultableCluster stage = scene.stage();
        Runnable story = () -> {
            stage.kill(c);
            Path copy = b.copyData();
            stage.await("the cluster", "save " + key, () -> workload.tryToSave(key));
            stopWithOrWithoutAReboot(scene, b);
            a.pause();
            restore(b, copy);
            stage.start(b);
            stage.start(c);
            workload.readUntilAnswered(key, LONGEST_SLEEP);
            a.resume();
        };
        scene.destroy(b, () -> scene.impair(List.of(a, c), story));
    }

    static void flipBitsInObjects(FaultContext scene) {
        scene.strike(rotting(scene), node -> {
            flip(files(node.dataDir().resolve("objects"), scene).limit(OBJECTS_FLIPPED), scene.random());
            scene.hold(3, 6);
        });
    }

    static void flipBitsInLogs(FaultContext scene) {
        scene.destroy(rotting(scene), node -> {
            scene.stage().kill(node);
            Stream<Path> logs = files(node.dataDir().resolve("members"), scene)
                    .filter(file ->
                            LOG_OR_TABLE.matcher(file.getFileName().toString()).matches());
            flip(logs.limit(LOGS_FLIPPED), scene.random());
            scene.stage().start(node);
        });
    }

    /** A flipped bit may lie unnoticed for long. They all go to one node, so that no two copies of anything rot. */
    private static Stream<LabNode> rotting(FaultContext scene) {
        return scene.stage().nodes().stream()
                .filter(node -> node.role() == Role.STORAGE)
                .limit(1);
    }

    static void letTheCopyAge(FaultContext scene) {
        switch (scene.random().nextInt(4)) {
            case 0 -> scene.hold(0, 0.2);
            case 1 -> scene.hold(0.2, 5);
            default -> scene.hold(5, 8);
        }
    }

    static void stopWithOrWithoutAReboot(FaultContext scene, LabNode node) {
        scene.stage().kill(node);
        if (scene.random().nextBoolean()) {
            node.powerOff();
        }
    }

    /** The folder itself stays, since a disk may be mounted there. */
    private static void erase(LabNode node) {
        try (var children = Files.list(node.dataDir())) {
            children.filter(child -> !child.endsWith("lost+found")).forEach(Folders::delete);
        } catch (IOException e) {
            throw new CommandException("cannot erase " + node.dataDir() + ": " + e, e);
        }
    }

    static void restore(LabNode node, Path copy) {
        erase(node);
        Folders.copy(copy, node.dataDir());
        Folders.delete(copy);
    }

    /** In a random order. */
    private static Stream<Path> files(Path folder, FaultContext scene) {
        while (true) {
            try (var all = Files.walk(folder)) {
                var files = new ArrayList<>(all.filter(Files::isRegularFile).toList());
                Collections.shuffle(files, scene.random());
                return files.stream();
            } catch (UncheckedIOException _) {
                // The node removed a file during the walk.
                scene.hold(0, 0.1);
            } catch (IOException e) {
                throw new CommandException("cannot list " + folder + ": " + e, e);
            }
        }
    }

    private static void flip(Stream<Path> files, RandomGenerator random) {
        files.forEach(file -> {
            try (var channel = FileChannel.open(file, WRITE)) {
                byte[] bytes = Files.readAllBytes(file);
                // A log is padded with zeros, where a flip would test little.
                int[] used = IntStream.range(0, bytes.length)
                        .filter(at -> bytes[at] != 0)
                        .toArray();
                if (used.length > 0) {
                    int at = used[random.nextInt(used.length)];
                    channel.write(ByteBuffer.wrap(new byte[] {(byte) (bytes[at] ^ 1 << random.nextInt(8))}), at);
                }
            } catch (NoSuchFileException _) {
                // It has been collected since it was listed.
            } catch (IOException e) {
                throw new CommandException("cannot damage " + file + ": " + e, e);
            }
        });
    }
}
