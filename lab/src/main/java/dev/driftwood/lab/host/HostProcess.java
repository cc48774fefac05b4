package dev.driftwood.lab.host;

import dev.driftwood.base.Deadline;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * One process, for all time. The kernel reuses ids, so an id read from a file may by now be a stranger's. This also
 * names the boot and the tick at which the process started, and signals nothing that differs in either.
 */
public record HostProcess(long pid, long startTick, String boot) {
    private static final String THIS_BOOT =
            Folders.read(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    private static final Duration POLL = Duration.ofMillis(5);
    private static final Duration SIGNAL_WAIT = Duration.ofSeconds(60);
    /** The unit of the times in /proc, which Linux fixes whatever its own tick is. */
    static final Duration TICK = Duration.ofMillis(10);

    public static HostProcess of(long pid) {
        Stat stat = Stat.of(pid).orElseThrow(() -> new CommandException("process " + pid + " has ended"));
        return new HostProcess(pid, stat.startTick(), THIS_BOOT);
    }

    /** True while it may still hold files or sockets, paused or not. */
    public boolean alive() {
        return stat().isPresent();
    }

    public boolean paused() {
        return stat().filter(stat -> stat.state() == 'T').isPresent();
    }

    /** SIGKILL, and for the rest of its session if it leads one. Returns once it has let go of everything. */
    public void kill() {
        handle().ifPresent(process -> {
            process.destroyForcibly();
            require(() -> !alive(), "end");
            killFollowers();
        });
    }

    /** SIGTERM, and SIGKILL if it is still there after {@code grace}. */
    public void terminate(Duration grace) {
        handle().ifPresent(process -> {
            process.destroy();
            if (paused()) {
                resume();
            }
            if (await(() -> !alive(), grace)) {
                killFollowers();
            }
            kill();
        });
    }

    public void pause() {
        signal("STOP");
        require(() -> paused() || !alive(), "pause");
    }

    public void resume() {
        signal("CONT");
    }

    /** User and system time so far; zero once the process has ended. */
    public Duration cpuTime() {
        return TICK.multipliedBy(stat().map(Stat::cpuTicks).orElse(0L));
    }

    /** The memory that is resident now, less mapped files; zero once the process has ended. */
    public long residentBytes() {
        return 1024 * figure("status", "RssAnon:");
    }

    /** The most memory that was ever resident at once; zero once the process has ended. */
    public long peakResidentBytes() {
        return 1024 * figure("status", "VmHWM:");
    }

    public long threads() {
        return figure("status", "Threads:");
    }

    /** Of each thread that it has now, by the thread's id. */
    public Map<Long, ThreadUsage> threadUsage() {
        var usage = new HashMap<Long, ThreadUsage>();
        String[] ids = Path.of("/proc", Long.toString(pid), "task").toFile().list();
        for (String id : ids == null ? new String[0] : ids) {
            Optional<String> name = readProc(pid, "task/" + id + "/comm");
            readProc(pid, "task/" + id + "/schedstat")
                    .map(line -> line.strip().split(" "))
                    .filter(field -> field.length == 3 && name.isPresent())
                    .map(field -> new ThreadUsage(
                            name.orElseThrow().strip(), Long.parseLong(field[0]), Long.parseLong(field[2])))
                    .ifPresent(thread -> usage.put(Long.valueOf(id), thread));
        }
        return usage;
    }

    /** Minor and major; zero once the process has ended. */
    public long pageFaults() {
        return stat().map(Stat::pageFaults).orElse(0L);
    }

    public long openDescriptors() {
        String[] descriptors =
                Path.of("/proc", Long.toString(pid), "fd").toFile().list();
        return descriptors == null ? 0 : descriptors.length;
    }

    /** The regions of its address space, of which the kernel allows {@code vm.max_map_count}. */
    public long memoryMappings() {
        return readProc(pid, "maps").stream().flatMap(String::lines).count();
    }

    /** What it has read from the disk itself, and not from the page cache; zero once the process has ended. */
    public long diskReadBytes() {
        return figure("io", "read_bytes:");
    }

    /** What it has written that reaches the disk; zero once the process has ended. */
    public long diskWrittenBytes() {
        return figure("io", "write_bytes:") - figure("io", "cancelled_write_bytes:");
    }

    private long figure(String file, String label) {
        return readProc(pid, file).filter(_ -> alive()).stream()
                .flatMap(String::lines)
                .filter(line -> line.startsWith(label))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }

    /** A node's compilers would outlive it. Only for just after its end, when a session of its id can only be its own. */
    private void killFollowers() {
        ProcessHandle.allProcesses()
                .filter(other -> Stat.of(other.pid())
                        .filter(stat -> stat.session() == pid)
                        .isPresent())
                .forEach(ProcessHandle::destroyForcibly);
    }

    private void signal(String name) {
        if (alive()
                && !ExternalCommand.of("sh", "-c", "kill -" + name + " " + pid).succeeds()
                && alive()) {
            throw new CommandException("cannot signal process " + pid + "; run this as the user who started it");
        }
    }

    private Optional<ProcessHandle> handle() {
        return ProcessHandle.of(pid).filter(_ -> alive());
    }

    private void require(BooleanSupplier condition, String verb) {
        if (!await(condition, SIGNAL_WAIT)) {
            throw new CommandException("process " + pid + " did not " + verb + "; is it another user's?");
        }
    }

    private static boolean await(BooleanSupplier condition, Duration limit) {
        Deadline deadline = Deadline.after(limit);
        while (!condition.getAsBoolean()) {
            if (!deadline.pause(POLL)) {
                return false;
            }
        }
        return true;
    }

    private Optional<Stat> stat() {
        return Stat.of(pid).filter(stat -> boot.equals(THIS_BOOT) && stat.startTick() == startTick && !stat.ended());
    }

    private static Optional<String> readProc(long pid, String file) {
        try {
            return Optional.of(
                    Files.readString(Path.of("/proc", Long.toString(pid), file), StandardCharsets.ISO_8859_1));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Fields of /proc/PID/stat, as proc(5) numbers them. */
    private record Stat(char state, long session, long pageFaults, long cpuTicks, long threads, long startTick) {
        static Optional<Stat> of(long pid) {
            return readProc(pid, "stat").filter(line -> !line.isEmpty()).map(line -> {
                // Field 2 is the program's name in parentheses, and may hold anything.
                String[] field = ("0 1 2" + line.substring(line.lastIndexOf(')') + 1)).split(" ");
                return new Stat(
                        field[3].charAt(0),
                        Long.parseLong(field[6]),
                        Long.parseLong(field[10]) + Long.parseLong(field[12]),
                        Long.parseLong(field[14]) + Long.parseLong(field[15]),
                        Long.parseLong(field[20]),
                        Long.parseLong(field[22]));
            });
        }

        /** A container may never reap a zombie. The first thread is one while the others still hold the files. */
        boolean ended() {
            return (state == 'Z' || state == 'X') && threads <= 1;
        }
    }
}
