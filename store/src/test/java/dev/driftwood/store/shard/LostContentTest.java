package dev.driftwood.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.Shared;
import dev.driftwood.store.wire.Versioning;
import dev.driftwood.store.wire.Write;
import dev.driftwood.testing.ExpectedToFail;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LostContentTest {
    private static final ByteString ROT = ByteString.copyFromUtf8("rot");
    private static final Shared SHARED = Shared.newBuilder()
            .setSha256(ByteString.copyFromUtf8("hash"))
            .setBytes(ByteString.copyFromUtf8("content"))
            .build();

    private final MemoryTable table = new MemoryTable();
    private final ObjectMachine machine = new ObjectMachine(new ObjectHeat(() -> 0));
    private int nonce;

    @Test
    void anExtentIsCollectedThoughItsBytesAreLost() {
        ByteString key = RowKeys.extent(ByteString.copyFromUtf8("box/key"), 1, 0);
        table.put(key, ROT);

        ExtentChain.drop(table, new TableView.Entry(key, ROT, Optional.of(new IllegalStateException("it is lost"))));

        assertThat(table.size()).isZero();
    }

    @Test
    void aPutThatBringsSharedBytesDoesNotRelyOnThoseThatAreKept() {
        assertThat(afterRotAndAnotherPut()).isEqualTo(SHARED.getBytes());
    }

    @Test
    void suchAPutInAnOldLogWritesNoMoreThanItDid() {
        table.takeCommandsFrom(FormatVersion.V40);

        assertThat(afterRotAndAnotherPut()).isEqualTo(ROT);
    }

    @Test
    void aPutThatOnlyNamesSharedBytesHasThemChecked() {
        Shared hash = DeduplicatedContent.retain(table, SHARED);
        assertThat(table.lastReliedOn()).isEmpty();

        var _ = DeduplicatedContent.retain(table, hash);

        assertThat(table.lastReliedOn()).contains(RowKeys.sharedBytes(SHARED.getSha256()));
    }

    @Test
    @ExpectedToFail(
            issue = "A busy shard can confirm a put of bytes that have rotted unnoticed",
            with = "counts as kept")
    void sharedBytesThatHaveRottedDoNotCountAsKept() {
        Shared hash = DeduplicatedContent.retain(table, SHARED);
        table.put(RowKeys.sharedBytes(SHARED.getSha256()), ROT);

        assertThat(DeduplicatedContent.areKept(table, hash))
                .as("it counts as kept")
                .isFalse();
    }

    /** A revival takes a lost value from an older copy only if both have the rows that identify it. */
    @ParameterizedTest
    @EnumSource(names = {"UNVERSIONED", "ENABLED"})
    void theBytesOfADeletedObjectAreIdentifiedByItsLongestVersion(Versioning versioning) {
        Content bytes = Content.newBuilder()
                .setInline(ByteString.copyFrom(new byte[20_000]))
                .build();
        apply(Write.newBuilder().setPut(bytes), versioning);
        ByteString extent =
                table.scanPrefix(ByteString.copyFromUtf8("e")).iterator().next().key();
        MemoryTable beforeAnAppend = table.copy();
        apply(Write.newBuilder().setAppend(bytes), versioning);
        apply(Write.newBuilder().setDelete(true), versioning);
        MemoryTable afterTheDelete = table.copy();
        assertThat(agreesOn(extent, afterTheDelete)).isTrue();

        apply(Write.newBuilder().setPut(bytes), versioning);

        assertThat(agreesOn(extent, afterTheDelete)).isTrue();
        assertThat(agreesOn(extent, beforeAnAppend)).isFalse();
    }

    private void apply(Write.Builder write, Versioning versioning) {
        write.setName("box/key").setVersioning(versioning).getTicketBuilder().setNonce(++nonce);
        var context = new ApplyContext(new ShardId(1), 0, CommittedMembers.UNKNOWN, HashRange.ALL);
        var _ = machine.apply(Command.newBuilder().setWrite(write).build().toByteString(), table, context);
    }

    private boolean agreesOn(ByteString extent, MemoryTable older) {
        return machine.keysIdentifying(extent, table).orElseThrow().stream()
                .allMatch(key -> older.get(key).isPresent() && older.get(key).equals(table.get(key)));
    }

    private ByteString afterRotAndAnotherPut() {
        var _ = DeduplicatedContent.retain(table, SHARED);
        table.put(RowKeys.sharedBytes(SHARED.getSha256()), ROT);
        return DeduplicatedContent.read(table, DeduplicatedContent.retain(table, SHARED));
    }
}
