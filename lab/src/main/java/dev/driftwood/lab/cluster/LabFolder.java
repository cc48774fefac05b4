package dev.driftwood.lab.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.driftwood.lab.host.HostProcess;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;

/**
 * The folder is the lab's only state, so that any process can take over from the one that started it.
 *
 * <pre>
 *   cluster.json          for clients
 *   lab.json, lab.lock    see LabRecord
 *   unfounded             from the making of this folder until its cluster has been founded
 *   s0/data/              the node's disk
 *   s0/node.properties    its configuration, written at each start
 *   s0/node.log           its output, from all its lives
 *   s0/process.json       its latest process
 * </pre>
 */
record LabFolder(Path root) {
    /** A file lock keeps other processes out, but not this one's other threads. */
    private static final Map<Path, ReentrantLock> THREAD_LOCKS = new ConcurrentHashMap<>();

    boolean holdsLab() {
        return Files.exists(recordFile());
    }

    LabRecord read() {
        if (!holdsLab()) {
            throw new CommandException(
                    "there is no cluster in " + root + "; start one with: ./driftwood up --dir " + root);
        }
        LabRecord lab = Json.read(recordFile(), LabRecord.class);
        if (lab.format() != LabRecord.FORMAT) {
            throw new CommandException(recordFile() + " is from another version of Driftwood; use a new --dir");
        }
        return lab;
    }

    void write(LabRecord lab) {
        Json.write(recordFile(), lab);
    }

    /** Only for use inside {@link #change}. */
    LabRecord update(UnaryOperator<LabRecord> edit) {
        LabRecord lab = edit.apply(read());
        write(lab);
        return lab;
    }

    /** Runs {@code action} while nobody else changes this lab, and then brings cluster.json up to date. */
    void change(Runnable action) {
        ReentrantLock threads = THREAD_LOCKS.computeIfAbsent(root, _ -> new ReentrantLock());
        if (threads.isHeldByCurrentThread()) {
            action.run();
            return;
        }
        threads.lock();
        try (var lockFile = FileChannel.open(root.resolve("lab.lock"), CREATE, WRITE);
                var _ = lockFile.lock()) {
            try {
                action.run();
            } finally {
                if (holdsLab()) {
                    Json.write(root.resolve(ClusterFile.NAME), describe());
                }
            }
        } catch (IOException e) {
            throw new CommandException("cannot lock " + root + ": " + e, e);
        } finally {
            threads.unlock();
        }
    }

    /** Brings cluster.json up to date. */
    void publish() {
        change(() -> {});
    }

    ClusterFile describe() {
        LabRecord lab = read();
        var nodes = lab.members().stream().map(member -> describe(lab, member)).toList();
        var founding = lab.founding();
        return new ClusterFile(founding.token(), founding.accessKey(), founding.secretKey(), nodes);
    }

    private ClusterFile.Node describe(LabRecord lab, Member member) {
        Optional<HostProcess> process = process(member);
        return new ClusterFile.Node(
                member.name(),
                member.role().label(),
                member.rack(),
                lab.block().url(member.number()),
                process.map(HostProcess::pid).orElse(null),
                dataDir(member).toString(),
                process.filter(HostProcess::alive)
                        .map(alive -> alive.paused() ? "paused" : "running")
                        .orElse("stopped"));
    }

    /** The node's latest process, which may have ended. */
    Optional<HostProcess> process(Member member) {
        return Optional.of(processFile(member)).filter(Files::exists).map(file -> Json.read(file, HostProcess.class));
    }

    void recordProcess(Member member, HostProcess process) {
        Json.write(processFile(member), process);
    }

    Path unfoundedMark() {
        return root.resolve("unfounded");
    }

    Path home(Member member) {
        return root.resolve(member.name());
    }

    Path dataDir(Member member) {
        return home(member).resolve("data");
    }

    Path configFile(Member member) {
        return home(member).resolve("node.properties");
    }

    Path logFile(Member member) {
        return home(member).resolve("node.log");
    }

    private Path processFile(Member member) {
        return home(member).resolve("process.json");
    }

    private Path recordFile() {
        return root.resolve("lab.json");
    }
}
