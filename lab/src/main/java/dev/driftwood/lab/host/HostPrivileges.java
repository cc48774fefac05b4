package dev.driftwood.lab.host;

import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;

/** What this process is allowed to do to the host. */
public final class HostPrivileges {
    private static final long CAP_NET_ADMIN = 1L << 12;
    private static final long CAP_SYS_ADMIN = 1L << 21;

    private HostPrivileges() {}

    /** Whether it may make namespaces, links and firewall rules. */
    public static boolean overNetwork() {
        long needed = CAP_NET_ADMIN | CAP_SYS_ADMIN;
        return (Long.parseUnsignedLong(status("CapEff"), 16) & needed) == needed;
    }

    public static void requireOverNetwork(String feature) {
        if (!overNetwork()) {
            throw new CommandException(feature + " needs the right to change the network (CAP_NET_ADMIN and"
                    + " CAP_SYS_ADMIN). Run it as root, or go without it.");
        }
    }

    static String status(String field) {
        return Folders.read(Path.of("/proc/self/status"))
                .lines()
                .filter(line -> line.startsWith(field + ":"))
                .map(line -> line.substring(field.length() + 1).strip())
                .findFirst()
                .orElseThrow(() -> new CommandException("/proc/self/status has no " + field));
    }
}
