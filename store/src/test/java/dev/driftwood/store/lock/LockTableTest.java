package dev.driftwood.store.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.CommandGate.Pass;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.commit.LockAnswer;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.KeyStamp;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** One thread, on a clock that moves only while a caller waits. */
class LockTableTest implements MonotonicClock {
    private static final String KEY = "box/key";
    private static final String OTHER = "box/other";

    private long now;
    private Duration patience = Duration.ofSeconds(10);
    private final LockTable locks = new LockTable(
            _ -> new LockQueue(Located::getDefaultInstance, this, this, (_, longest) -> sleep(longest)), this);

    @Test
    void aTurnHoldsAPlainWriteBackUntilItIsEnded() throws InterruptedException {
        assertThat(takes(KEY, 1)).isTrue();
        assertThat(send(write(KEY))).isEmpty();

        locks.queueOf(ObjectName.parse(KEY)).end(1);

        assertThat(send(write(KEY))).isPresent();
    }

    @Test
    void aWriteThatIsOnItsWayIntoTheLogHoldsTheNextTurnBack() throws InterruptedException {
        var _ = locks.queueOf(ObjectName.parse(KEY));
        Pass pass = send(write(KEY)).orElseThrow();
        sleep(KeyLock.LONGEST_LEASE.multipliedBy(2));
        assertThat(takes(KEY, 1)).isFalse();

        pass.close();

        assertThat(takes(KEY, 1)).isTrue();
    }

    @Test
    void theHoldersOwnWriteACheckedOneAndThoseOfOtherKeysDoNotWait() throws InterruptedException {
        assertThat(takes(KEY, 1)).isTrue();

        assertThat(send(write(KEY).setTurnHolder(1))).isPresent();
        assertThat(send(write(KEY).setExpected(KeyStamp.getDefaultInstance()))).isPresent();
        assertThat(send(write(OTHER))).isPresent();
        assertThat(now).isZero();
    }

    @Test
    void aWriterThatHoldsAnythingElseNeverWaits() throws InterruptedException {
        assertThat(takes(KEY, 1)).isTrue();

        assertThat(send(write(KEY).setTurnHolder(2))).isPresent();
        assertThat(now).isZero();
    }

    @Test
    void blindAppendsShareATurnForWhichNoneWaitsWhileItHoldsAnother() throws InterruptedException {
        assertThat(takes(KEY, 1)).isTrue();
        assertThat(ask(new KeyLock(2, 2, true, false, true))).isEqualTo(new LockAnswer.Queued<>(false));
        assertThat(now).isZero();

        locks.queueOf(ObjectName.parse(KEY)).end(1);

        assertThat(ask(new KeyLock(3, 3, true, false, true))).isInstanceOf(LockAnswer.Granted.class);
        assertThat(ask(new KeyLock(5, 5, true, false, true))).isInstanceOf(LockAnswer.Granted.class);
        assertThat(ask(new KeyLock(4, 4, true, false))).isEqualTo(new LockAnswer.Queued<>(false));
        assertThat(ask(new KeyLock(2, 2, true, false))).isEqualTo(new LockAnswer.Queued<>(true));
    }

    @Test
    void aSharedTurnEndsUnlessItsHolderMakesProgress() throws InterruptedException {
        LockQueue queue = locks.queueOf(ObjectName.parse(KEY));
        var _ = ask(new KeyLock(2, 2, false, false, true));
        sleep(KeyLock.USUAL_LEASE.dividedBy(2));
        queue.report(2, KeyLock.Activity.ALIVE);
        assertThat(takes(KEY, 1)).isFalse();

        sleep(KeyLock.USUAL_LEASE.dividedBy(2));
        assertThat(takes(KEY, 1)).isTrue();
    }

    @Test
    void aWriterWhoseTimeRunsOutPassesTheTurn() throws InterruptedException {
        assertThat(takes(KEY, 1)).isTrue();
        patience = Duration.ofSeconds(2);

        assertThat(send(write(KEY))).isPresent();
    }

    @Test
    void aCommandThatIsSentBackKeepsNoneOfItsLocks() throws InterruptedException {
        var _ = locks.queueOf(ObjectName.parse(KEY));
        assertThat(takes(OTHER, 1)).isTrue();

        assertThat(send(write(KEY), write(OTHER))).isEmpty();

        assertThat(takes(KEY, 2)).isTrue();
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public void sleep(Duration time) {
        now += time.toNanos();
    }

    private boolean takes(String key, long holder) throws InterruptedException {
        return locks.queueOf(ObjectName.parse(key))
                        .take(new KeyLock(holder, holder, false, false), Located::getDefaultInstance)
                instanceof LockAnswer.Granted;
    }

    private LockAnswer<Located> ask(KeyLock turn) throws InterruptedException {
        return locks.take(ObjectName.parse(KEY), turn, Located::getDefaultInstance);
    }

    private Optional<Pass> send(Write.Builder... writes) throws InterruptedException {
        Command.Builder all = Command.newBuilder();
        for (Write.Builder write : writes) {
            all.getSeveralBuilder().addCommandsBuilder().setWrite(write);
        }
        return locks.enter(
                new ObjectMachine(new ObjectHeat(this::nanos)),
                all.build().toByteString(),
                Deadline.after(this, patience));
    }

    private static Write.Builder write(String key) {
        return Write.newBuilder().setName(key);
    }
}
