package dev.driftwood.continuation.host;

import dev.driftwood.continuation.wire.NamespaceState;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Says where a path leads. The root holds the buckets that the function may see, and {@code tmp}.
 *
 * <p>{@code /tmp} is also the working directory, but WASI has no such thing. Most C libraries hand the host the same
 * string for {@code out.txt} as for {@code /out.txt}. So a file in the root, which cannot be an object, is taken to be
 * in the scratch folder. A new folder there is only if the caller says so: it may be a misspelt bucket, and what is
 * written to it would be lost.
 */
final class PathResolver {
    /** @param mustBeFolder whether the path ended with a slash */
    record Location(FileSystem fileSystem, String name, boolean mustBeFolder) {}

    /** What the call will make, if the path names nothing yet. */
    enum Creating {
        NOTHING,
        FILE,
        FOLDER
    }

    final ScratchFileSystem scratch;
    final BucketFileSystem buckets;

    private final HostState environment;

    /** Once the program has treated the root as its working directory, a listing of the root shows the scratch files. */
    private boolean worksInRoot;

    /** The folders of the scratch folder that were made as folders of the root. Some may have been removed since. */
    private final SortedSet<String> relativeFolders;

    PathResolver(HostState environment, NamespaceState state) {
        this.environment = environment;
        this.scratch = new ScratchFileSystem(environment);
        this.buckets = new BucketFileSystem(environment, state.getEmptiedFoldersList());
        this.worksInRoot = state.getWorksInRoot();
        this.relativeFolders = new TreeSet<>(state.getRelativeFoldersList());
    }

    NamespaceState toWire() {
        return NamespaceState.newBuilder()
                .addAllEmptiedFolders(buckets.emptiedFolders())
                .setWorksInRoot(worksInRoot)
                .addAllRelativeFolders(relativeFolders)
                .build();
    }

    /** The folder is a name such as a location has. There are no links, so {@code ..} just drops a part of the path. */
    Location resolve(String folder, String path, Creating creating) {
        Errno.require(!path.isEmpty(), Errno.NO_ENTRY);
        var parts = new ArrayList<String>();
        for (String part : (path.startsWith("/") ? path : folder + "/" + path).split("/", -1)) {
            if (part.equals("..") && !parts.isEmpty()) {
                parts.removeLast();
            } else if (!part.isEmpty() && !part.equals(".") && !part.equals("..")) {
                parts.add(part);
            }
        }
        String name = String.join("/", parts);
        Errno.require(name.length() < SdkCalls.MAX_KEY_BYTES, Errno.NAME_TOO_LONG);
        boolean mustBeFolder = path.endsWith("/") || path.endsWith("/.");
        if (creating == Creating.FOLDER && parts.size() == 1 && mayBecomeRelativeFolder(name)) {
            relativeFolders.removeIf(other -> scratchEntry(other) == null);
            relativeFolders.add(name);
            worksInRoot = true;
            name = ScratchFileSystem.ROOT + "/" + name;
        } else if (meansScratchFile(name, creating) || (!parts.isEmpty() && isRelativeFolder(parts.getFirst()))) {
            worksInRoot |= creating != Creating.NOTHING;
            name = ScratchFileSystem.ROOT + "/" + name;
        }
        return new Location(fileSystemOf(name), name, mustBeFolder);
    }

    FileSystem fileSystemOf(String name) {
        return (name + "/").startsWith(ScratchFileSystem.ROOT + "/") ? scratch : buckets;
    }

    /** The names in a folder that the store does not list. Those of folders end with a slash. */
    List<String> localNamesIn(String folder) {
        if (!folder.isEmpty()) {
            return fileSystemOf(folder).equals(scratch) ? scratch.namesIn(folder) : buckets.localNamesIn(folder);
        }
        var names = new ArrayList<>(List.of(ScratchFileSystem.ROOT + "/"));
        if (worksInRoot) {
            scratch.namesIn(ScratchFileSystem.ROOT).stream()
                    .filter(name -> !name.endsWith("/") || isRelativeFolder(name.substring(0, name.length() - 1)))
                    .forEach(names::add);
        }
        return names;
    }

    /** Only a name directly in the root, so a bucket's objects are never hidden by a scratch file. */
    private boolean meansScratchFile(String name, Creating creating) {
        if (name.isEmpty() || name.contains("/") || name.equals(ScratchFileSystem.ROOT)) {
            return false;
        }
        Inode entry = scratchEntry(name);
        return entry == null ? creating == Creating.FILE : !entry.isFolder;
    }

    private boolean mayBecomeRelativeFolder(String name) {
        return !name.equals(ScratchFileSystem.ROOT)
                && environment.process.allowsRelativeFolders()
                && !environment.lookUps.isBucket(name);
    }

    private boolean isRelativeFolder(String name) {
        return relativeFolders.contains(name) && scratchEntry(name) != null;
    }

    private @Nullable Inode scratchEntry(String name) {
        return environment.inodes.inScratch(ScratchFileSystem.ROOT + "/" + name);
    }
}
