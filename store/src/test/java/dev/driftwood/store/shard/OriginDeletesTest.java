package dev.driftwood.store.shard;

import static dev.driftwood.store.shard.MemoryShard.deleting;
import static dev.driftwood.store.shard.MemoryShard.putting;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Attribute;
import dev.driftwood.store.wire.Refusal;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.Write;
import org.junit.jupiter.api.Test;

class OriginDeletesTest {
    private static final long ORIGIN = 9;
    private static final SegmentRevision FOLLOWING =
            SegmentRevision.newBuilder().setRevision(1).setOrigin(ORIGIN).build();
    private static final SegmentRevision DONE =
            SegmentRevision.newBuilder().setRevision(2).setHadOrigin(true).build();

    private final MemoryShard shard = new MemoryShard();

    @Test
    void aNodeThatStillFollowsCannotCopyAKeyThatWasDeletedAfterTheEnd() {
        assertThat(copy().hasResult()).isTrue();
        send(deleting("cat", Condition.ALWAYS).setAdmittedBy(DONE));

        assertThat(copy().getRefusal()).isEqualTo(Refusal.FENCED);
        assertThat(shard.read("cat")).isEmpty();
    }

    @Test
    void aTagInACommandOfV51StillMakesACopyTheBucketsOwn() {
        copy();
        shard.table.takeCommandsFrom(FormatVersion.V51);

        send(Write.newBuilder()
                .setName("box/cat")
                .setAdmittedBy(FOLLOWING)
                .setSetAttribute(Attribute.newBuilder().setName("@tags").setValue("a=b")));

        assertThat(OriginDeletes.lastKnownOf(shard.table, ORIGIN, ByteString.copyFromUtf8("box/cat")))
                .get()
                .matches(version -> !version.getIsCopy());
    }

    private Applied copy() {
        return send(
                putting("cat", "meow", Condition.ABSENT).setCopiedFrom(ORIGIN).setAdmittedBy(FOLLOWING));
    }

    private Applied send(Write.Builder write) {
        return shard.send(write.setTicket(shard.ticket()));
    }
}
