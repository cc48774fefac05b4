package dev.driftwood.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.Shared;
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

        new ExtentChain(table, ShardState.newBuilder(), ByteString.copyFromUtf8("box/key"), 1)
                .drop(new TableView.Entry(key, ROT, Optional.of(new IllegalStateException("it is lost"))));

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

    private ByteString afterRotAndAnotherPut() {
        var _ = DeduplicatedContent.retain(table, SHARED);
        table.put(RowKeys.sharedBytes(SHARED.getSha256()), ROT);
        return DeduplicatedContent.read(table, DeduplicatedContent.retain(table, SHARED));
    }
}
