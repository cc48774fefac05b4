package dev.driftwood.invocation.function;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.wire.StoredCode;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.wasm.engine.StalledDiskException;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps code in the store, as the system objects {@code code/MODULE-ID/RANDOM}. Each piece of code is saved twice, on
 * shards that have different holders, and can be read while any one holder of either shard is running.
 */
final class CodeStore implements CodeCollector.CodeObjects, ModuleRegistry.Storage {
    private static final String PREFIX = "code/";
    private static final int COPIES = 2;
    /** How many random names are compared to find shards that are healthy and far apart. */
    private static final int CANDIDATE_NAMES = 16;

    private static final int MAX_FAILED_WRITES = 2;
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    private final CodeDownloads downloads;
    private final ObjectStore store;
    private final MapCache maps;
    private final PeerSuspicion liveness;

    /** An object that holds code for the module with this id. */
    record StoredObject(ObjectName name, long moduleId) {}

    CodeStore(ObjectStore store, MapCache maps, PeerSuspicion liveness) {
        this.store = store;
        this.maps = maps;
        this.liveness = liveness;
        this.downloads = new CodeDownloads(PATIENCE, MappedBytes::writtenBy, liveness::noteOwnDiskStalled);
    }

    /** In a cluster whose shards all have the same holders, a second copy would add nothing, and is not made. */
    @Override
    public StoredCode save(long moduleId, MappedBytes code) {
        List<ObjectName> candidates = Stream.generate(
                        () -> ObjectName.system(PREFIX + moduleId + "/" + UUID.randomUUID()))
                .limit(CANDIDATE_NAMES)
                .collect(Collectors.toCollection(ArrayList::new));
        StoredCode.Builder stored = StoredCode.newBuilder().setSize(code.size());
        Set<NodeId> holding = new HashSet<>();
        for (int failures = 0; stored.getCopiesCount() < COPIES && !candidates.isEmpty(); ) {
            ObjectName name = Collections.min(candidates, preferring(holding));
            candidates.remove(name);
            try {
                stored.addCopies(StoredCode.Copy.newBuilder().setKey(name.key()).setVersion(write(name, code)));
                holding.addAll(holdersOf(name));
                candidates.removeIf(other -> holding.containsAll(holdersOf(other)));
            } catch (StoreException.Unavailable | StoreException.OutcomeUnknown e) {
                if (++failures > MAX_FAILED_WRITES || candidates.isEmpty()) {
                    throw new StoreException.Unavailable("the code cannot be saved: " + e.getMessage(), e);
                }
            }
        }
        return stored.build();
    }

    /** Long code is not read into the heap. */
    @Override
    public MappedBytes read(StoredCode stored) {
        var copies = new ArrayList<>(stored.getCopiesList());
        Collections.shuffle(copies);
        copies.sort(Comparator.comparingLong(copy -> suspectsAmong(ObjectName.system(copy.getKey()))));
        while (true) {
            try {
                return read(copies.removeFirst(), Math.toIntExact(stored.getSize()));
            } catch (StoreException e) {
                if (copies.isEmpty()) {
                    throw e;
                }
            }
        }
    }

    /** Whether every copy can be read. */
    @Override
    public boolean isIntact(StoredCode stored) {
        try {
            for (StoredCode.Copy copy : stored.getCopiesList()) {
                var _ = read(copy, Math.toIntExact(stored.getSize()));
            }
            return true;
        } catch (StoreException _) {
            return false;
        }
    }

    /** Moves this node's homes elsewhere, since a home's leader runs its retries itself. Returns the failure to throw. */
    StoreException stalled(StalledDiskException cause) {
        liveness.noteOwnDiskStalled();
        return new StoreException.Unavailable("this node's disk does not take the code", cause);
    }

    /** It needs every shard. */
    @Override
    public List<StoredObject> list() {
        return store.listAll(ObjectName.SYSTEM_BUCKET, PREFIX, "", "", GroupCalls.TIME_TO_OUTLAST_A_RESTART)
                .map(ObjectVersion::name)
                .map(name -> new StoredObject(name, Long.parseLong(name.key().split("/", 3)[1])))
                .toList();
    }

    @Override
    public void delete(StoredObject object) {
        store.write(new Mutation.Delete(object.name(), Condition.PRESENT), Deadline.after(PATIENCE));
    }

    private long write(ObjectName name, MappedBytes code) {
        try {
            var request = new PutRequest(name, Metadata.NONE, Condition.ALWAYS);
            WriteResult result = store.put(request, Channels.newChannel(code.newInput()), PATIENCE);
            return ((WriteResult.Written) result).version();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private MappedBytes read(StoredCode.Copy copy, int size) {
        try (var reader = store.reader(ObjectName.system(copy.getKey()), copy.getVersion())) {
            return downloads.read(reader, size);
        }
    }

    /** First the shards that seem to have a majority, then those far from the other copy, then the healthiest. */
    private Comparator<ObjectName> preferring(Set<NodeId> holding) {
        return Comparator.<ObjectName, Boolean>comparing(
                        name -> 2 * suspectsAmong(name) >= holdersOf(name).size())
                .thenComparingLong(name ->
                        holdersOf(name).stream().filter(holding::contains).count())
                .thenComparingLong(this::suspectsAmong);
    }

    private long suspectsAmong(ObjectName name) {
        return holdersOf(name).stream().filter(liveness::isSuspect).count();
    }

    private List<NodeId> holdersOf(ObjectName name) {
        ClusterMap map = maps.current();
        return map.holders(map.shardFor(name.hash()));
    }
}
