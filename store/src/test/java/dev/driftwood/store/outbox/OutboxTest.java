package dev.driftwood.store.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.Notify;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.Stage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutboxTest {
    @Test
    void onlyACommandOfV37DropsAFailure() {
        var table = new MemoryTable();
        var outbox = new Outbox(table);
        Event looping = Event.newBuilder().setObject("bucket/key").addCauses(7).build();

        table.takeCommandsFrom(FormatVersion.V37);
        IntStream.range(0, 1002).forEach(_ -> outbox.publish(looping, List.of(7L)));
        table.takeCommandsFrom(FormatVersion.current());
        IntStream.range(0, 5).forEach(_ -> outbox.publish(looping, List.of(7L)));

        assertThat(outbox.events(7, Stage.FAILED, 0))
                .map(Event::getSerial)
                .hasSize(1005)
                .startsWith(3L);
        assertThat(outbox.backlogs().getFirst().getDroppedFailures()).isEqualTo(2);
    }

    @Test
    void aMatchStopsWhenItsEntryIsFullAndItsRepeatsQueueEachEventOnce() {
        var table = new MemoryTable();
        var outbox = new Outbox(table);
        var match = OutboxCommand.Match.newBuilder();
        for (int version = 1; version <= 3; version++) {
            outbox.publish(
                    Event.newBuilder()
                            .setObject("bucket/key")
                            .setVersion(version)
                            .build(),
                    List.of(Outbox.UNMATCHED));
            match.putBySerial(
                    outbox.lastSerial(), Notify.newBuilder().addSubscriptions(7).build());
        }
        table.fillEveryEntry();

        for (int matched = 1; matched <= 3; matched++) {
            assertThat(outbox.match(match.build()).getMore()).isTrue();
            assertThat(outbox.events(7, Stage.WAITING, 0)).hasSize(matched);
        }
        assertThat(outbox.match(match.build()).getMore()).isFalse();
        assertThat(outbox.events(7, Stage.WAITING, 0)).map(Event::getVersion).containsExactly(1L, 2L, 3L);
    }
}
