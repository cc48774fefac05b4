package dev.driftwood.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.state.MachineRegistry;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.RocksMemoryBudget;
import dev.driftwood.replication.wire.Command;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.wire.LostRow;
import dev.driftwood.testing.ExpectedToFail;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostVersionRowTest {
    private static final ShardId SHARD = new ShardId(1);
    private static final ObjectName NAME = ObjectName.parse("box/key");

    @Test
    void anObjectWhoseLongMetadataIsLostCanBeDeleted(@TempDir Path folder) throws Exception {
        assertCanBeDeleted(FormatVersion.current(), folder);
    }

    @Test
    @ExpectedToFail(
            issue = "An object from before the upgrade whose metadata is lost cannot be deleted",
            with = "the command that is refused")
    void soCanOneThatV51Wrote(@TempDir Path folder) throws Exception {
        assertCanBeDeleted(FormatVersion.V51, folder);
    }

    private static void assertCanBeDeleted(FormatVersion writer, Path folder) throws Exception {
        var machines = new MachineRegistry();
        machines.register(new ObjectMachine(new ObjectHeat(() -> 0)));
        var metadata = new Metadata("text/plain", Map.of("note", "x".repeat(1500)));
        Command put = entryOf(new Mutation.Put(NAME, ByteString.EMPTY, metadata, Condition.ALWAYS), 1)
                .getFirst();
        try (var memory = new RocksMemoryBudget(8 << 20, System::nanoTime)) {
            try (var state = new ReplicaDatabase(SHARD, folder, memory)) {
                state.apply(
                        1, 1, List.of(put.toBuilder().setFormat(writer.number()).build()), machines);
                state.flush();
            }
            try (var blobs = Files.newDirectoryStream(folder, "*.blob")) {
                Files.delete(blobs.iterator().next());
            }

            try (var state = ReplicaDatabase.despiteDamage(SHARD, folder, memory)) {
                List<Command> delete = entryOf(new Mutation.Delete(NAME, Condition.ALWAYS), 2);
                assertThat(state.firstToMeetDamage(delete, machines)).isPresent();
                LostRow lost = state.readAndCache(
                        ObjectMachine.ID.value(),
                        (table, _) -> VersionRows.newestLost(table, ByteString.copyFromUtf8(NAME.toString())).stream()
                                .findFirst()
                                .orElseGet(LostRow::getDefaultInstance));
                state.apply(
                        1,
                        2,
                        entryOf(dev.driftwood.store.wire.Command.newBuilder().setGiveUpMetadata(lost)),
                        machines);

                assertThat(state.firstToMeetDamage(delete, machines))
                        .as("the command that is refused")
                        .isEmpty();
            }
        }
    }

    @Test
    void aKeptDeleteWhoseBytesAreLostIsFoundThoughItIsOnlyALink(@TempDir Path folder) throws Exception {
        var machines = new MachineRegistry();
        machines.register(new ObjectMachine(new ObjectHeat(() -> 0)));
        var bytes = ByteString.copyFromUtf8("x".repeat(5000));
        try (var memory = new RocksMemoryBudget(8 << 20, System::nanoTime)) {
            try (var state = new ReplicaDatabase(SHARD, folder, memory)) {
                state.apply(1, 1, entryOf(new Mutation.Put(NAME, bytes, Metadata.NONE, Condition.ALWAYS), 1), machines);
                state.flush();
            }
            try (var blobs = Files.newDirectoryStream(folder, "*.blob")) {
                Files.delete(blobs.iterator().next());
            }

            try (var state = ReplicaDatabase.despiteDamage(SHARD, folder, memory)) {
                var first = new ObjectVersion(NAME, 1, bytes.size(), "", Instant.EPOCH, Metadata.NONE);
                var delete = new Mutation.Delete(NAME, Condition.ALWAYS);
                var sound = new Mutation.Put(NAME, bytes, Metadata.NONE, Condition.ALWAYS);
                int index = 1;
                for (Mutation next :
                        List.of(delete, new Mutation.PutBack(first, Condition.ALWAYS), delete, sound, delete)) {
                    index++;
                    state.apply(1, index, entryOf(next, index), machines);
                }

                List<Boolean> areLost = state.read(
                        ObjectMachine.ID.value(),
                        (table, _) -> LongStream.rangeClosed(1, 3)
                                .mapToObj(serial -> KeptDeletes.hasLostBytes(table, serial, Set.of()))
                                .toList());
                assertThat(areLost).containsExactly(true, true, false);
            }
        }
    }

    private static List<Command> entryOf(Mutation mutation, int nonce) {
        var body = dev.driftwood.store.wire.Command.newBuilder().setWrite(WriteCommands.write(mutation, Instant.EPOCH));
        body.getWriteBuilder().getAdmittedByBuilder().setRevision(1);
        body.getWriteBuilder().getTicketBuilder().setNonce(nonce);
        return entryOf(body);
    }

    private static List<Command> entryOf(dev.driftwood.store.wire.Command.Builder body) {
        return List.of(Command.newBuilder()
                .setMachine(ObjectMachine.ID.value())
                .setFormat(FormatVersion.current().number())
                .setBody(body.build().toByteString())
                .build());
    }
}
