package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.memory.MemoryReservation;
import dev.driftwood.continuation.wire.DirectoryState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * An open folder. Its listing begins with the names that only this run knows, and goes on with the store's, which are
 * fetched a page at a time as far as they are read.
 */
final class Directory implements Descriptor {
    private static final int MAX_LISTING_BYTES = 16 << 20;

    /** Of heap for a name in a listing, beside its characters. */
    private static final int OVERHEAD_BYTES = 48;

    /** Sorts after every key in the folder that it is appended to. */
    private static final String LAST_CHARACTER = Character.toString(Character.MAX_CODE_POINT);

    private static final List<String> SELF_AND_PARENT = List.of("./", "../");

    /** Keys may have these parts, but no path can name them. */
    private static final Set<String> UNREACHABLE = Set.of("", "/", ".", "./", "..", "../");

    /** As a location has it: without a slash at either end, and empty for the root. */
    String name;

    final boolean isPreopened;

    private final MemoryReservation reservation;

    /** Those of folders end with a slash. Empty until the listing begins. */
    private final List<String> names = new ArrayList<>();

    private int localNames;
    private long listingBytes;
    private String listedThrough;
    private boolean complete;
    private boolean wasRead;

    Directory(DirectoryState state, MemoryReservation reservation) {
        HostState.requireSound(
                state.getLocalNames() >= 0 && state.getLocalNames() <= state.getNamesCount(), "a folder's listing");
        this.name = state.getName();
        this.isPreopened = state.getPreopened();
        this.reservation = reservation;
        this.localNames = state.getLocalNames();
        this.listedThrough = state.getListedThrough();
        this.complete = state.getComplete();
        this.wasRead = state.getWasRead();
        state.getNamesList().forEach(this::remember);
    }

    /** The next part of the key, with its slash if more follows. */
    static String firstNameAfter(String prefix, String key) {
        int slash = key.indexOf('/', prefix.length());
        return key.substring(prefix.length(), slash < 0 ? key.length() : slash + 1);
    }

    DirectoryState toWire() {
        return DirectoryState.newBuilder()
                .setName(name)
                .setPreopened(isPreopened)
                .addAllNames(names)
                .setLocalNames(localNames)
                .setListedThrough(listedThrough)
                .setComplete(complete)
                .setWasRead(wasRead)
                .build();
    }

    /** Up to {@code count} names from this position on. Going back to the start shows the folder as it is now. */
    List<String> names(HostState environment, int from, int count) {
        boolean isStored = environment.namespace.fileSystemOf(name) instanceof BucketFileSystem;
        if (names.isEmpty() || (from == 0 && wasRead)) {
            if (isStored) {
                environment.writeBehind.beforeEffect(null);
            }
            begin(environment.namespace.localNamesIn(name), !isStored);
        }
        while (!complete && names.size() < (long) from + count) {
            fetchPage(environment);
        }
        wasRead = true;
        return names.subList(Math.min(from, names.size()), (int) Math.min((long) from + count, names.size()));
    }

    long bufferedBytes() {
        return listingBytes;
    }

    void free() {
        reservation.giveBackOnHeap(listingBytes);
        listingBytes = 0;
        names.clear();
    }

    private void begin(List<String> local, boolean isAll) {
        free();
        SELF_AND_PARENT.forEach(this::remember);
        local.forEach(this::remember);
        localNames = names.size();
        listedThrough = "";
        complete = isAll;
        wasRead = false;
    }

    private void fetchPage(HostState environment) {
        Errno.require(listingBytes < MAX_LISTING_BYTES, Errno.OVERFLOW);
        environment.writeBehind.beforeEffect(null);
        String prefix = name.isEmpty() ? "" : name + "/";
        var list = new Effect.List(prefix, listedThrough, SdkCalls.MAX_LIST, true);
        var listing = (EffectAnswer.Listing) environment.effects.perform(list);
        var local = new HashSet<>(names.subList(0, localNames));
        for (EffectAnswer.Listing.Entry entry : listing.entries()) {
            String next = firstNameAfter(prefix, entry.key());
            listedThrough = next.endsWith("/") ? prefix + next + LAST_CHARACTER : entry.key();
            if (!UNREACHABLE.contains(next)
                    && next.indexOf('\0') < 0
                    && !local.contains(next)
                    && !names.getLast().equals(next)) {
                remember(next);
            }
        }
        complete = listing.entries().size() < list.limit();
    }

    private void remember(String entry) {
        reservation.takeOnHeap(OVERHEAD_BYTES + (long) entry.length());
        listingBytes += OVERHEAD_BYTES + (long) entry.length();
        names.add(entry);
    }
}
