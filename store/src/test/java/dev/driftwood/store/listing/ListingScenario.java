package dev.driftwood.store.listing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.store.ReplicatedStore;
import dev.driftwood.store.ScriptedHomes;
import dev.driftwood.store.ShardsInMemory;
import dev.driftwood.store.StoreSettings;
import dev.driftwood.store.file.DiskFolders;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.shard.RowDecoder;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.IndexMode;
import dev.driftwood.store.wire.IndexRecord;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A real store on 64 shards, whose background work runs only when the test says so. */
abstract class ListingScenario {
    static final String BUCKET = "box";
    static final int SHARDS = 64;

    private static final int MIB = 1 << 20;

    final ShardsInMemory shards = new ShardsInMemory(SHARDS, 2000);
    final ScriptedHomes homes = new ScriptedHomes();
    ReplicatedStore store;
    Listings listings;

    private Transport transport;
    private MapCache maps;

    @BeforeEach
    void startStore(@TempDir Path folder) throws IOException {
        var meters = new SimpleMeterRegistry();
        var anyPort = new Address("127.0.0.1", 0);
        var secret = new ClusterSecret("a secret that only this test knows");
        maps = new MapCache(folder);
        transport = new Transport(
                ShardsInMemory.HOLDER, new Transport.Settings(anyPort, anyPort, secret, 64 * MIB), maps, meters);
        tellTheMap();
        Duration hour = Duration.ofHours(1);
        var settings = new StoreSettings(
                new DiskFolders(folder.resolve("objects")),
                512 * MIB,
                16 * MIB,
                0,
                0,
                hour,
                hour,
                hour,
                0,
                MIB,
                Optional.of((long) MIB),
                hour);
        store = new ReplicatedStore(settings, transport, maps, new PeerSuspicion(transport, maps), shards, meters);
        store.resolveTransactionsAt(homes);
        listings = store.listings();
        store.createBucket(BUCKET, deadline());
    }

    @AfterEach
    void stopStore() {
        store.close();
        transport.close();
    }

    void tellTheMap() {
        maps.offer(shards.map(new Member(ShardsInMemory.HOLDER, Role.STORAGE, "r0", transport.address())));
    }

    void indexEverything() {
        listings.indexes().setMode(BUCKET, IndexMode.INDEX_MODE_FULL, deadline());
        build();
    }

    void build() {
        while (indexes().stream().anyMatch(index -> index.getState() == IndexRecord.State.BUILDING)) {
            listings.build();
        }
    }

    List<IndexRecord> indexes() {
        return listings.indexes().describe(BUCKET, deadline()).orElseThrow().getIndexesList();
    }

    void put(String key) {
        var put = new Mutation.Put(name(key), ByteString.EMPTY, Metadata.NONE, Condition.ALWAYS);
        assertThat(store.write(put, deadline())).isInstanceOf(WriteResult.Written.class);
    }

    void delete(String key) {
        assertThat(store.write(new Mutation.Delete(name(key), Condition.ALWAYS), deadline()))
                .isInstanceOf(WriteResult.Written.class);
    }

    /** Holds up the next command of that kind while the interlude runs. */
    void beforeNext(Command.KindCase kind, Runnable interlude) {
        shards.interceptor = (_, machine, command) -> {
            if (machine.equals(ObjectMachine.ID)
                    && RowDecoder.parse(command, Command.parser()).getKindCase() == kind) {
                shards.interceptor = (_, _, _) -> {};
                interlude.run();
            }
        };
    }

    /** The keys and common prefixes of all pages. */
    List<String> walk(String prefix, String delimiter, String start, int limit) {
        List<String> entries = new ArrayList<>();
        long walk = Listing.NO_WALK;
        for (Optional<String> after = Optional.of(start); after.isPresent(); ) {
            Listing page = store.list(
                    new Listing.Request(BUCKET, prefix, delimiter, after.get(), limit).inWalk(walk), deadline());
            assertThat(entriesOf(page)).hasSizeBetween(page.next().isPresent() ? limit : 0, limit);
            entries.addAll(entriesOf(page));
            after = page.next();
            walk = walk == Listing.NO_WALK ? Listing.newWalk() : walk;
        }
        return entries;
    }

    List<String> keys(String prefix) {
        return walk(prefix, "", "", 1000);
    }

    static List<String> entriesOf(Listing page) {
        return Stream.concat(page.objects().stream().map(object -> object.name().key()), page.commonPrefixes().stream())
                .sorted()
                .toList();
    }

    int callsFor(Runnable work) {
        int before = shards.calls.get();
        work.run();
        return shards.calls.get() - before;
    }

    static List<String> numbered(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> prefix + "%04d".formatted(i))
                .toList();
    }

    static ObjectName name(String key) {
        return ObjectName.of(BUCKET, key);
    }

    static Deadline deadline() {
        return Deadline.after(Duration.ofMinutes(1));
    }
}
