package dev.driftwood.store.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.VirtualClock;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.wire.Content;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class ContentDeduplicatorTest {
    @Test
    void contentThatIsPutAllTheTimeStillBringsItsBytesNowAndThen() {
        var clock = new VirtualClock(0);
        var deduplicator = new ContentDeduplicator(clock);
        var secondsWithBytes = new ArrayList<Integer>();

        for (int second = 0; second < 90; second++) {
            Content.Builder put = Content.newBuilder().setEtag("etag").setInline(ByteString.copyFrom(new byte[2000]));
            deduplicator.abbreviate(new ShardId(1), put);
            if (!put.getShared().getBytes().isEmpty()) {
                secondsWithBytes.add(second);
            }
            clock.sleep(Duration.ofSeconds(1));
        }

        assertThat(secondsWithBytes).containsExactly(1, 31, 61);
    }
}
