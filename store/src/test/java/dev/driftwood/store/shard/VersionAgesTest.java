package dev.driftwood.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Versioning;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class VersionAgesTest {
    private static final Duration DAY = Duration.ofDays(1);
    private static final Duration NEARLY_A_DAY = DAY.minus(VersionAges.LONGEST_TICK);

    private final MemoryShard shard = new MemoryShard();
    private final Write put = MemoryShard.putting("key", "text", Condition.ALWAYS)
            .setVersioning(Versioning.ENABLED)
            .build();

    @Test
    void theEntriesOfAnEarlierReleaseStampNothingAndTheirVersionsAgeFromTheUpgrade() {
        shard.apply(MemoryShard.tick(0, DAY.toMillis()));
        write();
        write();
        shard.apply(MemoryShard.tick(shard.clock(), DAY.toMillis()));
        assertThat(head().getWrittenAt()).isZero();
        assertThat(noncurrent().getNoncurrentAt()).isZero();
        assertThat(ages().sinceWritten(head())).isZero();

        letADayPass();
        letADayPass();

        assertThat(ages().sinceWritten(head())).isEqualTo(NEARLY_A_DAY);
        assertThat(ages().sinceNoncurrent(noncurrent())).isEqualTo(NEARLY_A_DAY);
    }

    @Test
    void aNoncurrentVersionAgesFromItsReplacement() {
        letADayPass();
        write();
        letADayPass();
        write();
        letADayPass();

        assertThat(ages().sinceWritten(head())).isEqualTo(NEARLY_A_DAY);
        assertThat(ages().sinceNoncurrent(noncurrent())).isEqualTo(NEARLY_A_DAY);
    }

    @Test
    void inAnEntryOfFormatV47AMarkStopsADeleteUntilTheShardsClockHasAgedItWhateverTheWritersClockSays() {
        Write.Builder delete = WriteCommands.write(
                new Mutation.Delete(ObjectName.ofStored(put.getName()), Condition.ALWAYS),
                Instant.parse("2999-01-01T00:00:00Z"));
        delete.getPreconditionBuilder()
                .getNotFreshlyMarkedBuilder()
                .setLifeMillis(60_000)
                .getAttributeBuilder()
                .setName("@mark")
                .setValue("mine");
        letADayPass();
        shard.result(put.toBuilder().putUserMetadata("@mark", "mine").setTicket(shard.ticket()));

        assertThat(shard.result(delete.setTicket(shard.ticket()))).isEqualTo(new WriteResult.ConditionFailed(true));
        letADayPass();
        assertThat(shard.result(delete.setTicket(shard.ticket()))).isInstanceOf(WriteResult.Written.class);
    }

    private void write() {
        shard.result(put.toBuilder().setTicket(shard.ticket()));
    }

    private void letADayPass() {
        Command.Builder tick = MemoryShard.tick(shard.clock(), DAY.toMillis()).toBuilder();
        tick.getTickBuilder().setStampsVersions(true);
        shard.apply(tick.build());
    }

    private VersionAges ages() {
        return new VersionAges(shard.view().state());
    }

    private Version head() {
        return shard.view()
                .locate(Locate.newBuilder().setName(put.getName()).build())
                .getVersion();
    }

    private Version noncurrent() {
        return shard.view().historyOf(put.getName(), 1).getFirst();
    }
}
