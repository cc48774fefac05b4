package dev.driftwood.lab.cluster;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.host.ControlGroup;
import dev.driftwood.lab.host.Cores;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.host.HostProcess;
import dev.driftwood.lab.host.PageCache;
import dev.driftwood.lab.network.Racks;
import dev.driftwood.replication.witness.BootScopedFile;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One node of a {@link LocalCluster}, through all its lives. Any thread may use it. */
public final class LabNode {
    /** Room for a dozen JVMs to start at once on two busy cores. */
    static final Duration START_WAIT = Duration.ofMinutes(3);

    static final Duration STOP_GRACE = Duration.ofSeconds(15);
    private static final Duration POLL = Duration.ofMillis(100);
    /** At this rate one page takes a minute. */
    private static final ByteSize STALLED = new ByteSize(64);

    private static final int QUOTED_LOG_LINES = 25;

    private final LabFolder folder;
    private final Member member;
    private final NodeClient client;
    private final String peerAddress;
    private final Map<String, String> settings = new ConcurrentHashMap<>();
    private volatile List<String> jvmOptions = List.of();

    LabNode(LabFolder folder, LabRecord lab, Member member) {
        this.folder = folder;
        this.member = member;
        this.client =
                new NodeClient(lab.block().url(member.number()), lab.founding().token());
        this.peerAddress = lab.block().peerAddress(member.number());
    }

    public String name() {
        return member.name();
    }

    public Role role() {
        return member.role();
    }

    public String rack() {
        return member.rack();
    }

    public URI url() {
        return client.url();
    }

    public NodeClient client() {
        return client;
    }

    /** Its {@code HOST:PORT} for other nodes. With shaped uplinks, only they can reach it. */
    public String peerAddress() {
        return peerAddress;
    }

    /** Those that it is pinned to, or else all of the lab's. */
    public Cores cores() {
        return folder.read().coresOf(member);
    }

    /** {@code program} as if it ran on this node's machine: on its cores, and behind its uplink. */
    public ExternalCommand beside(ExternalCommand program) {
        return folder.read().onMachineOf(member, program);
    }

    public Path dataDir() {
        return folder.dataDir(member);
    }

    public Path objectsDir() {
        return dataDir().resolve("objects");
    }

    public Path renditionsDir() {
        return dataDir().resolve("renditions/files");
    }

    public Path logFile() {
        return folder.logFile(member);
    }

    /** All that the node has printed, in all its lives. */
    public String log() {
        return Files.exists(logFile()) ? Folders.read(logFile()) : "";
    }

    /** Its process, if it has one now. A paused node has one. */
    public Optional<HostProcess> process() {
        return folder.process(member).filter(HostProcess::alive);
    }

    public boolean isRunning() {
        return process().isPresent();
    }

    /** What its heap holds after a full collection, which stops it for a moment. Empty if it does not answer. */
    public Optional<Long> liveHeapBytes() {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        try {
            return process()
                    .map(jvm -> ExternalCommand.of(jcmd, Long.toString(jvm.pid()), "GC.class_histogram")
                            .run())
                    .map(histogram -> histogram.strip().replaceFirst("(?s).*\\s", ""))
                    .map(Long::valueOf);
        } catch (CommandException | NumberFormatException _) {
            return Optional.empty();
        }
    }

    /** Sets one of this node's settings for its later starts. */
    public LabNode setSetting(String name, String value) {
        settings.put(name, value);
        return this;
    }

    /** Replaces this node's own JVM options for its later starts. */
    public LabNode setJvmOptions(String... options) {
        jvmOptions = List.of(options);
        return this;
    }

    /** Starts it on whatever its data folder now holds, unless it is running. Does not wait for it. */
    public LabNode start() {
        folder.change(() -> {
            if (isRunning()) {
                return;
            }
            LabRecord lab = folder.read();
            if (lab.spec().uplink() != null && !new Racks(lab.block()).exist()) {
                throw new CommandException("the cluster is down; start it with ./driftwood up");
            }
            var limits = new ArrayList<>(lab.controlGroups().stream()
                    .filter(group -> group.isNamed(groupName(lab)))
                    .toList());
            if (lab.spec().memory() != null) {
                ControlGroup memory = record(ControlGroup.forMemory(groupName(lab)));
                memory.capMemory(lab.spec().memory());
                limits.add(memory);
            }
            new NodeLaunch(folder, lab, member).start(settings, jvmOptions, limits);
        });
        return this;
    }

    /** Waits until its health check passes. Throws, with the end of its log, if it dies or takes minutes. */
    public LabNode awaitReady() {
        return await("ready", client::isReady);
    }

    /** Waits until it answers HTTP at all, which needs no majority. */
    public LabNode awaitListening() {
        return await("listening", () -> client.health().isPresent());
    }

    /** Returns once there is a cluster, which an earlier start may have founded just before it was cut short. */
    public void foundCluster() {
        await("able to found the cluster", () -> {
            try {
                Response response = client.send("POST", "/v1/cluster/init");
                return response.ok() || response.status() == 409;
            } catch (NoReplyException _) {
                return false;
            }
        });
    }

