package dev.driftwood.store.index;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.commit.OtherShardSilent;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.shard.RowDecoder;
import dev.driftwood.store.wire.IndexCommand;
import dev.driftwood.store.wire.IndexQuery;
import dev.driftwood.store.wire.RangeAddress;
import dev.driftwood.store.wire.RangeReply;
import java.time.Duration;

/** Calls to single ranges, each tried until its deadline. They throw {@link IndexGone} or a {@link StoreException}. */
record RangeCalls(GroupCalls groups) {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

    private interface Call {
        ByteString to(KeyHash shard) throws GroupFailure;
    }

    RangeReply propose(RangeAddress range, IndexCommand.Builder command, Deadline deadline) {
        ByteString encoded = command.setRange(range).build().toByteString();
        return retry(range, shard -> groups.propose(shard, IndexMachine.ID, encoded, deadline), deadline);
    }

    RangeReply query(RangeAddress range, IndexQuery.Builder query, Deadline deadline) {
        ByteString encoded = query.setRange(range).build().toByteString();
        return retry(range, shard -> groups.query(shard, IndexMachine.ID, encoded, deadline), deadline);
    }

    private static RangeReply retry(RangeAddress range, Call call, Deadline deadline) {
        while (true) {
            try {
                RangeReply reply = RowDecoder.parse(call.to(new KeyHash(range.getId())), RangeReply.parser());
                if (!reply.hasHeader()) {
                    throw new IndexGone(range.getIndex());
                }
                return reply;
            } catch (GroupFailure failure) {
                if (!deadline.pause(RETRY_PAUSE)) {
                    String index = "the index of " + range.getIndex().getBucket();
                    throw new StoreException.Unavailable(
                            index + " did not answer in time: " + failure.getMessage(),
                            new OtherShardSilent(new KeyHash(range.getId()), index, failure));
                }
            }
        }
    }
}
