package dev.driftwood.continuation.host;

import dev.driftwood.continuation.host.Descriptor.OpenObject;
import dev.driftwood.continuation.host.Descriptor.Stream;
import dev.driftwood.continuation.wire.DirectoryState;
import dev.driftwood.continuation.wire.ObjectRange;
import dev.driftwood.continuation.wire.OpenDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A function's open descriptors, by number. */
final class Descriptors {
    /** The preopened folder {@code /}, under which the buckets and {@code tmp} lie. */
    static final int ROOT = 3;

    static final int MAX_OPEN = 256;

    private static final List<Stream> STREAMS = List.of(Stream.values());

    static final Map<Integer, OpenDescriptor> AT_START = Map.of(
            0,
            streamToWire(Stream.STDIN),
            1,
            streamToWire(Stream.STDOUT),
            2,
            streamToWire(Stream.STDERR),
            ROOT,
            OpenDescriptor.newBuilder()
                    .setDirectory(DirectoryState.newBuilder().setPreopened(true))
                    .build());

    record OpenVersion(PinnedVersion pin, Consumer<PinnedVersion> repin) {}

    private final Map<Integer, Descriptor> open = new TreeMap<>();

    private final HostState environment;

    Descriptors(HostState environment, Map<Integer, OpenDescriptor> wire) {
        this.environment = environment;
        wire.forEach((number, descriptor) -> {
            HostState.requireSound(number >= 0 && number < MAX_OPEN, "a descriptor's number");
            open.put(
                    number,
                    switch (descriptor.getKindCase()) {
                        case FILE ->
                            new OpenFile(
                                    environment.inodes.atIndex(
                                            descriptor.getFile().getInode()),
                                    descriptor.getFile());
                        case OBJECT -> object(descriptor.getObject());
                        case DIRECTORY -> new Directory(descriptor.getDirectory(), environment.reservation);
                        case STREAM, KIND_NOT_SET -> stream(descriptor.getStream());
                    });
        });
    }

    boolean isFull() {
        return open.size() == MAX_OPEN;
    }

    int add(Descriptor descriptor) {
        int number = 0;
        while (open.putIfAbsent(number, descriptor) != null) {
            number++;
        }
        return number;
    }

    Descriptor get(int number) {
        Descriptor descriptor = open.get(number);
        if (descriptor == null) {
            throw new Errno.Raised(Errno.BAD_DESCRIPTOR);
        }
        return descriptor;
    }

    /** Empty unless the SDK opened it. */
    Optional<OpenObject> objectAt(int number) {
        return open.get(number) instanceof OpenObject object ? Optional.of(object) : Optional.empty();
    }

    private List<OpenObject> objects() {
        return open.values().stream()
                .filter(OpenObject.class::isInstance)
                .map(OpenObject.class::cast)
                .toList();
    }

    boolean hasObjectOpen(String key) {
        return objects().stream().anyMatch(object -> object.pin().key().equals(key));
    }

    boolean hasOpen(Inode inode) {
        return files().stream().anyMatch(file -> file.inode.equals(inode));
    }

    void repinObjects(PinnedVersion written) {
        open.replaceAll((_, descriptor) ->
                descriptor instanceof OpenObject(var pin) && pin.key().equals(written.key())
                        ? new OpenObject(written)
                        : descriptor);
    }

    /** What is open on a version that may no longer be its key's. Every linked file follows the function's own writes. */
    List<OpenVersion> openVersions() {
        List<OpenVersion> versions = new ArrayList<>();
        open.forEach((number, descriptor) -> {
            if (descriptor instanceof OpenObject(var pin)) {
                versions.add(new OpenVersion(pin, other -> open.put(number, new OpenObject(other))));
            }
        });
        environment
                .inodes
                .unlinked()
                .forEach(inode -> inode.pinned().ifPresent(pin -> versions.add(new OpenVersion(pin, inode::setPin))));
        return versions;
    }

