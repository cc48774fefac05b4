package dev.driftwood.continuation.host;

import java.util.List;
import java.util.Optional;

/** {@code /tmp}: an ordinary tree of files that belongs to one run. It travels with the run, and is never stored. */
final class ScratchFileSystem implements FileSystem {
    static final String ROOT = "tmp";

    private final HostState environment;

    ScratchFileSystem(HostState environment) {
        this.environment = environment;
    }

    @Override
    public Optional<FileStatus> stat(String name) {
        return name.equals(ROOT)
                ? Optional.of(FileStatus.withoutContents(ROOT, FileStatus.TYPE_DIRECTORY))
                : find(name).map(inode -> FileStatus.of(inode, environment));
    }

    @Override
    public void requireFolder(String name) {
        Errno.require(name.equals(ROOT) || require(name).isFolder, Errno.NOT_DIRECTORY);
    }

    @Override
    public Optional<Inode> open(String name, OpenMode mode) {
        Optional<FileStatus> existing = stat(name);
        Errno.require(existing.isPresent() || mode.create(), Errno.NO_ENTRY);
        Errno.require(existing.isEmpty() || !mode.exclusive(), Errno.EXISTS);
        if (existing.isEmpty()) {
            return Optional.of(environment.inodes.addToScratch(name, false));
        }
        Optional<Inode> file = existing.get().isFolder() ? Optional.empty() : find(name);
        file.filter(_ -> mode.truncate()).ifPresent(inode -> inode.replace(environment));
        return file;
    }

    @Override
    public void unlink(String name) {
        Errno.require(!name.equals(ROOT), Errno.IS_DIRECTORY);
        Inode inode = require(name);
        Errno.require(!inode.isFolder, Errno.IS_DIRECTORY);
        environment.inodes.unlink(inode, null);
    }

    @Override
    public void makeFolder(String name) {
        Errno.require(stat(name).isEmpty(), Errno.EXISTS);
        environment.inodes.addToScratch(name, true);
    }

    @Override
    public void removeFolder(String name) {
        Inode inode = require(name);
        Errno.require(inode.isFolder, Errno.NOT_DIRECTORY);
        Errno.require(environment.inodes.inScratchBelow(name).isEmpty(), Errno.NOT_EMPTY);
        environment.inodes.unlink(inode, null);
    }

    @Override
    public void rename(String name, PathResolver.Location target) {
        // As on Linux, a missing folder on either path is reported before a missing file.
        find(name);
        if (target.fileSystem().equals(this)) {
            find(target.name());
        }
        Inode moved = require(name);
        Errno.require(moved.isFolder || !target.mustBeFolder(), Errno.NOT_DIRECTORY);
        if (target.fileSystem() instanceof BucketFileSystem buckets) {
            Errno.require(!moved.isFolder, Errno.CROSS_DEVICE);
            buckets.adopt(moved, target.name());
        } else if (!name.equals(target.name())) {
            renameWithin(moved, target.name());
        }
    }

    /** The root of the scratch folder has no inode, so it cannot be removed, renamed or given a time. */
    Inode require(String name) {
        Errno.require(!name.equals(ROOT), Errno.BUSY);
        return find(name).orElseThrow(() -> new Errno.Raised(Errno.NO_ENTRY));
    }

    /** Those of folders end with a slash. */
    List<String> namesIn(String folder) {
        return environment.inodes.inScratchBelow(folder).stream()
                .filter(inode -> inode.name.indexOf('/', folder.length() + 1) < 0)
                .map(inode -> inode.name.substring(folder.length() + 1) + (inode.isFolder ? "/" : ""))
                .toList();
    }

    private void renameWithin(Inode moved, String newName) {
        Errno.require(!newName.equals(ROOT), Errno.BUSY);
        Errno.require(!newName.startsWith(moved.name + "/"), Errno.INVALID);
        Errno.require(!moved.name.startsWith(newName + "/"), Errno.NOT_EMPTY);
        Optional<Inode> replaced = find(newName);
        List<Inode> contents = environment.inodes.inScratchBelow(moved.name);
        int oldLength = moved.name.length();
        Errno.require(
                contents.stream()
                        .allMatch(
                                inode -> newName.length() + inode.name.length() - oldLength <= SdkCalls.MAX_KEY_BYTES),
                Errno.NAME_TOO_LONG);
        if (replaced.isPresent()) {
            Errno.require(
                    moved.isFolder == replaced.get().isFolder,
                    moved.isFolder ? Errno.NOT_DIRECTORY : Errno.IS_DIRECTORY);
            Errno.require(environment.inodes.inScratchBelow(newName).isEmpty(), Errno.NOT_EMPTY);
            environment.inodes.unlink(replaced.get(), null);
        }
        environment.descriptors.followRename(moved.name, newName);
        environment.inodes.renameInScratch(moved, newName);
        contents.forEach(inode -> environment.inodes.renameInScratch(inode, newName + inode.name.substring(oldLength)));
    }

    /** Empty only if the folder that would hold it exists. */
    private Optional<Inode> find(String name) {
        Inode found = environment.inodes.inScratch(name);
        String parent = name.substring(0, Math.max(0, name.lastIndexOf('/')));
        if (found == null && parent.contains("/")) {
            Errno.require(require(parent).isFolder, Errno.NOT_DIRECTORY);
        }
        return Optional.ofNullable(found);
    }
}
