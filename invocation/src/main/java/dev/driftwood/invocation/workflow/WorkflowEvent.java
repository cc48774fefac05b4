package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.delivery.EventObject;
import dev.driftwood.invocation.delivery.TriggerDeliveries;
import dev.driftwood.invocation.home.CommitLedger;
import dev.driftwood.invocation.notice.NoticeMachine;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Workflow;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.Table;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.wire.DeliveryFailure;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.Stage;

/**
 * Ties a workflow to the event that started it, if one did, and queues its notice.
 *
 * <p><b>Why no retry repeats a step.</b> The event is parked while the workflow runs, and listed under its id once it has failed. A
 * retry of the workflow takes it from that list. A retry of the list has it delivered, and the command that would accept that finds
 * the workflow by that id, and resumes it instead. Another starts only if this one has committed nothing, or if a person accepts
 * repeated writes, and then this one can never be resumed.
 */
final class WorkflowEvent {
    private final Table shard;
    private final Outbox outbox;
    private final TriggerDeliveries deliveries;
    private final WorkflowTableEditor rows;
    private final Workflow.Builder workflow;

    WorkflowEvent(Table shard, ApplyContext context, WorkflowTableEditor rows, Workflow.Builder workflow) {
        this.shard = shard;
        this.rows = rows;
        this.workflow = workflow;
        outbox = Outbox.beside(shard);
        deliveries = new TriggerDeliveries(shard, context);
    }

    /** A revived shard gives out ids again, so the id alone does not tell. */
    boolean is(Origin other) {
        return exists()
                && origin().getSubscription() == other.getSubscription()
                && origin().getObject().equals(other.getObject())
                && origin().getVersion() == other.getVersion();
    }

    void putToRest() {
        if (isHeld()) {
            outbox.putToRest(origin().getSubscription(), origin().getSerial());
        }
    }

    void settle(Entry whole, WorkflowMember root) {
        if (isHeld() && isForDeletedObject(root) && object().renewEventOfJob()) {
            giveWay(whole, root.toBuilder().setIsFinal(true).build());
        } else {
            end(whole, root);
            NoticeMachine.queue(shard, whole);
        }
    }

    /** The job still owes its object a workflow, but this one can commit nothing more. */
    private void giveWay(Entry whole, WorkflowMember root) {
        rows.save(root.toBuilder());
        if (root.getSteps() == 0) {
            outbox.retry(origin().getSubscription(), origin().getSerial(), 0);
        } else {
            list(whole, root);
            NoticeMachine.queue(shard, whole);
        }
    }

    void end(Entry whole, WorkflowMember root) {
        if (!isHeld()) {
            return;
        }
        long subscription = origin().getSubscription();
        if (!root.getEnding().hasFault()) {
            outbox.complete(subscription, origin().getSerial());
        } else if (isForDeletedObject(root)) {
            outbox.skip(subscription, origin().getSerial());
        } else {
            list(whole, root);
        }
    }

    private static boolean isForDeletedObject(WorkflowMember root) {
        Fault fault = root.getEnding().getFault();
        return !fault.getOfFunction() && fault.getCode().equals(CommitLedger.OBJECT_DELETED);
    }

    private void list(Entry whole, WorkflowMember root) {
        DeliveryFailure.Builder failure = deliveries
                .failureOf(whole)
                .setCommittedSteps(root.getSteps())
                .setWouldRepeatWrites(workflow.getHasLostWrites()
                        || (root.getSteps() > 0 && !WorkflowRules.mayRetry(workflow, root)));
        outbox.fail(origin().getSubscription(), origin().getSerial(), failure.build());
        workflow.setFailedSerial(outbox.lastSerial());
    }

    boolean hasLostItsObject() {
        return !workflow.getHasDeletedItsObject() && object().wasDeleted();
    }

    private EventObject object() {
        return new EventObject(shard, origin());
    }

    void amend(Entry before, Entry amended) {
        deliveries.amend(before, amended);
    }

    boolean isListed() {
        return exists()
                && outbox.event(origin().getSubscription(), Stage.FAILED, workflow.getFailedSerial())
                        .filter(event -> event.getFailure()
                                .getDelivery()
                                .equals(workflow.getRequest().getId()))
                        .isPresent();
    }

    /** Returns whether the workflow may resume, which it may not while another event of its object is being delivered. */
    boolean reclaim() {
        if (exists() && outbox.hasBegun(origin().getSubscription(), origin().getObject())) {
            return false;
        } else if (isListed()) {
            outbox.reclaim(origin().getSubscription(), workflow.getFailedSerial());
            workflow.getRequestBuilder().getOriginBuilder().setSerial(workflow.getFailedSerial());
        }
        return true;
    }

    /** For its event, which has begun again under another serial. */
    void adopt(Origin begun) {
        workflow.getRequestBuilder().setOrigin(begun);
        putToRest();
    }

    /** For an event that has begun, and whose earlier workflow, if it had one, is forgotten. Returns whether it is listed again. */
    boolean failAgainIfItWrote(Event begun, Request delivery) {
        DeliveryFailure former = begun.getFormerFailure();
        boolean mayHaveWritten = former.hasCommittedSteps() ? former.getCommittedSteps() > 0 : delivery.hasStep();
        if (!mayHaveWritten || begun.getMayRepeatWrites()) {
            return false;
        }
        outbox.fail(
                delivery.getOrigin().getSubscription(),
                begun.getSerial(),
                former.toBuilder().setWouldRepeatWrites(true).build());
        return true;
    }

    /** A workflow that is resumed after its failure was discarded runs without its event. */
    private boolean isHeld() {
        return exists()
                && outbox.begun(origin().getSubscription(), origin().getSerial())
                        .isPresent();
    }

    private boolean exists() {
        return workflow.getRequest().hasOrigin();
    }

    private Origin origin() {
        return workflow.getRequest().getOrigin();
    }
}
