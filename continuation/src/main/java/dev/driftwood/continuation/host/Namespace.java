package dev.driftwood.continuation.host;

import dev.driftwood.continuation.wire.NamespaceState;
import java.util.ArrayList;
import java.util.List;

/**
 * Says where a path leads. The root holds the buckets that the function may see, and {@code tmp}.
 *
 * <p>{@code /tmp} is also the working directory, but WASI has no such thing. Most C libraries hand the host the same
 * string for {@code out.txt} as for {@code /out.txt}. So a name in the root that cannot be an object's is taken to mean
 * the scratch folder: any file, and any folder that is not a bucket.
 */
final class Namespace {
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

    private final Environment environment;

    /** Once the program has treated the root as its working directory, a listing of the root shows the scratch files. */
    private boolean worksInRoot;

    Namespace(Environment environment, NamespaceState state) {
        this.environment = environment;
        this.scratch = new ScratchFileSystem(environment);
        this.buckets = new BucketFileSystem(environment, state.getEmptiedFoldersList());
        this.worksInRoot = state.getWorksInRoot();
    }

    NamespaceState toWire() {
        return NamespaceState.newBuilder()
                .addAllEmptiedFolders(buckets.emptiedFolders())
                .setWorksInRoot(worksInRoot)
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
        if (!parts.isEmpty() && !parts.getFirst().equals(ScratchFileSystem.ROOT) && meansScratch(parts, creating)) {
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
            names.addAll(scratch.namesIn(ScratchFileSystem.ROOT));
        }
        return names;
    }

    /** A bucket is never hidden by a scratch folder of the same name, nor are its objects by a scratch file. */
    private boolean meansScratch(List<String> parts, Creating creating) {
        Inode entry = environment.inodes.inScratch(ScratchFileSystem.ROOT + "/" + parts.getFirst());
        boolean isInRoot = parts.size() == 1;
        if (entry != null && !entry.isFolder) {
            return isInRoot;
        }
        if (entry == null && isInRoot && creating == Creating.FILE) {
            return true;
        }
        boolean mayBeScratch = entry != null || (isInRoot && creating == Creating.FOLDER);
        return mayBeScratch && !environment.lookUps.isBucket(parts.getFirst());
    }
}
