package dev.driftwood.continuation.host;

import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.wire.InodeState;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Every file that a run holds: the contents of its scratch folder, the files that it has open, and the one that waits to
 * be saved. It bounds what they hold, since that is on the node's heap.
 */
final class Inodes {
    private static final int MAX_SCRATCH_ENTRIES = 4096;

    /** Of heap for an inode, beside its name and its draft. */
    private static final int OVERHEAD_BYTES = 256;

    private final HostState environment;

    /** Oldest first. A continuation refers to them by their place here. */
    private final List<Inode> all = new ArrayList<>();

    private final NavigableMap<String, Inode> scratchByName = new TreeMap<>();

    Inodes(HostState environment, List<InodeState> states) {
        this.environment = environment;
        HostState.requireSound(states.size() <= MAX_SCRATCH_ENTRIES + Descriptors.MAX_OPEN + 1, "the number of files");
        states.forEach(this::add);
    }

    List<InodeState> toWire() {
        return all.stream().map(Inode::toWire).toList();
    }

    int indexOf(Inode inode) {
        return all.indexOf(inode);
    }

    Inode atIndex(int index) {
        HostState.requireSound(index >= 0 && index < all.size(), "a file's index");
        return all.get(index);
    }

    Inode add(InodeState state) {
        environment.reservation.takeOnHeap(heapBytesFor(state.getName()));
        var inode = new Inode(state, environment.reservation);
        all.add(inode);
        if (inode.isScratch() && inode.isLinked) {
            scratchByName.put(inode.name, inode);
        }
        return inode;
    }

    Inode addToScratch(String name, boolean isFolder) {
        Errno.require(scratchByName.size() < MAX_SCRATCH_ENTRIES, Errno.NO_SPACE);
        var now = environment.entropy.stamp();
        return add(InodeState.newBuilder()
                // The clock moves with every stamp, so no two files get the same number.
                .setScratchNumber(now.getNanos() + 1)
                .setName(name)
                .setFolder(isFolder)
                .setChange(InodeState.Change.REPLACED)
                .setModified(now)
                .setAccessed(now)
                .build());
    }

    @Nullable
    Inode inScratch(String name) {
        return scratchByName.get(name);
    }

    /** Everything below a scratch folder, at any depth, in order. */
    List<Inode> inScratchBelow(String folder) {
        // '0' is the character after the slash.
        return List.copyOf(scratchByName.subMap(folder + "/", folder + "0").values());
    }

    /** The linked files that stand for objects, oldest first. */
    List<Inode> stored() {
        return all.isEmpty()
                ? List.of()
                : all.stream()
                        .filter(inode -> inode.isLinked && !inode.isScratch())
                        .toList();
    }

    /** There are several if others replaced the object between two opens. */
    List<Inode> storedAt(String key) {
        return stored().stream().filter(inode -> inode.name.equals(key)).toList();
    }

    /** The file that the key stands for in this run, if that differs from what the store has. */
    @Nullable
    Inode unsavedAt(String key) {
        return storedAt(key).reversed().stream()
                .filter(Inode::hasUnsavedChanges)
                .findFirst()
                .orElse(null);
    }

    List<Inode> unlinked() {
        return all.stream().filter(inode -> !inode.isLinked).toList();
    }

    boolean hasUnlinkedAt(String key) {
        return all.stream().anyMatch(inode -> !inode.isLinked && inode.name.equals(key));
    }

    void renameInScratch(Inode inode, String name) {
        rename(inode, name);
        inode.name = name;
        scratchByName.put(name, inode);
    }

    void renameIntoStore(Inode inode, String key) {
        rename(inode, key);
        inode.moveToStore(key);
    }

    /** For a stored file, {@code last} is the version that its key had. */
    void unlink(Inode inode, EffectAnswer.@Nullable Found last) {
        scratchByName.remove(inode.name, inode);
        inode.unlink(last);
        environment.writeBehind.cancel(inode);
        dropIfUnused(inode);
    }

    void dropIfUnused(Inode inode) {
        boolean isUsed = (inode.isScratch() && inode.isLinked)
                || environment.writeBehind.isDue(inode)
                || environment.descriptors.hasOpen(inode);
        if (!isUsed && all.remove(inode)) {
            inode.forgetChanges();
            environment.reservation.giveBackOnHeap(heapBytesFor(inode.name));
        }
    }

    /** Scratch files count against the function's memory, and the drafts of stored ones against what it may write. */
    void requireRoom(Inode inode, long draftBytes) {
        if (draftBytes <= inode.draftBytes()) {
            return;
        }
        long growth = Math.min(draftBytes, Integer.MAX_VALUE) - inode.draftBytes();
        if (inode.isScratch()) {
            Errno.require(scratchBytes() + growth <= Limits.MAX_SCRATCH_BYTES, Errno.NO_SPACE);
            environment.requireMemoryFor(growth);
        } else {
            requireRoomInStore(growth);
        }
    }

    void requireRoomInStore(long moreBytes) {
        environment.effects.requireWritable(draftBytes() - scratchBytes() + moreBytes);
    }

    long scratchBytes() {
        long total = 0;
        for (Inode inode : all) {
            total += inode.isScratch() ? inode.draftBytes() : 0;
        }
        return total;
    }

    long draftBytes() {
        long total = 0;
        for (Inode inode : all) {
            total += inode.draftBytes();
        }
        return total;
    }

    private void rename(Inode inode, String name) {
        environment.reservation.takeOnHeap(heapBytesFor(name));
        environment.reservation.giveBackOnHeap(heapBytesFor(inode.name));
        scratchByName.remove(inode.name, inode);
    }

    private static long heapBytesFor(String name) {
        return OVERHEAD_BYTES + (long) name.length();
    }
}
