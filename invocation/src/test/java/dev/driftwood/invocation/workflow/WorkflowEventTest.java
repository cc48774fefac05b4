package dev.driftwood.invocation.workflow;

import static dev.driftwood.invocation.workflow.WorkflowHome.RETURNS;
import static dev.driftwood.invocation.workflow.WorkflowHome.calls;
import static dev.driftwood.invocation.workflow.WorkflowHome.fails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.outbox.OutboxMachine;
import dev.driftwood.store.shard.KeyEvents;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.DeliveryFailure;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.Stage;
import dev.driftwood.store.wire.Versioning;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A trigger's event and its workflow, through both kinds of retry. */
class WorkflowEventTest {
    private static final long TRIGGER = 7;
    private static final String OBJECT = "uploads/a";
    private static final Mutation.Put UPLOAD =
            new Mutation.Put(ObjectName.parse(OBJECT), ByteString.EMPTY, Metadata.NONE, Condition.ALWAYS);
    private static final Duration A_WHILE = Duration.ofSeconds(5);

    private final WorkflowHome home = new WorkflowHome();
    private final Outbox outbox = Outbox.beside(home.table);

    @BeforeEach
    void upload() {
        write(WriteCommands.write(UPLOAD, Instant.EPOCH));
    }

    @Test
    void aRetryOfTheListResumesTheWorkflowHoweverLongItHasWaited() {
        String id = failAfterACheckpoint();
        assertThat(listed())
                .singleElement()
                .extracting(DeliveryFailure::getCommittedSteps)
                .isEqualTo(1);
        home.pass(WorkflowHome.RETENTION.multipliedBy(3));
        retryTheList(false);

        assertThat(home.standing(id)).isEqualTo("SUCCEEDED");
        assertThat(starts()).isEqualTo(1);
        assertThat(outbox.hasQueue(TRIGGER)).isFalse();
    }

