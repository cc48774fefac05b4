package dev.driftwood.replication.replica;

import dev.driftwood.base.FileTree;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.ratis.RevivalSteps;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.state.StateParity;
import dev.driftwood.replication.state.TableScrub;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.CopyEntry;
import dev.driftwood.replication.wire.EntryId;
import dev.driftwood.replication.wire.Family;
import dev.driftwood.replication.wire.NodeInventory;
import dev.driftwood.replication.wire.Restart;
import dev.driftwood.replication.witness.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every copy of a group on this disk: the replicas, the copies that were kept or discarded of earlier ones, and what this cluster's
 * retired members left. The caller holds the lock of the {@link LocalReplicas}.
 */
record ReplicaCopyInventory(ReplicaHost host, LocalReplicas replicas) {
    private static final Logger log = LoggerFactory.getLogger(ReplicaCopyInventory.class);

    NodeInventory.Builder list() throws IOException, NotApplied {
        replicas.checkIsOpen();
        NodeInventory.Builder inventory = NodeInventory.newBuilder();
        for (ReplicaFolder folder : ReplicaFolder.allIn(host.identity().stateDir())) {
            if (folder.past().isPresent()) {
                inventory.putFloors(
                        folder.group().value(), idOf(folder.predecessor().end()));
            } else if (replicas.damaged().contains(folder.group())) {
                // It may offer no copy, and must not pass for a founder that has yet to begin.
                inventory.putFloors(folder.group().value(), idOf(new LogPosition(0, 0)));
            }
            Optional<LocalReplica> replica = replicas.opened(folder.group());
            if (replica.isPresent()) {
                describe(replica.get()).ifPresent(inventory::addCopies);
                // It votes for nobody who lacks what its witnesses say it has held, even if its own log has lost that.
                LogPosition held = host.witnesses().mayHaveHeld(folder.group());
                if (replica.get().raft().end().isBefore(held)
                        && !held.isBefore(folder.predecessor().end())) {
                    inventory.putFloors(folder.group().value(), idOf(held));
                }
            }
        }
        for (ReplicaFolder folder : setAside()) {
            describe(folder).ifPresent(inventory::addCopies);
        }
        return inventory;
    }

    /** The files that hold a copy's rows. */
    List<Path> filesOf(CopyEntry copy) throws IOException, NotApplied {
        GroupId group = GroupId.of(copy.getGroup());
        if (copy.getIsCurrent()) {
            return TableScrub.filesOf(
                    replicas.opened(group).orElseThrow(() -> changed(copy)).state());
        }
        return copy.getApplied().getIndex() < 0
                ? List.of()
                : folderOf(copy).stateIn(host.memory()).filesOfRows();
    }

    private ReplicaFolder folderOf(CopyEntry setAside) throws IOException, NotApplied {
        return setAside().stream()
                .filter(each -> nameOf(each).equals(setAside.getFolder()))
                .findAny()
                .orElseThrow(() -> changed(setAside));
    }

    private static NotApplied changed(CopyEntry copy) {
        return new NotApplied(copy.getFolder() + " has changed meanwhile");
    }

    /** Makes the state with which the group begins its new epoch. The copy that it comes from is only read. */
    void makeFirstState(Restart order, Path into) throws IOException, NotApplied {
        if (order.hasSource()) {
            copy(order.getSource(), order.getFamily(), into);
        }
        try (var state = ReplicaDatabase.despiteDamage(GroupId.of(order.getGroup()), into, host.memory())) {
            state.restartWith(order.getFamily(), host.machines());
            RevivalSteps.appointSoleVoter(
                    state, host.self(), new RecoveryEpoch(order.getRevival().getEpoch()));
            state.flush();
        }
    }

    /** Gives the folder the copy's state, as far as parity can mend it. Returns the copy's log. */
    private RevivalSteps.Log linkState(CopyEntry source, Path into) throws IOException, NotApplied {
        GroupId from = GroupId.of(source.getGroup());
        RevivalSteps.Log entries;
        if (source.getIsCurrent()) {
            LocalReplica replica = replicas.opened(from).orElseThrow(() -> changed(source));
            replica.state().copyTo(into);
            entries = RevivalSteps.logOf(replica.raft());
        } else {
            ReplicaFolder folder = folderOf(source);
            FileTree.link(folder.state(), into);
            entries = folder.log()::readEntriesAfter;
        }
        new StateParity(into).mend();
        return entries;
    }