    long savedBytes() {
        return openVersions().stream()
                .mapToLong(version -> version.pin().savedBytes())
                .sum();
    }

    boolean mayWrite(Inode inode) {
        return files().stream().anyMatch(file -> file.isWritable && file.inode.equals(inode));
    }

    /**
     * A scratch folder is about to be renamed, and descriptors that are open on it or below it stay with it. That of a removed
     * folder does not, since nothing would bound the length of its name.
     */
    void followRename(String oldName, String newName) {
        for (Descriptor descriptor : open.values()) {
            if (descriptor instanceof Directory folder
                    && (folder.name + "/").startsWith(oldName + "/")
                    && environment.inodes.inScratch(folder.name) != null) {
                folder.name = newName + folder.name.substring(oldName.length());
            }
        }
    }

    OpenFile file(int number) {
        return switch (get(number)) {
            case OpenFile file -> file;
            case Directory _ -> throw new Errno.Raised(Errno.IS_DIRECTORY);
            case Stream _ -> throw new Errno.Raised(Errno.NOT_SEEKABLE);
            case OpenObject _ -> throw new Errno.Raised(Errno.BAD_DESCRIPTOR);
        };
    }

    Directory directory(int number) {
        if (get(number) instanceof Directory directory) {
            return directory;
        }
        throw new Errno.Raised(Errno.NOT_DIRECTORY);
    }

    List<OpenFile> files() {
        return open.values().stream()
                .filter(OpenFile.class::isInstance)
                .map(OpenFile.class::cast)
                .toList();
    }

    /** Drops it without writing anything. */
    void remove(int number) {
        Descriptor removed = get(number);
        open.remove(number);
        switch (removed) {
            case OpenFile file -> environment.inodes.dropIfUnused(file.inode);
            case Directory directory -> directory.free();
            case Stream _, OpenObject _ -> {}
        }
    }

    void move(int from, int toFreeNumber) {
        open.put(toFreeNumber, get(from));
        open.remove(from);
    }

    /** What the listings of folders hold outside the guest's memory. */
    long bufferedBytes() {
        long total = 0;
        for (Descriptor descriptor : open.values()) {
            total += descriptor instanceof Directory directory ? directory.bufferedBytes() : 0;
        }
        return total;
    }

    Map<Integer, OpenDescriptor> toWire() {
        var wire = new TreeMap<Integer, OpenDescriptor>();
        open.forEach((number, descriptor) -> wire.put(number, toWire(descriptor)));
        return wire;
    }

    private OpenDescriptor toWire(Descriptor descriptor) {
        var wire = OpenDescriptor.newBuilder();
        return switch (descriptor) {
            case OpenFile file ->
                wire.setFile(file.toWire().setInode(environment.inodes.indexOf(file.inode)))
                        .build();
            case OpenObject(var pin) -> wire.setObject(objectToWire(pin)).build();

            case Directory directory -> wire.setDirectory(directory.toWire()).build();
            case Stream stream -> streamToWire(stream);
        };
    }

    private static OpenDescriptor streamToWire(Stream stream) {
        return OpenDescriptor.newBuilder().setStream(STREAMS.indexOf(stream)).build();
    }

    private static ObjectRange.Builder objectToWire(PinnedVersion pin) {
        ObjectRange.Builder wire = PinnedVersion.toWire(pin.read(0, 0)).toBuilder();
        pin.uncommitted().ifPresent(wire::setUncommitted);
        return wire;
    }

    private static OpenObject object(ObjectRange wire) {
        HostState.requireSound(wire.getObjectBytes() >= 0, "an open object");
        return new OpenObject(new PinnedVersion(
                wire.getKey(),
                wire.getVersion(),
                wire.getObjectBytes(),
                Optional.of(wire.getUncommitted()).filter(_ -> wire.hasUncommitted())));
    }

    private static Stream stream(int number) {
        HostState.requireSound(number >= 0 && number < STREAMS.size(), "a stream");
        return STREAMS.get(number);
    }
}
