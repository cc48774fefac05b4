package dev.driftwood.store.shard;

import static dev.driftwood.store.shard.MemoryShard.TICKET_LIFE;
import static dev.driftwood.store.shard.MemoryShard.appending;
import static dev.driftwood.store.shard.MemoryShard.putting;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.store.object.Condition;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Notify;
import dev.driftwood.store.wire.Stage;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Write;
import org.junit.jupiter.api.Test;

class VersionTimesTest {
    private final MemoryShard shard = new MemoryShard();

    @Test
    void aWriterWhoseClockIsBehindDatesItsVersionAfterTheLastEvenThroughADelete() {
        putAt(60_500);
        assertThat(putAt(50_000).getModifiedMillis()).isEqualTo(61_000);

        putAt(70_500);
        shard.delete("key");
        shard.delete("key");
        assertThat(writeAt(60_000, appending("key", "text")).getModifiedMillis())
                .isEqualTo(71_000);
    }

    @Test
    void aBusyKeyIsNeverDatedMoreThanASecondAheadOfTheFastestClock() {
        long last = 0;
        for (long now = 60_000; now < 70_000; now += 10) {
            Version version = putAt(now % 70 == 0 ? now : now - 10_000);

            assertThat(version.getModifiedMillis()).isBetween(last, now + 1000);
            assertThat(version.getEarlierModifiedMillis()).isEqualTo(last);
            last = version.getModifiedMillis();
        }
    }

    @Test
    void writersWhoseClocksAgreeKeepTheirOwnTimes() {
        putAt(60_100);

        assertThat(putAt(60_200).getModifiedMillis()).isEqualTo(60_200);
    }

    @Test
    void aKeyThatWasForgottenStillSaysHowLateItsEarlierVersionsMayHaveBeen() {
        putAt(60_500);
        shard.delete("key");
        shard.age(TICKET_LIFE + 1);

        assertThat(putAt(10_000).getEarlierModifiedMillis()).isEqualTo(60_500);
    }

    @Test
    void anUnmatchedEventOfV37KeepsTheTimeThatItsEntryNames() {
        var notify = Notify.newBuilder().addSubscriptions(Outbox.UNMATCHED).setWrittenMillis(60_000);

        writeAt(3_660_000, putting("key", "text", Condition.ALWAYS).setNotify(notify));

        assertThat(Outbox.beside(shard.table).events(Outbox.UNMATCHED, Stage.WAITING, 0))
                .map(Event::getWrittenMillis)
                .containsExactly(60_000L);
    }

    private Version putAt(long millis) {
        return writeAt(millis, putting("key", "text", Condition.ALWAYS));
    }

    private Version writeAt(long millis, Write.Builder write) {
        shard.result(write.setModifiedMillis(millis).setTicket(shard.ticket()));
        return shard.view()
                .locate(Locate.newBuilder().setName("box/key").build())
                .getVersion();
    }
}