    /** Gives the folder the state that the copy's whole log leads to. */
    private void copy(CopyEntry source, Family family, Path into) throws IOException, NotApplied {
        GroupId from = GroupId.of(source.getGroup());
        RevivalSteps.Log entries = linkState(source, into);
        try (var state = ReplicaDatabase.despiteDamage(from, into, host.memory())) {
            var first = new KeyHash(new SplitState(family).range().first());
            RevivalSteps.applyLogTo(state, entries, first, host.machines());
            boolean hasAll = state.lineage().isFrozenFor(first)
                    || state.applied().getIndex() >= source.getEnd().getIndex();
            if (!hasAll || (family.hasRange() && !state.lineage().hasRowsOf(first))) {
                throw changed(source);
            }
            state.flush();
        } catch (DamagedReplicaException e) {
            throw new NotApplied(source.getFolder() + " is damaged. Move it away, and ask again: " + e.getMessage());
        }
    }

    private List<ReplicaFolder> setAside() throws IOException {
        var folders = new ArrayList<>(replicas.unreadableFolders());
        for (ReplicaFolder own : ReplicaFolder.allIn(host.identity().stateDir())) {
            if (replicas.opened(own.group())
                    .filter(LocalReplica::isHeldUpByDamage)
                    .isPresent()) {
                folders.add(own);
            }
            folders.addAll(own.earlierCopies());
        }
        ClusterMap map = host.maps().current();
        List<Path> leftByMembers = host.identity()
                .foldersLeftBy(map.members().stream().map(Member::id).toList());
        for (Path retired : host.identity().retiredFolders()) {
            if (leftByMembers.contains(retired) || DiscardedCopyCollector.belongedTo(map, retired)) {
                for (ReplicaFolder folder : ReplicaFolder.allIn(retired)) {
                    folder.settle();
                    folders.add(folder);
                    folders.addAll(folder.earlierCopies());
                }
            }
        }
        return folders;
    }

    private Optional<CopyEntry> describe(LocalReplica replica) throws IOException {
        if (replica.isDamaged()
                || replica.isHeldUpByDamage()
                || (replica.state().bearsDamage() && hasLostATable(replica.folder()))) {
            return Optional.empty();
        }
        CopyEntry.Builder copy = describe(replica.folder(), replica.applied(), RevivalSteps.logOf(replica.raft()))
                .setIsCurrent(true)
                .setEnd(idOf(replica.raft().end()));
        for (Set<NodeId> voters : replica.raft().electorates()) {
            copy.addElectoratesBuilder()
                    .addAllVoters(voters.stream().map(NodeId::toString).toList());
        }
        return unlessEmpty(copy);
    }

    /** A table may span nearly all keys, so a shard that was revived without it might never take a command. */
    private boolean hasLostATable(ReplicaFolder folder) throws IOException {
        try {
            var _ = folder.stateIn(host.memory()).applied();
            return false;
        } catch (DamagedReplicaException _) {
            return true;
        }
    }

    private Optional<CopyEntry> describe(ReplicaFolder folder) throws IOException {
        if (!folder.hasState()) {
            return Optional.empty();
        }
        try {
            return unlessEmpty(describe(folder, appliedIn(folder), folder.log()::readEntriesAfter));
        } catch (DamagedReplicaException e) {
            log.warn("{} is of no use for a revival: {}", folder.path(), e.getMessage());
            return Optional.empty();
        }
    }

    /** Nothing else mends a copy that was set aside. That changes no byte from what was written. */
    private Applied appliedIn(ReplicaFolder folder) throws IOException {
        try {
            return folder.stateIn(host.memory()).applied();
        } catch (DamagedReplicaException e) {
            if (folder.equals(replicas.folder(folder.group()))) {
                throw e;
            }
            new StateParity(folder.state()).mend();
            return folder.stateIn(host.memory()).applied();
        }
    }

    private CopyEntry.Builder describe(ReplicaFolder folder, Applied state, RevivalSteps.Log entries)
            throws IOException {
        CopyEntry.Builder copy = CopyEntry.newBuilder()
                .setGroup(folder.group().value())
                .setFolder(nameOf(folder))
                .setApplied(state.toBuilder().clearConfiguration())
                .setEnd(idOf(new LogPosition(state.getTerm(), state.getIndex())));
        entries.readAfter(state.getIndex(), entry -> {
            copy.setEnd(idOf(new LogPosition(entry.getTerm(), entry.getIndex())));
            RevivalSteps.commandsIn(entry)
                    .forEach(command -> SplitState.begunBy(command).ifPresent(copy::addSplitting));
        });
        return copy;
    }

    private String nameOf(ReplicaFolder folder) {
        return host.identity().dataDir().relativize(folder.path().normalize()).toString();
    }

    private static Optional<CopyEntry> unlessEmpty(CopyEntry.Builder copy) {
        return Optional.of(copy.build()).filter(entry -> entry.getEnd().getIndex() >= 0);
    }

    private static EntryId idOf(LogPosition position) {
        return EntryId.newBuilder()
                .setTerm(position.term())
                .setIndex(position.index())
                .build();
    }
}