    @Test
    void aRetryOfTheWorkflowTakesItsEventOffTheList() {
        String id = failAfterACheckpoint();
        home.workflows.retry(home.report(id));
        assertThat(listed()).isEmpty();
        assertThat(outbox.hasBegun(TRIGGER, OBJECT)).isTrue();
        home.pass(A_WHILE);

        assertThat(outbox.hasQueue(TRIGGER)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailureOfV51IsSettledByItsWorkflowThoughThatWasResumedFirst(boolean hasEnded) {
        home.table.takeCommandsFrom(FormatVersion.V51);
        publish(1);
        String id = deliver(fails("trap", true));
        home.table.takeCommandsFrom(FormatVersion.current());
        home.workflows.retry(home.report(id));
        home.pass(hasEnded ? A_WHILE : Duration.ZERO);
        retryTheList(false);

        assertThat(starts()).isEqualTo(1);
        assertThat(outbox.hasQueue(TRIGGER)).isFalse();
    }

    @Test
    void oneThatHasCommittedNothingGivesWayToTheNewestFunctionAndIsNeverResumed() {
        publish(1);
        String id = deliver(fails("trap", true));
        retryTheList(false);

        assertThat(starts()).isEqualTo(2);
        assertThat(Workflows.mayRetry(home.report(id))).isFalse();
    }

    @Test
    void oneThatCannotBeResumedIsRepeatedOnlyIfAPersonAcceptsThat() {
        publish(1);
        deliver(home.sleeps(Duration.ofDays(31)));
        retryTheList(false);
        assertThat(listed()).singleElement().matches(DeliveryFailure::getWouldRepeatWrites);
        assertThat(starts()).isEqualTo(1);

        retryTheList(true);
        assertThat(starts()).isEqualTo(2);
    }

    @Test
    void itIsNotResumedBesideTheWorkflowOfALaterVersion() {
        String id = failAfterACheckpoint();
        publish(2);
        deliver(home.sleeps(Duration.ofDays(1)));
        home.workflows.retry(home.report(id));

        assertThat(home.standing(id)).isEqualTo("trap");
        assertThat(listed()).hasSize(1);
    }

    @Test
    void aDeletionThatAChildMetIsNotListed() {
        home.script = step -> Optional.of(fails("object_deleted", step.getStep().getMember() == 0));
        publish(1);
        String id = deliver(calls(1));
        home.pass(A_WHILE);

        assertThat(home.standing(id)).isEqualTo("object_deleted");
        assertThat(outbox.hasQueue(TRIGGER)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJobStillOwesAWorkflowToAnObjectWhoseOverwriteWasTakenBack(boolean hasCommittedAStep) {
        outbox.publish(
                Event.newBuilder()
                        .setObject(OBJECT)
                        .setVersion(1)
                        .setIsWalked(true)
                        .build(),
                List.of(TRIGGER));
        OutboxCommand.Builder walk = OutboxCommand.newBuilder();
        walk.getWalkBuilder().setSubscription(TRIGGER).setGeneration(1);
        apply(walk);
        write(WriteCommands.write(UPLOAD, Instant.EPOCH));
        write(WriteCommands.write(new Mutation.Delete(UPLOAD.name(), Condition.ALWAYS), Instant.EPOCH)
                .setVersionId(2));

        home.script = _ -> Optional.of(fails("object_deleted", false));
        String id = deliver(hasCommittedAStep ? calls(0) : fails("object_deleted", false));
        home.pass(A_WHILE);
        assertThat(Workflows.mayRetry(home.report(id))).isFalse();
        assertThat(listed()).hasSize(hasCommittedAStep ? 1 : 0).allMatch(DeliveryFailure::getWouldRepeatWrites);

        retryTheList(true);
        assertThat(home.ran)
                .filteredOn(Request::hasOrigin)
                .map(start -> start.getOrigin().getVersion())
                .containsExactly(1L, 3L);
        assertThat(outbox.backlogs()).singleElement().matches(job -> job.getCompleted() == 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailureAfterItsObjectWasDeletedIsListedOnlyIfItDeletedThatItself(boolean isMoved) {
        home.script = _ -> Optional.of(fails("not_found", true));
        publish(1);
        String id =
                deliver(calls(0).toBuilder().setStepDeletedItsObject(isMoved).build());
        write(WriteCommands.write(new Mutation.Delete(UPLOAD.name(), Condition.ALWAYS), Instant.EPOCH));
        home.pass(A_WHILE);

        assertThat(home.standing(id)).isEqualTo(isMoved ? "not_found" : "object_deleted");
        assertThat(listed()).hasSize(isMoved ? 1 : 0);
    }

    @Test
    void aSleeperIsNotAmongTheEventsThatTakeMemory() {
        publish(1);
        deliver(home.sleeps(Duration.ofSeconds(1)));
        assertThat(outbox.count(TRIGGER, Stage.PARKED)).isEqualTo(1);
        assertThat(outbox.countParkedInMemory(TRIGGER)).isZero();
    }

    private String failAfterACheckpoint() {
        home.script = _ -> Optional.of(fails("trap", true));
        publish(1);
        String id = deliver(calls(0));
        home.pass(A_WHILE);
        home.script = _ -> Optional.of(RETURNS);
        return id;
    }

    private void publish(long version) {
        outbox.publish(Event.newBuilder().setObject(OBJECT).setVersion(version).build(), List.of(TRIGGER));
    }

    /** Sends the first waiting event as its trigger would, and returns the id that it gave its workflow. */
    private String deliver(Ending firstStep) {
        Event event = outbox.events(TRIGGER, Stage.WAITING, 0).findFirst().orElseThrow();
        String id = InvocationIds.routed("t" + event.getSerial(), OBJECT);
        Origin.Builder origin = Origin.newBuilder()
                .setSubscription(TRIGGER)
                .setSerial(event.getSerial())
                .setObject(OBJECT)
                .setIsOfJob(event.getIsWalked())
                .setVersion(event.getVersion());
        home.run(home.startOf(id).setOrigin(origin).build(), firstStep);
        return id;
    }

    private void retryTheList(boolean mayRepeatWrites) {
        OutboxCommand.Builder command = OutboxCommand.newBuilder();
        command.getRedriveBuilder()
                .setSubscription(TRIGGER)
                .setThroughSerial(outbox.lastSerial())
                .setIncludesWritesLost(mayRepeatWrites);
        apply(command);
        if (outbox.count(TRIGGER, Stage.WAITING) > 0) {
            deliver(RETURNS);
        }
        home.pass(A_WHILE);
    }

    private void apply(OutboxCommand.Builder command) {
        var _ = new OutboxMachine(KeyEvents::visitHeads)
                .apply(command.build().toByteString(), home.table.of(OutboxMachine.ID), home.context());
    }

    private void write(Write.Builder write) {
        write.setVersioning(Versioning.ENABLED).getAdmittedByBuilder().setRevision(1);
        write.getTicketBuilder().setNonce(home.table.of(ObjectMachine.ID).size() + 1);
        var _ = new ObjectMachine(new ObjectHeat(() -> 0))
                .apply(
                        Command.newBuilder().setWrite(write).build().toByteString(),
                        home.table.of(ObjectMachine.ID),
                        home.context());
    }

    private List<DeliveryFailure> listed() {
        return outbox.events(TRIGGER, Stage.FAILED, 0).map(Event::getFailure).toList();
    }

    private long starts() {
        return home.ran.stream().filter(Request::hasOrigin).count();
    }
}
