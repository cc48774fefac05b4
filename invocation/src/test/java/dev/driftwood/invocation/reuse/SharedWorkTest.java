package dev.driftwood.invocation.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.reuse.SharedWork.Follower;
import dev.driftwood.invocation.reuse.SharedWork.Leader;
import dev.driftwood.invocation.reuse.SharedWork.Role;
import dev.driftwood.invocation.wire.Prefix;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The object is overwritten all the time, so no look-up that is repeated ever gets the same answer. */
@Timeout(60)
class SharedWorkTest {
    private static final ByteString WORK = ByteString.copyFromUtf8("work");

    private final SharedWork shared = new SharedWork(1 << 20);

    @Test
    void aStaleRunServesOnlyThoseWhoWaitedBeforeItBegan() throws Exception {
        join(1);
        join(2);
        assertThat(join(3)).isEqualTo(new Leader());
        Future<Role> one = waitAs(4);
        Future<Role> other = waitAs(5);

        shared.land(prefixOf(3));
        while (!one.isDone() && !other.isDone()) {
            Thread.onSpinWait();
        }
        boolean oneLeads = one.isDone();
        assertThat((oneLeads ? one : other).get()).isEqualTo(new Leader());
        Prefix second = prefixOf(oneLeads ? 4 : 5);
        shared.land(second);

        assertThat((oneLeads ? other : one).get()).isEqualTo(new Follower(second, 2));
        assertThat(join(6)).isEqualTo(new Leader());
    }

    @Test
    void aPrefixThatOutlivesTheMemoryOfItsRequestIsStillChecked() throws Exception {
        join(1);
        join(2);
        assertThat(join(3)).isEqualTo(new Leader());
        shared.land(prefixOf(3));

        crowdOut();

        join(4);
        join(5);
        assertThat(join(6)).isEqualTo(new Leader());
    }

    /** Fills the memory of requests with ones that are asked for more often. */
    private void crowdOut() throws InterruptedException {
        for (int i = 0; i < 2 * SharedWork.MAX_REQUESTS; i++) {
            ByteString other = ByteString.copyFromUtf8("other " + i);
            shared.join(other, i, _ -> false);
            for (int asks = 0; asks < 10; asks++) {
                var _ = shared.covers(other);
            }
        }
        assertThat(shared.covers(WORK)).isFalse();
    }

    private Role join(long seed) throws InterruptedException {
        return shared.join(WORK, seed, _ -> false);
    }

    private Future<Role> waitAs(long seed) {
        var role = new FutureTask<>(() -> join(seed));
        Thread follower = Thread.ofPlatform().start(role);
        while (follower.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }
        return role;
    }

    private static Prefix prefixOf(long seed) {
        return Prefix.newBuilder()
                .setWork(WORK)
                .setSeed(seed)
                .setContinuation(ByteString.EMPTY)
                .build();
    }
}
