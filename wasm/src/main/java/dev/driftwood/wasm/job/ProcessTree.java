package dev.driftwood.wasm.job;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A child process with all its descendants, as Linux shows them. Any of them may end at any moment. */
final class ProcessTree implements AutoCloseable {
    /** Pages of mapped files are left out, because the kernel takes those back when it needs them. */
    private static final Pattern OWN_MEMORY = Pattern.compile("(?m)^(?:RssAnon|RssShmem|VmSwap):\\s*(\\d+) kB");

    /** Without this kernel option, finding a process's children means reading the entry of every process. */
    private static final boolean LISTS_CHILDREN = Files.exists(Path.of("/proc/thread-self/children"));

    /** After its name in {@code stat} come a process's user and system times, and those of the children that it waited for. */
    private static final int FIELDS_BEFORE_TIMES = 11;

    private static final int TIME_FIELDS = 4;
    private static final Duration TICK = Duration.ofMillis(10);

    private final Process root;

    ProcessTree(ProcessBuilder command) throws IOException {
        root = command.start();
        try {
            // If the machine runs out of memory all the same, the kernel ends these processes and not the node.
            Files.writeString(folderOf(root.pid()).resolve("oom_score_adj"), "1000");
        } catch (IOException _) {
            // It has ended already, or this kernel does not take the hint.
        }
    }

    Process root() {
        return root;
    }

    long memoryBytes() {
        long kibibytes = 0;
        for (long pid : pids()) {
            Matcher field = OWN_MEMORY.matcher(readIfAlive(folderOf(pid).resolve("status")));
            while (field.find()) {
                kibibytes += Long.parseLong(field.group(1));
            }
        }
        return kibibytes << 10;
    }

    /** With that of the processes that have ended. Parents are read first, so that none is counted twice. */
    Duration cpuTime() {
        long ticks = 0;
        for (long pid : pids()) {
            String stat = readIfAlive(folderOf(pid).resolve("stat"));
            ticks += Stream.of(stat.substring(stat.lastIndexOf(')') + 1).strip().split(" "))
                    .skip(FIELDS_BEFORE_TIMES)
                    .limit(TIME_FIELDS)
                    .mapToLong(Long::parseLong)
                    .sum();
        }
        return TICK.multipliedBy(ticks);
    }

    /** Kills what is left. The root goes first, so that it starts nothing in place of the others. */
    @Override
    public void close() {
        if (root.isAlive()) {
            List<ProcessHandle> descendants = root.descendants().toList();
            root.destroyForcibly();
            descendants.forEach(ProcessHandle::destroyForcibly);
            root.onExit().join();
        }
    }

    private List<Long> pids() {
        var pids = new ArrayList<>(List.of(root.pid()));
        if (!LISTS_CHILDREN) {
            root.descendants().forEach(descendant -> pids.add(descendant.pid()));
            return pids;
        }
        for (int next = 0; next < pids.size(); next++) {
            try (Stream<Path> threads = Files.list(folderOf(pids.get(next)).resolve("task"))) {
                threads.flatMap(thread -> Stream.of(
                                readIfAlive(thread.resolve("children")).split(" ")))
                        .filter(child -> !child.isBlank())
                        .forEach(child -> pids.add(Long.valueOf(child)));
            } catch (IOException | UncheckedIOException _) {
                // It has ended.
            }
        }
        return pids;
    }

    private static Path folderOf(long pid) {
        return Path.of("/proc", Long.toString(pid));
    }

    private static String readIfAlive(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return "";
        }
    }
}