    /** SIGKILL. Returns once the process is gone. */
    public void kill() {
        signal(HostProcess::kill);
    }

    /** SIGKILL, and its machine forgets all that it had in memory. What was written but not synced stays. */
    public void powerOff() {
        kill();
        forgetBoot();
    }

    void forgetBoot() {
        Path members = dataDir().resolve("members");
        if (Files.isDirectory(members)) {
            try (var folders = Files.list(members)) {
                for (Path member : folders.toList()) {
                    Files.deleteIfExists(
                            BootScopedFile.pathOf(member.getFileName().toString()));
                }
            } catch (IOException e) {
                throw new CommandException("cannot clear the memory of " + name() + ": " + e, e);
            }
        }
    }

    /** SIGTERM, and SIGKILL if that is ignored. Returns once the process is gone. */
    public void stop() {
        signal(process -> process.terminate(STOP_GRACE));
    }

    /** SIGSTOP. */
    public void pause() {
        signal(HostProcess::pause);
    }

    /** SIGCONT. */
    public void resume() {
        signal(HostProcess::resume);
    }

    /** Gives a node that is down an empty disk. */
    public void wipe() {
        if (isRunning()) {
            throw new CommandException(name() + " is running; kill it before changing its disk");
        }
        Folders.delete(dataDir());
    }

    /** What an operator does to found another cluster on this node. */
    public void deleteFoundingMark() {
        Folders.delete(folder.configFile(member).resolveSibling(name() + ".founded"));
    }

    /** Copies its disk file by file, even while it runs, into a new folder beside it. */
    public Path copyData() {
        Path copy = folder.home(member).resolve("copy-" + System.nanoTime());
        Folders.copy(dataDir(), copy);
        return copy;
    }

    /** Gives a node that is down the disk that {@link #copyData} saved. */
    public void restoreData(Path copy) {
        wipe();
        Folders.copy(copy, dataDir());
    }

    /** Caps its disk's reads, and writes, even across restarts. Cached reads are not slowed. Needs root. */
    public void slowDisk(ByteSize perSecond) {
        capDisk(dataDir(), Optional.of(perSecond), Optional.of(perSecond));
    }

    /** Holds up every read that misses the page cache, until {@link #restoreDiskSpeed}. Needs root. */
    public void stallReads() {
        slowReads(objectsDir(), STALLED);
    }

    /** Caps the reads of the disk that has this folder. Needs root. */
    public void slowReads(Path under, ByteSize perSecond) {
        capDisk(under, Optional.of(perSecond), Optional.empty());
    }

    /** Drops its objects from the page cache. Its log and its tables stay. */
    public void evictObjects() {
        PageCache.evict(objectsDir());
        PageCache.evict(renditionsDir());
    }

    public void restoreDiskSpeed() {
        capDisk(dataDir(), Optional.empty(), Optional.empty());
        capDisk(objectsDir(), Optional.empty(), Optional.empty());
    }

    /** Leaves it this share of one core, even across restarts, until {@link #restoreCpu}. Needs root. */
    public void starve(double cores) {
        capCpu(Optional.of(cores));
    }

    public void restoreCpu() {
        capCpu(Optional.empty());
    }

    @Override
    public String toString() {
        return name();
    }

    private void capCpu(Optional<Double> cores) {
        folder.change(() -> {
            ControlGroup cpu = record(ControlGroup.forCpu(groupName(folder.read())));
            cpu.capCpu(cores);
            process().ifPresent(cpu::admit);
        });
    }

    private void capDisk(Path under, Optional<ByteSize> reads, Optional<ByteSize> writes) {
        folder.change(() -> {
            ControlGroup disk = record(ControlGroup.forDisk(groupName(folder.read())));
            disk.capDisk(Folders.create(under), reads, writes);
            process().ifPresent(disk::admit);
        });
    }

    private ControlGroup record(ControlGroup group) {
        folder.update(lab -> lab.withControlGroup(group));
        return group;
    }

    private String groupName(LabRecord lab) {
        return lab.block().id() + "-" + name();
    }

    /** The signal is sent outside the lock, so that many nodes can be hit at the same moment. */
    private void signal(Consumer<HostProcess> signal) {
        process().ifPresent(signal);
        folder.publish();
    }

    private LabNode await(String what, BooleanSupplier condition) {
        Deadline deadline = Deadline.after(START_WAIT);
        while (true) {
            if (!isRunning()) {
                throw failure("stopped before it was " + what);
            }
            if (condition.getAsBoolean()) {
                return this;
            }
            if (!deadline.pause(POLL)) {
                throw failure("was not " + what + " within " + START_WAIT.toSeconds() + " s");
            }
        }
    }

    private CommandException failure(String what) {
        List<String> lines = log().lines().toList();
        List<String> end = lines.subList(Math.max(0, lines.size() - QUOTED_LOG_LINES), lines.size());
        return new CommandException(name() + " " + what + ". The end of " + logFile() + ":\n" + String.join("\n", end));
    }
}
