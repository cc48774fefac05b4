package dev.driftwood.store.read;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.copy.RemoteFiles;
import dev.driftwood.store.file.BlobStore;
import dev.driftwood.store.file.ChecksumVerifyingFile;
import dev.driftwood.store.file.LostFileListener;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.ChunkFetcher;
import dev.driftwood.store.peer.HolderDiskLoads;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.wire.Extent;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Version;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What all of a node's readers share.
 *
 * @param readHere counts the bytes read from this node's own files
 */
public record ReaderResources(
        ShardClient shards,
        VersionLookUp versions,
        BlobStore shelf,
        RemoteFiles remote,
        ChunkFetcher puller,
        HolderDiskLoads disks,
        LostFileListener losses,
        Counter readHere) {

    public ObjectReader of(ObjectName name, long version, LongSupplier since) {
        if (version <= 0) {
            throw new StoreException.VersionGone(name, version);
        }
        return new VersionReader(
                this, name.hash(), new OfVersion(versions, new VersionLookUp.Pin(name, version)), since);
    }

    /** Reads a file that has been uploaded, and that no version need name. */
    public ObjectReader ofUpload(StoredFile file) {
        return new VersionReader(
                this, new KeyHash(file.getTicket().getKeyHash()), new OfUpload(file), System::nanoTime);
    }

    private record OfVersion(VersionLookUp versions, VersionLookUp.Pin pin) implements VersionReader.Source {
        @Override
        public ExtentLayout layout(long offset, Deadline deadline) {
            return versions.layout(pin, offset, deadline);
        }

        @Override
        public ExtentLayout freshLayout(Deadline deadline) {
            return versions.freshLayout(pin, 0, deadline);
        }

        @Override
        public String toString() {
            return pin.name().toString();
        }
    }

    private record OfUpload(StoredFile file) implements VersionReader.Source {
        @Override
        public ExtentLayout layout(long offset, Deadline deadline) {
            return freshLayout(deadline);
        }

        @Override
        public ExtentLayout freshLayout(Deadline deadline) {
            return new ExtentLayout(Located.newBuilder()
                    .setVersion(Version.newBuilder().setSize(file.getSize()))
                    .addExtents(Extent.newBuilder().setFile(file))
                    .build());
        }

        @Override
        public String toString() {
            return "an uncommitted upload";
        }
    }

    public boolean hasHere(ObjectName name, long version, long offset) {
        return shards.isHere(name.hash())
                || versions.remembered(new VersionLookUp.Pin(name, version), offset)
                        .filter(layout -> offset >= layout.size() || isCached(layout, offset))
                        .isPresent();
    }

    public boolean isAtHand(ObjectName name, long version, long offset, int length) {
        return isAtHand(
                name,
                version,
                offset,
                length,
                (file, within) -> shards.isHere(name.hash())
                        ? shelf.open(file).isInMemory(within, length)
                        : remote.isInMemory(file, within, length));
    }

    /** Only the first file of the range is kept. */
    public void expectReader(ObjectName name, long version, long offset, long length) {
        var _ = shards.isHere(name.hash())
                && isAtHand(name, version, offset, 1, (file, within) -> {
                    shelf.open(file).expectReader(within, length);
                    return true;
                });
    }

    public boolean load(ObjectName name, long version, long offset, int length, long since, Deadline deadline) {
        KeyHash key = name.hash();
        Supplier<Deadline> patience =
                () -> deadline.atMost(isOutpacedHere(key) ? Duration.ZERO : VersionReader.LOOK_AT_THE_DISK);
        return shards.isHere(key)
                && !isOutpacedHere(key)
                && isAtHand(
                        name,
                        version,
                        offset,
                        length,
                        (file, within) -> shelf.open(file, () -> since).load(within, length, patience));
    }

    /** Whether this holder should leave its reads of the key to another. */
    boolean isOutpacedHere(KeyHash key) {
        return shelf.disks().hasAnyFallenBehind() && disks.isOutpacedHere(key);
    }

    private interface FileTest {
        boolean passes(StoredFile file, long offset) throws IOException;
    }

    private boolean isAtHand(ObjectName name, long version, long offset, int length, FileTest inMemory) {
        try {
            ExtentLayout layout = versions.layoutHere(new VersionLookUp.Pin(name, version), offset)
                    .orElse(null);
            if (layout == null || offset >= layout.size()) {
                return false;
            }
            Extent extent = layout.extentAt(offset);
            long within = offset - extent.getOffset();
            return length <= layout.remainingIn(extent, offset)
                    && (!extent.hasFile() || inMemory.passes(extent.getFile(), within));
        } catch (IOException | StoreException _) {
            // An ordinary read meets the same failure, and knows what to do about it.
            return false;
        }
    }

    public boolean prefetch(
            ObjectName name, long version, long offset, long length, long since, Optional<Duration> timeLeft) {
        KeyHash key = name.hash();
        if (!shards.isHere(key) || isOutpacedHere(key)) {
            return timeLeft.flatMap(left -> diskOfAPull(name, version).map(disk -> disk.admits(length, left)))
                    .orElse(true);
        }
        try {
            ExtentLayout layout = versions.layoutHere(new VersionLookUp.Pin(name, version), offset)
                    .orElse(null);
            return layout == null || prefetch(layout, offset, length, since, timeLeft);
        } catch (StoreException _) {
            // The read itself meets the same failure, and knows what to do about it.
            return true;
        }
    }

    /** Only the first file may be refused, since a refusal must leave nothing queued. */
    private boolean prefetch(ExtentLayout layout, long offset, long length, long since, Optional<Duration> timeLeft) {
        long end = Math.min(layout.size(), offset + Math.min(length, ChecksumVerifyingFile.MAX_BYTES_AHEAD));
        for (long at = offset; at < end && layout.explains(at); ) {
            Extent extent = layout.extentAt(at);
            if (extent.hasFile()
                    && !shelf.open(extent.getFile(), () -> since)
                            .prefetch(at - extent.getOffset(), end - at, at == offset ? timeLeft : Optional.empty())) {
                return false;
            }
            at += layout.remainingIn(extent, at);
        }
        return true;
    }

    /** Going by a disk that the pull then leaves idle would admit pulls without end. */
    private Optional<DiskLoad> diskOfAPull(ObjectName name, long version) {
        return remoteFilesOf(name, version).stream()
                .findFirst()
                .flatMap(extent -> puller.diskLoadFor(extent.getFile()))
                .or(() -> disks.quickestOther(name.hash()));
    }

    /** Does nothing for a version that this node has neither opened nor read lately: finding it could block. */
    public void readAhead(ObjectName name, long version, long offset, long length) {
        for (Extent extent : remoteFilesOf(name, version)) {
            long from = offset - extent.getOffset();
            remote.readAhead(extent.getFile(), Math.max(0, from), from + length);
        }
    }

    public void noteMissed(ObjectName name, long version, long offset, int length) {
        for (Extent extent : remoteFilesOf(name, version)) {
            long from = offset - extent.getOffset();
            if (from >= 0 && from < extent.getFile().getSize()) {
                remote.noteMissed(extent.getFile(), from, length);
            }
        }
    }

    public long bytesOnTheWay(ObjectName name, long version) {
        return remoteFilesOf(name, version).stream()
                .mapToLong(extent -> remote.bytesOnTheWay(extent.getFile()))
                .sum();
    }

    private List<Extent> remoteFilesOf(ObjectName name, long version) {
        return versions.remembered(new VersionLookUp.Pin(name, version))
                .filter(_ -> !shards.isHere(name.hash()))
                .map(layout -> layout.located().getExtentsList().stream()
                        .filter(Extent::hasFile)
                        .toList())
                .orElse(List.of());
    }

    /** Inline bytes do not count if the rest of the object takes further look-ups. */
    private boolean isCached(ExtentLayout layout, long offset) {
        Extent extent = layout.extentAt(offset);
        return extent.hasFile()
                ? remote.hasCopyAt(extent.getFile(), offset - extent.getOffset())
                : layout.explains(layout.size() - 1);
    }
}
