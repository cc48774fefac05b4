package dev.driftwood.lab.host;

import static java.util.stream.Collectors.joining;

import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Some of the host's cores, written as the kernel writes them: {@code 0-3,8}. */
public record Cores(List<Integer> ids) {
    private static final int PIN_ATTEMPTS = 5;

    /** Idle, waiting for a disk, and stolen by a hypervisor. The kernel times these, where it only samples the rest. */
    private static final List<Integer> NOT_BUSY_FIELDS = List.of(4, 5, 8);

    private static final List<Integer> STOLEN_FIELDS = List.of(8);

    public static Cores parse(String list) {
        if (!list.matches("\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*")) {
            throw new CommandException("'" + list + "' is not a list of cores such as 0-3,8");
        }
        return new Cores(Arrays.stream(list.split(","))
                .map(range -> range.split("-"))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .boxed())
                .toList());
    }

    /** The cores that this process may run on. */
    public static Cores allowed() {
        return parse(HostPrivileges.status("Cpus_allowed_list"));
    }

    public int count() {
        return ids.size();
    }

    /** The {@code index}th share of {@code size} cores. When the cores run out, shares begin again at the first. */
    public Cores share(int index, int size) {
        return new Cores(IntStream.range(index * size, (index + 1) * size)
                .mapToObj(i -> ids.get(i % ids.size()))
                .distinct()
                .toList());
    }

    public Cores without(Cores other) {
        return new Cores(ids.stream().filter(id -> !other.ids.contains(id)).toList());
    }

    /** A clock that runs for each of these cores that is busy with anything, interrupts included. Its zero is arbitrary. */
    public Duration busyTime() {
        return Duration.ofNanos(System.nanoTime()).multipliedBy(count()).minus(timeIn(NOT_BUSY_FIELDS));
    }

    /** For how long these cores had work while a hypervisor ran something else. */
    public Duration stolenTime() {
        return timeIn(STOLEN_FIELDS);
    }

    private Duration timeIn(List<Integer> fields) {
        long ticks = Folders.read(Path.of("/proc/stat"))
                .lines()
                .map(line -> line.split(" +"))
                .filter(field -> field[0].matches("cpu\\d+") && ids.contains(Integer.valueOf(field[0].substring(3))))
                .mapToLong(field ->
                        fields.stream().mapToLong(i -> Long.parseLong(field[i])).sum())
                .sum();
        return HostProcess.TICK.multipliedBy(ticks);
    }

    /** Starts what follows it on these cores alone. */
    public ExternalCommand pinning() {
        return ExternalCommand.of("taskset", "--cpu-list", toString());
    }

    /** Moves every thread of this JVM, and so every later child, to these cores. */
    public void pinThisProcess() {
        String self = Long.toString(ProcessHandle.current().pid());
        ExternalCommand pin = ExternalCommand.of("taskset", "--all-tasks", "--cpu-list", "--pid", toString(), self);
        // taskset gives up when a thread ends under it.
        for (int attempt = 1; attempt < PIN_ATTEMPTS; attempt++) {
            if (pin.succeeds()) {
                return;
            }
        }
        pin.run();
    }

    @Override
    public String toString() {
        return ids.stream().map(String::valueOf).collect(joining(","));
    }
}
