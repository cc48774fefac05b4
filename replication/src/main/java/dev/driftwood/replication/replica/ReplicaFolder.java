package dev.driftwood.replication.replica;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.FileTree;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.ratis.LogSurvey;
import dev.driftwood.replication.ratis.PriorIncarnation;
import dev.driftwood.replication.ratis.RaftLogFolder;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.LostVoteException;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.RocksMemoryBudget;
import dev.driftwood.replication.state.StateFolder;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.witness.LogPosition;
import dev.driftwood.replication.witness.PromiseVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * All that this member keeps for one group. It outlives the replica, so a member that has been in a group never mistakes
 * itself for one that has promised nothing.
 *
 * <pre>
 * groups/7/UUID/...    the log, term and vote: see LogFolder
 * groups/7/state/      the database
 * groups/7/incoming/   a leader's state, or a splitting parent's, while it arrives
 * groups/7/received/   the files of a leader's state by their hashes, which outlast a restart: see ReceivedFiles
 * groups/7/outgoing/   checkpoints that are being sent
 * groups/7/arrived/    a leader's whole state, which is to replace the log and the database
 * groups/7/mended/     a whole state, which is to replace the database and leave the log
 * groups/7/removed     there is no replica: the log and the database are rubbish
 * groups/7/past        the Progress at which a replica was last removed or discarded: see Predecessor
 * groups/7/damaged/    a discarded replica's files, then damaged-2 and so on: see DiscardedCopyCollector
 * groups/7/kept/       a sound copy that a revival may need, then kept-2 and so on. It is made as keeping/
 * </pre>
 *
 * <p>Why this is safe: each change is decided by one atomic step, the appearance of {@code arrived}, {@code mended} or {@code removed}.
 * {@link #settle} does the rest, and starts again after a crash.
 */
record ReplicaFolder(GroupId group, Path path) {
    private static final int FORMAT = 1;
    private static final String DAMAGED = "damaged";
    private static final String KEPT = "kept";

    static ReplicaFolder in(Path stateDir, GroupId group) {
        return new ReplicaFolder(group, stateDir.resolve("groups").resolve(Integer.toString(group.value())));
    }

    /** The folders of every group that the member with this state folder has had a replica of. */
    static List<ReplicaFolder> allIn(Path stateDir) throws IOException {
        Path groups = stateDir.resolve("groups");
        if (!Files.exists(groups)) {
            return List.of();
        }
        try (var paths = Files.list(groups)) {
            return paths.filter(path -> path.getFileName().toString().matches("0|[1-9][0-9]{0,8}"))
                    .map(path -> new ReplicaFolder(
                            GroupId.of(Integer.parseInt(path.getFileName().toString())), path))
                    .toList();
        }
    }

    List<Path> damagedCopies() throws IOException {
        return copiesNamed(DAMAGED);
    }

    Path unusedNameForDamaged() {
        return FileTree.unusedName(path, DAMAGED);
    }

    List<ReplicaFolder> keptCopies() throws IOException {
        return copiesNamed(KEPT).stream()
                .map(kept -> new ReplicaFolder(group, kept))
                .toList();
    }

    /** Those that were kept, and those that were discarded, since an error may have passed or have been only in the log. */
    List<ReplicaFolder> earlierCopies() throws IOException {
        var copies = new ArrayList<>(keptCopies());
        for (Path damaged : damagedCopies()) {
            var copy = new ReplicaFolder(group, damaged);
            if (Files.isDirectory(damaged.resolve("log"))
                    && Files.notExists(copy.log().home())) {
                Files.createSymbolicLink(copy.log().home(), Path.of("log"));
            }
            copies.add(copy);
        }
        return copies;
    }

    private List<Path> copiesNamed(String name) throws IOException {
        try (var children = Files.list(path)) {
            return children.filter(child -> child.getFileName().toString().matches(name + "(-[0-9]+)?"))
                    .toList();
        }
    }

    RaftLogFolder log() {
        return new RaftLogFolder(group, path);
    }

    Path state() {
        return path.resolve("state");
    }

    StateFolder stateIn(RocksMemoryBudget memory) {
        return new StateFolder(group, state(), memory);
    }

    Path incoming() {
        return path.resolve("incoming");
    }

    Path received() {
        return path.resolve("received");
    }

    boolean hasState() {
        return !Files.notExists(state());
    }

    boolean isRemoved() {
        return Files.exists(removed());
    }

    Optional<Progress> past() throws IOException {
        Optional<byte[]> saved;
        try {
            saved = pastFile().read();
        } catch (IOException e) {
            throw DamagedReplicaException.ofFailedRead(pastFile().path(), e);
        }
        if (saved.isEmpty() && (isRemoved() || Files.exists(pastFile().path()))) {
            throw new LostVoteException(pastFile().path() + " is unreadable");
        }
        return saved.isPresent() ? Optional.of(Progress.parseFrom(saved.get())) : Optional.empty();
    }

    PriorIncarnation predecessor() throws IOException {
        return past().map(PriorIncarnation::of).orElse(PriorIncarnation.NONE);
    }

    /** Leaves a damaged replica, which must be closed, only its term, its vote and where its log ended. */
    void discard(LogPosition end) throws IOException {
        setAside();
        // After a crash, this says to empty it again.
        noteDiscardedUpTo(PriorIncarnation.UNKNOWN_END);
        empty();
        noteDiscardedUpTo(end);
    }

    /** The replica must be closed, and the state whole and synced. */
    void replaceState(Path sound) throws IOException {
        setAside();
        Files.move(sound, mended());
        ChecksummedFile.syncFolder(path);
        settle();
    }

    void setAside() throws IOException {
        Path kept = unusedNameForDamaged();
        FileTree.link(state(), kept.resolve("state"));
        FileTree.link(log().home(), kept.resolve("log"));
    }

    /** Sets aside whatever that takes from the log of a closed replica, unless a crash explains it. */
    void trimLog(LogSurvey survey) throws IOException {
        if (survey.hasMoreThanItCanUse()) {
            setLogAside();
        }
        survey.trim();
    }

    void setLogAside() throws IOException {
        FileTree.link(log().home(), unusedNameForDamaged().resolve("log"));
    }

    void noteDiscardedUpTo(LogPosition end) throws IOException {
        pastFile()
                .replace(PromiseVerifier.none(group.value()).toBuilder()
                        .setLastTerm(end.term())
                        .setLastIndex(end.index())
                        .build()
                        .toByteArray());
    }

    private void empty() throws IOException {
        FileTree.delete(incoming());
        Files.createDirectory(incoming());
        adoptIncoming();
    }

    /** The replica must be closed, and {@link #incoming} complete and synced. */
    void adoptIncoming() throws IOException {
        Files.move(incoming(), arrived());
        ChecksummedFile.syncFolder(path);
        settle();
    }

    /** Sets the files of a closed replica aside, where a revival finds them. */
    void keep() throws IOException {
        FileTree.delete(keeping());
        FileTree.link(state(), keeping().resolve("state"));
        FileTree.link(log().home(), keeping().resolve(log().home().getFileName()));
        finishKeeping();
    }

    /** The same for the state of one that is running. */
    void keep(ReplicaDatabase state) throws IOException, NotApplied {
        FileTree.delete(keeping());
        state.copyTo(Files.createDirectory(keeping()).resolve("state"));
        finishKeeping();
    }

    private void finishKeeping() throws IOException {
        try (var tree = Files.walk(keeping())) {
            for (Path folder : tree.filter(Files::isDirectory).toList()) {
                ChecksummedFile.syncFolder(folder);
            }
        }
        Files.move(keeping(), FileTree.unusedName(path, KEPT));
        ChecksummedFile.syncFolder(path);
    }

    private Path keeping() {
        return path.resolve("keeping");
    }

    /** The replica must be closed. */
    void remove(Progress past) throws IOException {
        pastFile().replace(past.toByteArray());
        Files.write(removed(), new byte[0]);
        ChecksummedFile.syncFolder(path);
        settle();
    }

    /** Makes way for a replica: the one that is here, or an empty one. */
    void prepare() throws IOException {
        Files.createDirectories(path);
        settle();
        if (!log().isFormatted()) {
            // The vote's file comes before all else, and is never deleted.
            if (hasState() || past().isPresent()) {
                throw new LostVoteException("the replica of " + group + " has lost its term and its vote");
            }
            log().format();
        }
        if (Files.deleteIfExists(removed())) {
            ChecksummedFile.syncFolder(path);
        }
        if (predecessor().endIsUnknown()) {
            empty();
        }
    }

    void settle() throws IOException {
        if (Files.exists(mended())) {
            FileTree.delete(state());
            Files.move(mended(), state());
            ChecksummedFile.syncFolder(path);
        }
        boolean replaced = Files.exists(arrived());
        if (replaced || isRemoved()) {
            log().discardEntries();
            FileTree.delete(state());
        }
        if (replaced) {
            Files.move(arrived(), state());
            ChecksummedFile.syncFolder(path);
        }
        FileTree.delete(incoming());
        if (isRemoved()) {
            FileTree.delete(received());
        }
        FileTree.delete(log().checkpoints());
        // Where RocksDB builds a checkpoint.
        FileTree.delete(path.resolve("incoming.tmp"));
        FileTree.delete(keeping());
    }

    private Path arrived() {
        return path.resolve("arrived");
    }

    private Path mended() {
        return path.resolve("mended");
    }

    private Path removed() {
        return path.resolve("removed");
    }

    private ChecksummedFile pastFile() {
        return new ChecksummedFile(path.resolve("past"), FORMAT);
    }
}
