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
import dev.driftwood.store.wire.Write;
import dev.driftwood.testing.ExpectedToFail;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LostContentTest {
    private static final ByteString ROT = ByteString.copyFromUtf8("rot");
    private static final Shared SHARED = Shared.newBuilder()
            .setSha256(ByteString.copyFromUtf8("hash"))
            .setBytes(ByteString.copyFromUtf8("content"))
            .build();

    private final MemoryTable table = new MemoryTable();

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
    @Test
    @ExpectedToFail(issue = "A deleted object keeps a revival from salvaging a copy", with = "the row that identifies")
    void theBytesOfADeletedObjectCanStillBeIdentified() {
        var machine = new ObjectMachine(new ObjectHeat(() -> 0));
        var context = new ApplyContext(new ShardId(1), 0, CommittedMembers.UNKNOWN, HashRange.ALL);
        var put = Write.newBuilder().setPut(Content.newBuilder().setInline(ByteString.copyFrom(new byte[20_000])));
        int nonce = 0;
        for (Write.Builder write : List.of(put, Write.newBuilder().setDelete(true))) {
            write.setName("box/key").getTicketBuilder().setNonce(++nonce);
            var _ = machine.apply(Command.newBuilder().setWrite(write).build().toByteString(), table, context);
        }
        ByteString extent =
                table.scanPrefix(ByteString.copyFromUtf8("e")).iterator().next().key();

        assertThat(machine.keysIdentifying(extent).orElseThrow())
                .as("the row that identifies its bytes")
                .allMatch(key -> table.get(key).isPresent());
    }

    private ByteString afterRotAndAnotherPut() {
        var _ = DeduplicatedContent.retain(table, SHARED);
        table.put(RowKeys.sharedBytes(SHARED.getSha256()), ROT);
        return DeduplicatedContent.read(table, DeduplicatedContent.retain(table, SHARED));
    }
}
