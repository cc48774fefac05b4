package dev.driftwood.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.outbox.OutboxMachine;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.Notify;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.Stage;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One command writes many keys that many triggers watch. */
class KeyEventsTest {
    private static final int KEYS = 100;
    private static final List<Long> TRIGGERS =
            LongStream.rangeClosed(1, 32).boxed().toList();

    private final MemoryShard shard = new MemoryShard();
    private final Outbox outbox = Outbox.beside(shard.table);

    @Test
    void itQueuesFewRowsThoughEachBacklogCountsEveryVersion() {
        write(0, TRIGGERS);

        assertThat(outbox.lastSerial()).isLessThan(3 * KEYS);
        assertThat(outbox.backlogs())
                .filteredOn(backlog -> backlog.getSubscription() != Outbox.UNMATCHED)
                .hasSameSizeAs(TRIGGERS)
                .allMatch(backlog -> backlog.getWaiting() + backlog.getUnqueued() == KEYS);
    }

    @Test
    void everyTriggerGetsEachVersionOnceAndNoLaterOneOvertakesIt() {
        write(0, TRIGGERS);
        write(KEYS - 1, List.of(1L));
        OutboxCommand.Builder upkeep = OutboxCommand.newBuilder();
        outbox.events(Outbox.UNMATCHED, Stage.WAITING, 0)
                .forEach(event -> upkeep.getMatchBuilder().putBySerial(event.getSerial(), Notify.getDefaultInstance()));
        for (int send = 0; send < 2; send++) {
            var _ = new OutboxMachine(KeyEvents::visitHeads)
                    .apply(upkeep.build().toByteString(), shard.table.of(OutboxMachine.ID), shard.context());
        }

        assertThat(outbox.backlogs())
                .hasSameSizeAs(TRIGGERS)
                .allMatch(backlog -> backlog.getUnqueued() == 0)
                .allMatch(backlog -> backlog.getWaiting() == KEYS + (backlog.getSubscription() == 1 ? 1 : 0));
        assertThat(outbox.events(1, Stage.WAITING, 0))
                .filteredOn(event -> event.getObject().equals("box/" + (KEYS - 1)))
                .map(Event::getVersion)
                .containsExactly(1L, 2L);
    }

    @Test
    void aCommandOfV51QueuesThemAllAtOnce() {
        shard.table.takeCommandsFrom(FormatVersion.V51);
        write(0, TRIGGERS);

        assertThat(outbox.backlogs()).hasSameSizeAs(TRIGGERS).allMatch(backlog -> backlog.getWaiting() == KEYS);
    }

    private void write(int firstKey, List<Long> triggers) {
        Command.Builder all = Command.newBuilder();
        for (int key = firstKey; key < KEYS; key++) {
            all.getSeveralBuilder()
                    .addCommandsBuilder()
                    .setWrite(MemoryShard.putting(Integer.toString(key), "x", Condition.ALWAYS)
                            .setTicket(shard.ticket())
                            .setNotify(Notify.newBuilder().addAllSubscriptions(triggers)));
        }
        var _ = shard.apply(all.build());
    }
}
