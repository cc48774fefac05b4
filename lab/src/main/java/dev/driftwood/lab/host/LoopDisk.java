package dev.driftwood.lab.host;

import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/** An ext4 file system of one node's own, in a sparse file, so that it can fill up, stall and lose power. */
public final class LoopDisk implements AutoCloseable {
    private static final String SIZE = "16G";

    /** Runs when its input ends, which is when this is closed or this JVM dies. */
    private static final String UNMOUNT = "read -r _; fsfreeze --unfreeze \"$1\"; umount --lazy \"$1\" && rm \"$2\"";

    private final Path folder;
    private final String image;
    private final Process unmounter;

    public static boolean areAvailable() {
        return HostPrivileges.overNetwork()
                && ExternalCommand.of("losetup", "--find").succeeds();
    }

    public LoopDisk(Path folder) {
        this.folder = Folders.create(folder);
        this.image = folder.resolveSibling("disk.img").toString();
        ExternalCommand.of("mkfs.ext4", "-q", "-m0", "-Elazy_itable_init,lazy_journal_init", image, SIZE)
                .run();
        try {
            ExternalCommand shell = ExternalCommand.of("setsid", "sh", "-c", UNMOUNT, "sh", folder.toString(), image);
            this.unmounter = new ProcessBuilder(shell.command())
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.DISCARD)
                    .start();
        } catch (IOException e) {
            throw new CommandException("cannot start a shell: " + e.getMessage(), e);
        }
        mount();
    }

    /** The kernel stops the file system without flushing, so whatever was not synced is gone. */
    public void cutPower() {
        ExternalCommand.of("xfs_io", "-x", "-c", "shutdown", folder.toString()).run();
    }

    /** Keeps {@link #restorePower} waiting, which would fail while a file is open. */
    public synchronized <T> T whileMounted(Supplier<T> action) {
        return action.get();
    }

    /** Its node must be down. */
    public synchronized void restorePower() {
        ExternalCommand.of("umount", folder.toString()).run();
        mount();
    }

    /** Every write and sync hangs until {@link #thaw}. */
    public void freeze() {
        ExternalCommand.of("fsfreeze", "--freeze", folder.toString()).run();
    }

    public void thaw() {
        ExternalCommand.of("fsfreeze", "--unfreeze", folder.toString()).run();
    }

    public void fillUpTo(ByteSize free) {
        try {
            long bytes = Files.getFileStore(folder).getUsableSpace() - free.bytes();
            // It fails if the node takes some space meanwhile, but keeps what it got, which fills the disk as well.
            ExternalCommand.of("fallocate", "--length", Long.toString(bytes), filler().toString())
                    .succeeds();
        } catch (IOException e) {
            throw new CommandException("cannot measure " + folder + ": " + e, e);
        }
    }

    public void makeRoom() {
        Folders.delete(filler());
    }

    @Override
    public void close() {
        try {
            unmounter.getOutputStream().close();
            unmounter.waitFor();
        } catch (IOException e) {
            throw new CommandException("cannot unmount " + folder + ": " + e, e);
        } catch (InterruptedException e) {
            throw CommandException.interrupted(e);
        }
    }

    private void mount() {
        ExternalCommand.of("mount", "-o", "loop,noinit_itable", image, folder.toString())
                .run();
    }

    private Path filler() {
        return folder.resolve("lost+found/filler");
    }
}
