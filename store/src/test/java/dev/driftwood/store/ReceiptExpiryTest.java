package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.MIB;
import static dev.driftwood.store.StoreScenario.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.store.file.DiskFolders;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.shard.RowDecoder;
import dev.driftwood.store.shard.VersionAges;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.FormerRounds;
import dev.driftwood.store.wire.ListReceipts;
import dev.driftwood.store.wire.Numbered;
import dev.driftwood.store.wire.Query;
import dev.driftwood.store.wire.Receipt;
import dev.driftwood.store.wire.ReceiptPage;
import dev.driftwood.store.wire.Tick;
import dev.driftwood.store.wire.Write;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real store, with its upkeep, on four shards. Their only holder runs throughout. */
class ReceiptExpiryTest {
    private static final ObjectName NAME = ObjectName.system("object");

    private final ShardsInMemory shards = new ShardsInMemory(4, MIB);

    /** One in each shard but that of the object, from the least hash to the greatest. */
    private final List<KeyHash> homes = LongStream.of(Long.MIN_VALUE, -1, 0, Long.MAX_VALUE)
            .mapToObj(KeyHash::new)
            .filter(home -> !shards.shardOf(home).equals(shards.shardOf(NAME.hash())))
            .toList();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void onlyTheReceiptsOfAHomeThatDoesNotAnswerOutliveTheirTime(int stopped, @TempDir Path folder) throws Exception {
        shards.register(new ObjectMachine(new ObjectHeat(() -> 0)));
        for (int number = 0; number < homes.size(); number++) {
            writeWithAReceipt(number);
        }
        // Their last millisecond is left to the store's own clock.
        apply(Command.newBuilder().setTick(Tick.newBuilder().setElapsedMillis(VersionAges.LONGEST_TICK.toMillis())));
        assertThat(labelsOfReceipts()).hasSameSizeAs(homes);
        shards.down.add(shards.shardOf(homes.get(stopped)));

        var meters = new SimpleMeterRegistry();
        var maps = new MapCache(folder);
        var anyPort = new Address("127.0.0.1", 0);
        var secret = new ClusterSecret("a secret that only this test knows");
        Duration life = Duration.ofSeconds(1);
        var settings = new StoreSettings(
                new DiskFolders(folder.resolve("objects")),
                128 * MIB,
                16 * MIB,
                0,
                0,
                life,
                life,
                life,
                0,
                MIB,
                Optional.of((long) MIB),
                life);
        try (var transport = new Transport(
                        ShardsInMemory.HOLDER,
                        new Transport.Settings(anyPort, anyPort, secret, 64 * MIB),
                        maps,
                        meters);
                var store = new ReplicatedStore(
                        settings, transport, maps, new PeerSuspicion(transport, maps), shards, meters)) {
            maps.offer(shards.map(new Member(ShardsInMemory.HOLDER, Role.STORAGE, "r0", transport.address())));
            store.resolveTransactionsAt(new ScriptedHomes());
            store.start();

            assertThat(eventually().until(this::labelsOfReceipts, left -> left.size() < homes.size()))
                    .containsExactly("home " + stopped);
        }
    }

    private void writeWithAReceipt(int home) throws NotApplied {
        apply(Command.newBuilder()
                .setWrite(Write.newBuilder()
                        .setName(NAME.toString())
                        .setNumbered(Numbered.newBuilder().setWriter(home).setSequence(1))
                        .setPut(Content.newBuilder().setInline(ByteString.EMPTY))
                        .setReceipt(Receipt.newBuilder()
                                .setHome(homes.get(home).value())
                                .setLabel(ByteString.copyFromUtf8("home " + home))
                                .setLifeMillis(1))));
    }

    private void apply(Command.Builder command) throws NotApplied {
        shards.apply(NAME.hash(), ObjectMachine.ID, command.build().toByteString());
    }

    private List<String> labelsOfReceipts() throws NotApplied {
        var all = FormerRounds.newBuilder().setFirstHome(Long.MIN_VALUE).setLastHome(Long.MAX_VALUE);
        Query query = Query.newBuilder()
                .setReceipts(ListReceipts.newBuilder().setOf(all))
                .build();
        ByteString page = shards.query(NAME.hash(), ObjectMachine.ID, query.toByteString(), StoreRig.deadline());
        return RowDecoder.parse(page, ReceiptPage.parser()).getReceiptsList().stream()
                .map(receipt -> receipt.getLabel().toStringUtf8())
                .toList();
    }
}
