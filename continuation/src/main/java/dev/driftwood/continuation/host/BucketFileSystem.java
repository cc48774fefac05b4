package dev.driftwood.continuation.host;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.host.ObjectNameLookUps.FolderStatus;
import dev.driftwood.continuation.host.ObjectNameLookUps.ObjectStatus;
import dev.driftwood.continuation.wire.InodeState;
import dev.driftwood.continuation.wire.InodeState.Change;
import dev.driftwood.continuation.wire.WriteBehindState.OldName;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The store as a tree: the file {@code BUCKET/KEY} is that object, and a folder exists if some key begins with its name
 * and a slash. A file needs no folder to be made first.
 *
 * <p>Making a folder writes an empty object under its name and a slash, as S3's tools do, on the condition that there is
 * none. So it is exclusive across invocations, and programs such as SQLite can use it as a lock.
 *
 * <p>Only a listing can find out that a folder does not exist, and that needs every shard. So opening a name
 * as a file does not find out, and reports a folder that this run knows nothing of as missing.
 */
final class BucketFileSystem implements FileSystem {
    /** Far deeper than any tree that a program removes from the leaves up. */
    private static final int MAX_EMPTIED_FOLDERS = 64;

    private final HostState environment;

    /** Folders that this run has removed something from. They go on existing for it, even if no key is left in them. */
    private final SequencedSet<String> emptiedFolders;

    BucketFileSystem(HostState environment, List<String> emptiedFolders) {
        HostState.requireSound(emptiedFolders.size() <= MAX_EMPTIED_FOLDERS, "the number of emptied folders");
        this.environment = environment;
        this.emptiedFolders = new LinkedHashSet<>(emptiedFolders);
    }

    SequencedSet<String> emptiedFolders() {
        return emptiedFolders;
    }

    @Override
    public Optional<FileStatus> stat(String name) {
        Inode unsaved = environment.inodes.unsavedAt(name);
        if (unsaved != null) {
            return Optional.of(FileStatus.of(unsaved, environment));
        }
        if (!isKey(name)) {
            return asFolder(name);
        }
        ObjectStatus object = environment.lookUps.stat(name, null);
        if (object.ifPermitted() == null && isFolder(name)) {
            return asFolder(name);
        }
        return Optional.ofNullable(object.orFail())
                .map(found -> FileStatus.ofObject(name, found.size(), found.modifiedMillis()));
    }

    @Override
    public void requireFolder(String name) {
        if (!isFolder(name)) {
            throw new Errno.Raised(stat(name).isPresent() ? Errno.NOT_DIRECTORY : Errno.NO_ENTRY);
        }
    }

    @Override
    public Optional<Inode> open(String name, OpenMode mode) {
        if (!isKey(name)) {
            Errno.require(isFolder(name), Errno.NO_ENTRY);
            Errno.require(!mode.exclusive(), Errno.EXISTS);
            return Optional.empty();
        }
        Inode inode = environment.inodes.unsavedAt(name);
        if (inode != null) {
            Errno.require(!mode.exclusive(), Errno.EXISTS);
        } else if (mode.create() && !mode.exclusive() && (mode.truncate() || mode.onlyAppends())) {
            inode = openWithoutLooking(name);
        } else {
            inode = lookUpAndOpen(name, mode);
        }
        if (inode != null && mode.truncate()) {
            environment.writeBehind.beforeChanging(inode);
            inode.replace(environment);
        }
        return Optional.ofNullable(inode);
    }

    @Override
    public void unlink(String name) {
        if (!isKey(name)) {
            throw new Errno.Raised(isFolder(name) ? Errno.IS_DIRECTORY : Errno.NO_ENTRY);
        }
        Inode unsaved = environment.inodes.unsavedAt(name);

        ObjectStatus object = environment.lookUps.stat(name, unsaved);
        if (!object.isSurelyMissing()) {
            environment.effects.perform(environment.deletion(name, new Condition.Always()));
        } else if (unsaved == null) {
            // The C library's remove() goes on to rmdir only after this error, so it is worth a listing.
            throw new Errno.Raised(isFolder(name) ? Errno.IS_DIRECTORY : Errno.NO_ENTRY);
        } else {
            environment.writeBehind.deleteUnsaved(name);
        }
        unlinkFilesAt(name, object.ifPermitted());
        keepParentOf(name);
    }

    @Override
    public void makeFolder(String name) {
        if (!isKey(name)) {
            throw new Errno.Raised(isFolder(name) ? Errno.EXISTS : Errno.NO_ACCESS);
        }
        Errno.require(environment.inodes.unsavedAt(name) == null, Errno.EXISTS);
        // Some libraries make the deepest folder first, and go on to its parents only on this error.
        Errno.require(environment.lookUps.isBucket(name.substring(0, name.indexOf('/'))), Errno.NO_ENTRY);
        Errno.require(environment.lookUps.stat(name, null).ifPermitted() == null && !isFolder(name), Errno.EXISTS);
        createExclusively(name + "/");
    }

