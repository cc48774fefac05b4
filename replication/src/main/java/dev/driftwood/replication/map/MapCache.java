package dev.driftwood.replication.map;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.wire.MapUpdate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * The newest map that this node has seen. It is kept on disk, so that the node starts and serves while the map's group
 * has no majority, and finds its cluster when its seeds are long gone. Thread-safe, and reading never blocks.
 */
public final class MapCache implements Transport.Directory {

    /** A peer that has one of the last few maps is sent only the difference. */
    private static final int REMEMBERED_MAPS = 8;

    private final ChecksummedFile file;
    private final MapSaver saver;
    private final Deque<ClusterMap> recent = new ArrayDeque<>();
    private final List<Consumer<ClusterMap>> changeListeners = new CopyOnWriteArrayList<>();
    private final List<Consumer<NodeId>> doubtListeners = new CopyOnWriteArrayList<>();
    private volatile ClusterMap current = ClusterMap.NONE;

    /** Kept ready, since at a founding every node asks a seed for it at once. */
    private MapUpdate whole = MapUpdates.whole(current);

    public MapCache(Path dataDir) throws IOException {
        this.file = FormatVersion.checksummedFile(dataDir.resolve("map"));
        this.saver = new MapSaver(file);
        Optional<byte[]> saved = readOrFallBack();
        file.mend();
        if (saved.isPresent()) {
            whole = MapUpdate.parseFrom(saved.get());
            current = MapUpdates.decode(whole);
        }
    }

    /** An older map costs only a redirect, but without any no node might find the cluster again. */
    private Optional<byte[]> readOrFallBack() throws IOException {
        try {
            Optional<byte[]> saved = file.read();
            return saved.isPresent() || Files.notExists(file.path())
                    ? saved
                    : file.spare().read();
        } catch (IOException e) {
            return Optional.of(file.spare().read().orElseThrow(() -> e));
        }
    }

    /** {@link ClusterMap#NONE} until this node has found its cluster. */
    public ClusterMap current() {
        return current;
    }

    /** Calls the listener after each change, in order. It must not block. Epochs may be skipped. */
    public void onChange(Consumer<ClusterMap> listener) {
        changeListeners.add(listener);
    }

    /** Says that the node seems to have another map than this one. They then compare, in the background. */
    public void refreshFrom(NodeId node) {
        doubtListeners.forEach(listener -> listener.accept(node));
    }

    /** Tells the listener of each {@link #refreshFrom}. */
    public void onDoubt(Consumer<NodeId> listener) {
        doubtListeners.add(listener);
    }

    /** Adopts a new cluster's first map, unless this node has a map. No other node can see it before it is on the disk. */
    public synchronized boolean beginWith(ClusterMap first) throws IOException {
        if (current.isFounded()) {
            return false;
        }
        file.replace(MapUpdates.whole(first).toByteArray());
        offer(first);
        return true;
    }

    /** Adopts the map if it is a newer one of the same cluster. */
    public synchronized void offer(ClusterMap map) {
        if (map.epoch() <= current.epoch() || (current.isFounded() && map.cluster() != current.cluster())) {
            return;
        }
        whole = MapUpdates.whole(map);
        saver.save(whole.toByteArray());
        recent.addFirst(current);
        if (recent.size() > REMEMBERED_MAPS) {
            recent.removeLast();
        }
        current = map;
        changeListeners.forEach(listener -> listener.accept(map));
    }

    /** Adopts a peer's update, unless it builds on a map that is no longer remembered. */
    public synchronized void offer(MapUpdate update) {
        if (update.getEpoch() > current.epoch()) {
            ClusterMap base = remembered(update.getBaseEpoch());
            if (base.epoch() == update.getBaseEpoch()) {
                offer(MapUpdates.apply(base, update));
            }
        }
    }

    /** What brings a peer that has the given epoch up to this node's. */
    public synchronized MapUpdate updateSince(long epoch) {
        ClusterMap base = remembered(epoch);
        return base.isFounded() ? MapUpdates.between(base, current) : whole;
    }

    @Override
    public Optional<Address> addressOf(NodeId node) {
        return current.member(node).map(Member::address);
    }

    private ClusterMap remembered(long epoch) {
        return epoch == current.epoch()
                ? current
                : recent.stream()
                        .filter(map -> map.epoch() == epoch)
                        .findFirst()
                        .orElse(ClusterMap.NONE);
    }
}
