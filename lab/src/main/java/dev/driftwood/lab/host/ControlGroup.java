package dev.driftwood.lab.host;

import dev.driftwood.base.Deadline;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A cgroup of the lab's own, in either version of the kernel's interface. */
public record ControlGroup(String folder) {
    private static final Path ROOT = Path.of("/sys/fs/cgroup");
    private static final boolean VERSION_2 = Files.exists(ROOT.resolve("cgroup.controllers"));
    private static final String HANDED_DOWN = "cgroup.subtree_control";
    /** Short, so that a capped process runs slowly, and not in bursts with long pauses between them. */
    private static final long CPU_PERIOD_MICROS = 25_000;

    private static final Duration EMPTYING_WAIT = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(20);

    public static ControlGroup forMemory(String name) {
        return named("memory", name);
    }

    public static ControlGroup forCpu(String name) {
        return named("cpu", name);
    }

    public static ControlGroup forDisk(String name) {
        return named("blkio", name);
    }

    /**
     * Version 1 puts it below the caller's own group, so that whatever limits the caller still holds. Version 2 allows
     * no limits below a group that has processes, so there it is the caller's sibling.
     */
    private static ControlGroup named(String controller, String name) {
        String hierarchy = VERSION_2 ? "" : controller;
        String own = Folders.read(Path.of("/proc/self/cgroup"))
                .lines()
                .map(line -> line.split(":", 3))
                .filter(field -> List.of(field[1].split(",")).contains(hierarchy))
                .map(field -> field[2].substring(1))
                .findFirst()
                .orElseThrow(() -> new CommandException("this kernel has no " + controller + " cgroups"));
        Path folder = VERSION_2
                ? ROOT.resolve(Path.of(own).resolveSibling(name))
                : ROOT.resolve(controller).resolve(own).resolve(name);
        return new ControlGroup(folder.toString());
    }

    public boolean isNamed(String name) {
        return Path.of(folder).endsWith(name);
    }

    /** Caps resident memory, the page cache included. A process that needs more is killed rather than swapped. */
    public void capMemory(ByteSize cap) {
        enable("memory");
        write(VERSION_2 ? "memory.max" : "memory.limit_in_bytes", cap.bytes());
        String swap = VERSION_2 ? "memory.swap.max" : "memory.swappiness";
        if (Files.exists(Path.of(folder, swap))) {
            write(swap, 0);
        }
    }

    /** Caps CPU time at this share of one core. An absent cap is lifted. */
    public void capCpu(Optional<Double> cores) {
        Optional<String> quota = cores.map(share -> Long.toString(Math.round(share * CPU_PERIOD_MICROS)));
        if (VERSION_2) {
            enable("cpu");
            write("cpu.max", quota.orElse("max") + " " + CPU_PERIOD_MICROS);
        } else {
            write("cpu.cfs_period_us", CPU_PERIOD_MICROS);
            write("cpu.cfs_quota_us", quota.orElse("-1"));
        }
    }

    /** Caps the disk under {@code file} at so many bytes a second. An absent cap is lifted. */
    public void capDisk(Path file, Optional<ByteSize> reads, Optional<ByteSize> writes) {
        String device = diskUnder(file);
        if (VERSION_2) {
            enable("io");
            write("io.max", device + " rbps=" + cap(reads, "max") + " wbps=" + cap(writes, "max"));
        } else {
            write("blkio.throttle.read_bps_device", device + " " + cap(reads, "0"));
            write("blkio.throttle.write_bps_device", device + " " + cap(writes, "0"));
        }
    }

    /** In version 2 a group has a controller only if every group above it hands that down, and few do for disks. */
    private void enable(String controller) {
        Path parent = Path.of(folder).resolveSibling("");
        if (VERSION_2 && parent.startsWith(ROOT)) {
            var above = new ControlGroup(parent.toString());
            above.enable(controller);
            if (!Folders.read(parent.resolve(HANDED_DOWN)).contains(controller)) {
                above.write(HANDED_DOWN, "+" + controller);
            }
        }
    }

    private static String cap(Optional<ByteSize> perSecond, String none) {
        return perSecond.map(size -> Long.toString(size.bytes())).orElse(none);
    }

    public void admit(HostProcess process) {
        if (process.alive()) {
            write("cgroup.procs", process.pid());
        }
    }

    /** Kills whatever a node left in it. The kernel refuses while those are still leaving, so this waits a little. */
    public void remove() {
        Deadline deadline = Deadline.after(EMPTYING_WAIT);
        while (true) {
            try {
                if (Files.exists(Path.of(folder))) {
                    Files.readAllLines(Path.of(folder, "cgroup.procs")).stream()
                            .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
                            .forEach(ProcessHandle::destroyForcibly);
                    Files.delete(Path.of(folder));
                }
                return;
            } catch (IOException e) {
                if (!deadline.pause(POLL)) {
                    throw new CommandException("cannot remove the cgroup " + folder + ": " + e.getMessage(), e);
                }
            }
        }
    }

    private void write(String file, Object value) {
        try {
            if (!Files.isDirectory(Path.of(folder))) {
                Files.createDirectories(Path.of(folder));
            }
            Files.writeString(Path.of(folder, file), value.toString(), StandardOpenOption.WRITE);
        } catch (IOException e) {
            throw new CommandException(
                    "capping memory, CPU or a disk needs the right to make cgroups. Run it as root, or go without"
                            + " it. (" + e + ")",
                    e);
        }
    }

    /** The kernel throttles whole disks, not partitions. */
    private static String diskUnder(Path file) {
        String device = ExternalCommand.of(
                        "findmnt", "--noheadings", "--first-only", "--output=MAJ:MIN", "--target=" + file)
                .run()
                .strip();
        Path block = Path.of("/sys/dev/block", device);
        if (!Files.exists(block)) {
            throw new CommandException(
                    file + " is not on a block device, so its disk cannot be slowed; use another --dir");
        }
        return Files.exists(block.resolve("partition"))
                ? Folders.read(block.resolve("../dev")).strip()
                : device;
    }
}