    @Override
    public void removeFolder(String name) {
        if (!isKey(name)) {
            throw new Errno.Raised(isFolder(name) ? Errno.BUSY : Errno.NO_ENTRY);
        }
        FolderStatus folder = environment.lookUps.folder(name);
        Errno.require(!folder.hasEntries() && localNamesIn(name).isEmpty(), Errno.NOT_EMPTY);
        if (folder.markerVersion() > 0) {
            var delete = environment.deletion(name + "/", new Condition.IfVersion(folder.markerVersion()));
            Errno.require(environment.effects.perform(delete) instanceof EffectAnswer.Written, Errno.NO_ENTRY);
        } else if (!emptiedFolders.contains(name)) {
            // One that exists with neither a marker nor entries is a grant of the function's.
            Errno.require(!folder.exists(), Errno.BUSY);
            throw new Errno.Raised(stat(name).isPresent() ? Errno.NOT_DIRECTORY : Errno.NO_ENTRY);
        }
        emptiedFolders.remove(name);
        keepParentOf(name);
    }

    /** A file that is in the store already is copied, and then deleted. Programs do that for a folder themselves. */
    @Override
    public void rename(String name, PathResolver.Location target) {
        Inode unsaved = environment.inodes.unsavedAt(name);
        for (Inode inode : environment.inodes.storedAt(name)) {
            if (inode.hasUnsavedChanges() && (inode.dependsOnStoredVersion() || !inode.equals(unsaved))) {
                // Only saving it under its old name joins its changes to the stored version, or finds a conflict.
                environment.writeBehind.saveNow(inode);
            }
        }
        environment.writeBehind.beforeEffect(unsaved);
        EffectAnswer.Found old = unsaved == null
                ? requireObject(name)
                : environment.lookUps.stat(name, unsaved).ifPermitted();
        Errno.require(target.fileSystem().equals(this), Errno.CROSS_DEVICE);
        Errno.require(!target.mustBeFolder(), Errno.NOT_DIRECTORY);
        Errno.require(isKey(target.name()), Errno.IS_DIRECTORY);
        if (!name.equals(target.name())) {
            Errno.require(!isMadeFolder(target.name(), unsaved), Errno.IS_DIRECTORY);
            move(name, unsaved, old, target.name());
        }
    }

    /** Moves a scratch file here. */
    void adopt(Inode scratchFile, String key) {
        Errno.require(isKey(key) && !isMadeFolder(key, null), Errno.IS_DIRECTORY);
        environment.writeBehind.beforeEffect(null);
        pinFilesAt(key);
        environment.inodes.requireRoomInStore(scratchFile.draftBytes());
        place(scratchFile, key, null, OldName.UNSAVED);
    }

    /** The names in a folder that the store may not know of. Those of folders end with a slash. */
    List<String> localNamesIn(String folder) {
        String prefix = folder + "/";
        var names = new LinkedHashSet<String>();
        environment.inodes.stored().stream()
                .filter(inode -> inode.hasUnsavedChanges() && inode.name.startsWith(prefix))
                .forEach(inode -> names.add(Directory.firstNameAfter(prefix, inode.name)));
        emptiedFolders.stream()
                .filter(emptied -> emptied.startsWith(prefix))
                .forEach(emptied -> names.add(Directory.firstNameAfter(prefix, emptied + "/")));
        return List.copyOf(names);
    }

    /** Before the key is deleted or replaced without a look-up. */
    void pinFilesAt(String key) {
        environment.inodes.storedAt(key).forEach(inode -> inode.keepCurrentVersion(environment));
    }

    /** The key has been deleted or replaced. Descriptors that are open on it keep what they had. */
    void unlinkFilesAt(String key, EffectAnswer.@Nullable Found last) {
        environment.inodes.storedAt(key).forEach(inode -> environment.inodes.unlink(inode, last));
    }

    private void move(String name, @Nullable Inode unsaved, EffectAnswer.@Nullable Found old, String newKey) {
        pinFilesAt(newKey);
        Inode moved = unsaved != null ? unsaved : load(name, Objects.requireNonNull(old));
        OldName ifUnsaved = old == null ? OldName.UNSAVED : OldName.REPLACING;
        place(moved, newKey, name, unsaved == null ? OldName.STORED : ifUnsaved);
        // They were opened on versions that others have replaced. What they write from now on must still be saved.
        environment.descriptors.files().stream()
                .filter(file ->
                        file.isWritable && environment.inodes.storedAt(name).contains(file.inode))
                .forEach(file -> file.moveTo(moved));
        unlinkFilesAt(name, old);
        keepParentOf(name);
    }

