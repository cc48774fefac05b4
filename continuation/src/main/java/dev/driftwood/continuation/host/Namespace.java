package dev.driftwood.continuation.host;

import dev.driftwood.continuation.wire.NamespaceState;
import java.util.ArrayList;
import java.util.List;

/**
 * Says where a path leads. The root holds the buckets that the function may see, and {@code tmp}.
 *
 * <p>{@code /tmp} is also the working directory, but WASI has no such thing. Most C libraries hand the host the same
 * string for {@code out.txt} as for {@code /out.txt}. So a file in the root, which cannot be an object, is taken to be
 * in the scratch folder. A folder there never is: it may be a misspelt bucket, and what is written to it would be lost.
 */
final class Namespace {
    /** @param mustBeFolder whether the path ended with a slash */
    record Location(FileSystem fileSystem, String name, boolean mustBeFolder) {}

    /** Whether the call will make a file, if the path names nothing yet. */
    enum Creating {
        NOTHING,
        FILE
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
        if (meansScratch(name, creating)) {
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
                    .filter(name -> !name.endsWith("/"))
                    .forEach(names::add);
        }
        return names;
    }

    /** Only a name directly in the root, so a bucket's objects are never hidden by a scratch file. */
    private boolean meansScratch(String name, Creating creating) {
        if (name.isEmpty() || name.contains("/") || name.equals(ScratchFileSystem.ROOT)) {
            return false;
        }
        Inode entry = environment.inodes.inScratch(ScratchFileSystem.ROOT + "/" + name);
        return entry == null ? creating == Creating.FILE : !entry.isFolder;
    }
}
