package dev.driftwood.lab.cluster;

import dev.driftwood.lab.ChildJvm;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.CommandException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;

/**
 * Takes a lab down when the JVM that owns it dies, however it dies. A shell in a session of its own waits on a pipe
 * that only the owner holds. When the kernel closes that pipe, the shell becomes a JVM that runs {@link #main}.
 */
public final class OrphanedLabReaper {
    private static final String WAIT_FOR_OWNER = "read -r _; exec \"$@\"";

    private final Process shell;

    private OrphanedLabReaper(Process shell) {
        this.shell = shell;
    }

    public static OrphanedLabReaper watch(Path dir) {
        ExternalCommand command = ChildJvm.command(List.of(), OrphanedLabReaper.class.getName(), dir.toString())
                .inside(ExternalCommand.of("sh", "-c", WAIT_FOR_OWNER, "sh"))
                .inside(ExternalCommand.of("setsid"));
        try {
            return new OrphanedLabReaper(new ProcessBuilder(command.command())
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.DISCARD)
                    .start());
        } catch (IOException e) {
            throw new CommandException("cannot start the lab's janitor: " + e.getMessage(), e);
        }
    }

    /** For an owner that has cleaned up by itself. */
    public void dismiss() {
        shell.toHandle().destroyForcibly();
    }

    public static void main(String[] args) {
        Path dir = Path.of(args[0]);
        if (LocalCluster.existsIn(dir)) {
            LocalCluster.open(dir).close();
        }
    }
}