    private EffectAnswer.Found requireObject(String name) {
        ObjectStatus object = isKey(name) ? environment.lookUps.open(name, null) : null;
        Errno.require((object != null && object.ifPermitted() != null) || !isFolder(name), Errno.CROSS_DEVICE);
        return Optional.ofNullable(object)
                .map(ObjectStatus::orFail)
                .orElseThrow(() -> new Errno.Raised(Errno.NO_ENTRY));
    }

    private Inode load(String key, EffectAnswer.Found found) {
        environment.inodes.requireRoomInStore(found.size());
        EffectAnswer.Bytes contents = found.size() == 0
                ? new EffectAnswer.Bytes(MemorySegment.NULL)
                : environment.effects.read(new PinnedVersion(key, found.version(), found.size()).read(0, found.size()));
        Inode inode = openVersion(key, found);
        inode.load(contents);
        return inode;
    }

    private void place(Inode inode, String key, @Nullable String oldKey, OldName stoodFor) {
        unlinkFilesAt(key, null);
        environment.inodes.renameIntoStore(inode, key);
        environment.writeBehind.makeDueAfterRename(inode, oldKey, stoodFor);
    }

    /** Modes "w" and "a" do not depend on what is there, so opening in them is no effect. */
    private Inode openWithoutLooking(String key) {
        List<Inode> open = environment.inodes.storedAt(key);
        return open.isEmpty() ? create(key, Change.APPENDED) : open.getLast();
    }

    /** Null if it is a folder. */
    private @Nullable Inode lookUpAndOpen(String key, OpenMode mode) {
        if (mode.exclusive()) {
            Errno.require(environment.lookUps.stat(key, null).ifPermitted() == null, Errno.EXISTS);
            Errno.require(!isMadeFolder(key, null), Errno.EXISTS);
            createExclusively(key);
            return create(key, Change.REPLACED);
        }
        ObjectStatus object =
                mode.truncate() ? environment.lookUps.stat(key, null) : environment.lookUps.open(key, null);
        // A name outside the grants ends the invocation unless it is a folder that leads to one, so that is worth
        // asking.
        if (object.ifPermitted() == null
                && !mode.create()
                && (object.isHidden() ? isFolder(key) : isKnownFolder(key))) {
            return null;
        }
        EffectAnswer.Found found = object.orFail();
        Errno.require(found != null || mode.create(), Errno.NO_ENTRY);
        return found == null ? create(key, Change.CREATED) : openVersion(key, found);
    }

    private Inode openVersion(String key, EffectAnswer.Found found) {
        Inode inode = environment.inodes.storedAt(key).stream()
                .filter(open -> open.canStandFor(found.version()))
                .findFirst()
                .orElseGet(() -> environment.inodes.add(
                        InodeState.newBuilder().setName(key).build()));
        inode.pinTo(found);
        return inode;
    }

    private void createExclusively(String key) {
        var write = new Effect.Write(key, ByteString.EMPTY, new Condition.IfAbsent());
        Errno.require(environment.effects.perform(write) instanceof EffectAnswer.Written, Errno.EXISTS);
    }

    private Inode create(String key, Change change) {
        environment.writeBehind.requireMayWrite();

        var now = environment.entropy.stamp();
        return environment.inodes.add(InodeState.newBuilder()
                .setName(key)
                .setChange(change)
                .setPinned(change == Change.CREATED)
                .setModified(now)
                .setAccessed(now)
                .build());
    }

    private Optional<FileStatus> asFolder(String name) {
        return isFolder(name)
                ? Optional.of(FileStatus.withoutContents(name, FileStatus.TYPE_DIRECTORY))
                : Optional.empty();
    }

    private boolean isFolder(String name) {
        if (!isKey(name)) {
            return name.isEmpty() || environment.lookUps.isBucket(name);
        }
        return isKnownFolder(name) || environment.lookUps.isFolder(name);
    }

    /** Whether it is a folder, as far as that shows without a listing. An object of the same name hides it, as from {@link #stat}. */
    private boolean isMadeFolder(String name, @Nullable Inode concerned) {
        return (isKnownFolder(name) || isStored(name + "/", concerned)) && !isStored(name, concerned);
    }

    private boolean isStored(String key, @Nullable Inode concerned) {
        return environment.lookUps.stat(key, concerned).ifPermitted() != null;
    }

    /** Without asking the store. */
    private boolean isKnownFolder(String name) {
        return emptiedFolders.contains(name) || !localNamesIn(name).isEmpty();
    }

    private void keepParentOf(String name) {
        String parent = name.substring(0, name.lastIndexOf('/'));
        if (isKey(parent)) {
            emptiedFolders.addLast(parent);
        }
        if (emptiedFolders.size() > MAX_EMPTIED_FOLDERS) {
            emptiedFolders.removeFirst();
        }
    }

    /** The root and the buckets can only be folders. */
    private static boolean isKey(String name) {
        return name.contains("/");
    }
}
