package dev.driftwood.net.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.FatalError;
import dev.driftwood.base.FileTree;
import dev.driftwood.base.FormatVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The identity that a data folder holds, and the state that must live and die with it.
 *
 * <pre>
 * DATA/members/s3-00c0ffee12345678/identity   the id again, sealed. Without it the folder is rubbish
 * DATA/members/s3-00c0ffee12345678/...        votes, logs and tables: all that this member ever promised
 * DATA/members/ANYTHING-ELSE                  not ours, and left alone
 * DATA/retired/, DATA/retired-2/              earlier members' folders, kept until their groups are whole again
 * DATA/...                                    what any member may reuse, such as checksummed object files
 * </pre>
 *
 * <p>Why this is safe: a member's promises are in the folder that bears its id, so nobody can have the id without them
 * or them without the id. Retiring removes the seal before anything else. A rolled-back disk cannot be told from inside;
 * its witnesses say so, and it then retires.
 */
public final class Identity {
    private static final Logger log = LoggerFactory.getLogger(Identity.class);
    private static final String RETIRED = "retired";
    private static final String RETIRED_SEAL = "identity.retired";

    private final NodeId id;
    private final Path stateDir;
    private final boolean isNew;
    private final CompletableFuture<Void> retired = new CompletableFuture<>();
    private int raisedTo;

    private Identity(NodeId id, Path stateDir, boolean isNew) {
        this.id = id;
        this.stateDir = stateDir;
        this.isNew = isNew;
    }

    /**
     * Takes up the folder's identity, or makes one. Sets aside what an earlier member left. The identity is sealed with
     * the {@link FormatVersion}, so a folder that this release cannot read is refused here, before anything in it is changed.
     */
    public static Identity open(Path dataDir, String name) throws IOException {
        Path members = Files.createDirectories(dataDir.resolve("members"));
        var sealed = new ArrayList<Identity>();
        var unsealed = new ArrayList<Path>();
        var copies = new ArrayList<Path>();
        try (var listing = Files.list(members)) {
            for (Path entry : listing.sorted().toList()) {
                String label = entry.getFileName().toString();
                Optional<NodeId> found = NodeId.isId(label) ? idIn(sealIn(entry)) : Optional.empty();
                if (found.isPresent() && label.equals(found.get().toString())) {
                    sealed.add(new Identity(found.get(), entry, false));
                } else if (found.isEmpty() && NodeId.isId(label)) {
                    unsealed.add(entry);
                } else if (Files.exists(sealIn(entry).path())) {
                    copies.add(entry);
                }
            }
        }
        if (sealed.size() == 1) {
            return sealed.getFirst().checkNamed(name, dataDir).upgrade();
        }
        if (!sealed.isEmpty() || !copies.isEmpty()) {
            sealed.forEach(identity -> copies.add(identity.stateDir));
            throw new IOException(
                    ("It is not clear which of %s is this node's. Nothing was changed. Leave only that one in"
                                    + " %s, under the name that the node gave it")
                            .formatted(copies, members));
        }
        for (Path folder : unsealed) {
            Path aside = FileTree.unusedName(dataDir, RETIRED);
            log.warn("Moving {}, which has no identity any more, to {}", folder, aside);
            Files.move(folder, aside);
        }
        var id = new NodeId(name, new SecureRandom().nextLong());
        Path stateDir = Files.createDirectory(members.resolve(id.toString()));
        sealIn(stateDir).replace(id.toString().getBytes(UTF_8));
        ChecksummedFile.syncFolder(members);
        ChecksummedFile.syncFolder(dataDir);
        return new Identity(id, stateDir, true);
    }

    /**
     * This is the first change to an earlier release's folder, and from then on that release refuses it. So it never meets
     * a migration that is half done. Each part migrates its own files later, and knows from them whether that is due.
     */
    private Identity upgrade() throws IOException {
        int sealed = sealIn(stateDir).formatOnDisk().orElseThrow();
        raiseFormat(FormatVersion.spokenAt(sealed).orElseThrow());
        sealIn(stateDir).mend();
        return this;
    }

    /** Makes this the active format, unless a later one is. No release that lacks it opens the folder again. */
    public synchronized void raiseFormat(FormatVersion format) throws IOException {
        if (format.number() <= raisedTo || retired.isDone()) {
            return;
        }
        int sealed = sealIn(stateDir).formatOnDisk().orElseThrow(() -> new IOException(id + " has retired"));
        if (sealed < format.number()) {
            format.seal(sealIn(stateDir).path()).replace(id.toString().getBytes(UTF_8));
            log.warn(
                    "Upgrading {} from format V{} to {}. The release that wrote it cannot open it any more",
                    stateDir,
                    sealed,
                    format);
        }
        raisedTo = format.number();
        FormatVersion.activate(format);
    }

    private Identity checkNamed(String name, Path dataDir) throws IOException {
        if (!id.name().equals(name)) {
            throw new IOException("%s belongs to the node %s, not to %s. Correct the name, or empty the folder"
                    .formatted(dataDir, id.name(), name));
        }
        return this;
    }

    public NodeId id() {
        return id;
    }

    /** Whether this process made the identity. If so it cannot be an old copy, and has promised nothing before. */
    public boolean isNew() {
        return isNew;
    }

    /** The folder for state that is void once this identity is. */
    public Path stateDir() {
        return stateDir;
    }

    public Path dataDir() {
        return stateDir.resolve("../..").normalize();
    }

    /** The folders that earlier members left on this disk. */
    public List<Path> retiredFolders() throws IOException {
        try (var siblings = Files.list(dataDir())) {
            return siblings.filter(path -> path.getFileName().toString().matches(RETIRED + "(-[0-9]+)?"))
                    .toList();
        }
    }

    /** Those of them that these members left. */
    public List<Path> foldersLeftBy(Collection<NodeId> members) throws IOException {
        var found = new ArrayList<Path>();
        for (Path folder : retiredFolders()) {
            try {
                if (idIn(FormatVersion.checksummedFile(folder.resolve(RETIRED_SEAL)))
                        .filter(members::contains)
                        .isPresent()) {
                    found.add(folder);
                }
            } catch (IOException e) {
                log.warn("It is not known who left {}: {}", folder, e.getMessage());
            }
        }
        return found;
    }

    /**
     * Gives this identity up for good. The node then closes everything and joins again as a new member with the same
     * name. Any thread may call this, more than once, and it does not wait for the closing.
     */
    public synchronized void retire(String reason) {
        if (retired.isDone()) {
            return;
        }
        log.warn("{} retires, and will join again as a new member: {}", id, reason);
        try {
            Files.move(sealIn(stateDir).path(), stateDir.resolve(RETIRED_SEAL));
            ChecksummedFile.syncFolder(stateDir);
        } catch (IOException e) {
            throw FatalError.stop("cannot retire " + id, e);
        }
        retired.complete(null);
    }

    /** Runs the action, which must not block, once this identity has retired. */
    public void onRetirement(Runnable action) {
        var _ = retired.thenRun(action);
    }

    private static Optional<NodeId> idIn(ChecksummedFile seal) throws IOException {
        return seal.read().map(bytes -> NodeId.parse(new String(bytes, UTF_8)));
    }

    private static ChecksummedFile sealIn(Path stateDir) {
        return FormatVersion.checksummedFile(stateDir.resolve("identity"));
    }
}
