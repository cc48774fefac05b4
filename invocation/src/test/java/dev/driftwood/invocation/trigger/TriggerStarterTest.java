package dev.driftwood.invocation.trigger;

import static dev.driftwood.invocation.trigger.SimulatedShards.OUTBOX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.MemoryCatalog;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.outbox.Outboxes;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.OutboxReport;
import dev.driftwood.store.wire.OutboxResult;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TriggerStarterTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTriggerThatIsSavedIsNotSaidToBeRefusedWhenItsNextStepFails(boolean isDiskFull, @TempDir Path folder)
            throws Exception {
        var groups = new TakesOneChange(isDiskFull ? new NotApplied.NoRoom("full") : new NotApplied("no leader"));
        var triggers = new TriggerCatalog(new Catalog(groups, new SimpleMeterRegistry()));
        var starter = new TriggerStarter(triggers, new Outboxes(new OneIdleShard()), new MapCache(folder), _ -> {});
        var draft = Triggers.draft("box/", "{}", "key");

        assertThatThrownBy(() -> starter.putTrigger("all", draft.filter(), draft.definition(), true, _ -> true))
                .isInstanceOf(StoreException.OutcomeUnknown.class);
        assertThat(triggers.list()).extracting(Trigger::name).containsExactly("all");
    }

    @Test
    void noJobIsSavedUntilTheCommittedWritesUnderItsPrefixHaveBeenApplied(@TempDir Path folder) throws Exception {
        var triggers = new TriggerCatalog(new Catalog(new MemoryCatalog(), new SimpleMeterRegistry()));
        var starter = new TriggerStarter(triggers, new Outboxes(new OneIdleShard()), new MapCache(folder), prefix -> {
            throw new StoreException.Unavailable("a commit's home is down under " + prefix, null);
        });
        var draft = Triggers.draft("box/in/", "{}", "key");

        assertThatThrownBy(() -> starter.startJob("all", draft.filter(), draft.definition(), _ -> true))
                .isInstanceOf(StoreException.Unavailable.class)
                .hasMessageEndingWith("box/in/");
        assertThat(triggers.list()).isEmpty();
    }

    @Test
    void aJobAndATriggerStartAndFailuresAreFoundThoughSomeShardIsAlwaysDown(@TempDir Path folder) throws Exception {
        var triggers = new TriggerCatalog(new Catalog(new MemoryCatalog(), new SimpleMeterRegistry()));
        var groups = new DownInTurn();
        var maps = new MapCache(folder);
        var starter = new TriggerStarter(triggers, new Outboxes(groups), maps, _ -> {});
        var draft = Triggers.draft("box/", "{}", "key");

        assertThat(starter.startJob("job", draft.filter(), draft.definition(), _ -> true))
                .isInstanceOf(TriggerCatalog.PutResult.Saved.class);
        assertThat(groups.shards.all())
                .hasSize(3)
                .allMatch(shard -> shard.query(OUTBOX, ByteString.EMPTY, OutboxReport.parser())
                                .getGeneration()
                        == 1);

        var _ = starter.putTrigger("trigger", draft.filter(), draft.definition(), true, _ -> true);
        assertThat(triggers.list())
                .hasSize(2)
                .noneMatch(each -> each.subscription().getIsStarting());

        var backlogs = new TriggerBacklogs(new Outboxes(groups), maps);
        Trigger job = triggers.list().getFirst();
        assertThat(backlogs.failures(job, 1, Optional.empty()).unreachableShards())
                .isOne();
        assertThat(backlogs.waiting(Duration.ofSeconds(40))
                        .failures(job, 1, Optional.empty())
                        .unreachableShards())
                .isZero();
    }

    /** Three shards that the map takes for one. One of them is down for 18 s, and then the next. */
    private static final class DownInTurn implements GroupCalls {
        private final SimulatedShards shards = new SimulatedShards();
        private int outages;

        DownInTurn() {
            shards.split(shards.all().getFirst());
            shards.split(shards.all().getFirst());
        }

        @Override
        public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline)
                throws NotApplied {
            return reach(to, deadline)
                    .apply(OUTBOX, SimulatedShards.parse(OutboxCommand.parser(), command), OutboxResult.parser())
                    .toByteString();
        }

        @Override
        public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline)
                throws NotApplied {
            return reach(to, deadline)
                    .query(OUTBOX, query, OutboxReport.parser())
                    .toByteString();
        }

        private SimulatedShards.Shard reach(GroupRecipient to, Deadline deadline) throws NotApplied {
            if (shards.of(to).equals(shards.all().get(outages % 3))) {
                if (deadline.remaining().toSeconds() < 18) {
                    throw new NotApplied("it is down");
                }
                outages++;
            }
            return shards.of(to);
        }
    }

    private static final class OneIdleShard implements GroupCalls {
        @Override
        public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline) {
            return ByteString.EMPTY;
        }

        @Override
        public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline) {
            return OutboxReport.newBuilder().setLastHash(Long.MAX_VALUE).build().toByteString();
        }
    }

    private static final class TakesOneChange implements GroupCalls {
        private final MemoryCatalog catalog = new MemoryCatalog();
        private final NotApplied refusal;
        private int changes;

        TakesOneChange(NotApplied refusal) {
            this.refusal = refusal;
        }

        @Override
        public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline)
                throws NotApplied {
            if (to.equals(GroupId.MAP) && changes++ > 0) {
                throw refusal;
            }
            return catalog.propose(to, machine, command, deadline);
        }

        @Override
        public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline) {
            return catalog.query(to, machine, query, deadline);
        }
    }
}
