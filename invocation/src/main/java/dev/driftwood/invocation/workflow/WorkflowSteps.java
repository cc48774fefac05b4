package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.delivery.TriggerDeliveries;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.notice.NoticeMachine;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.Table;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.wire.Event;
import java.util.Optional;

/** Has a home's commands change a workflow together with its steps. A step's event and notice wait for the workflow's end. */
public final class WorkflowSteps extends TriggerDeliveries {
    private final Table shard;
    private final ApplyContext context;

    public WorkflowSteps(Table shard, ApplyContext context) {
        super(shard, context);
        this.shard = shard;
        this.context = context;
    }

    @Override
    public boolean begin(Request request) {
        Optional<WorkflowRules> ledger =
                Optional.of(request).filter(Request::hasStep).map(this::ledgerOf);
        if (!ledger.stream().allMatch(found -> found.awaits(request.getStep()))
                || !super.begin(request)
                || goesToItsWorkflow(request)) {
            return false;
        }
        ledger.ifPresent(found -> found.begin(request));
        return true;
    }

    /** Whether the event that has just begun belongs to the workflow that failed it before. The send is then denied. */
    private boolean goesToItsWorkflow(Request delivery) {
        Origin origin = delivery.getOrigin();
        return delivery.hasOrigin()
                && Outbox.beside(shard)
                        .begun(origin.getSubscription(), origin.getSerial())
                        .filter(Event::hasFormerFailure)
                        .filter(event -> new WorkflowLedger(
                                        shard, context, event.getFormerFailure().getDelivery())
                                .takesBack(event, delivery))
                        .isPresent();
    }

    @Override
    public void amend(Entry before, Entry amended) {
        Request request = before.getRequest();
        if (!request.hasStep() || shard.isCommandFromV51OrEarlier()) {
            super.amend(before, amended);
        } else if (amended.getEnding().hasFault() && !before.getEnding().hasFault()) {
            new WorkflowLedger(shard, context, request.getStep().getWorkflow()).noteLostWrites(request);
        }
    }

    @Override
    public void noteLostWork(Request work) {
        if (!shard.isCommandFromV51OrEarlier()) {
            InvocationIds.workflowStartedBy(work.getId())
                    .ifPresent(workflow -> new WorkflowLedger(shard, context, workflow).noteLostStep(work));
        }
    }

    @Override
    public void ended(Entry unfinished, Entry ended) {
        if (unfinished.getRequest().hasStep()) {
            NoticeMachine.queueRequests(shard, ended);
            ledgerOf(unfinished.getRequest())
                    .end(
                            unfinished,
                            ended.getEnding().toBuilder().clearAfterCommit().build());
        } else {
            super.ended(unfinished, ended);
        }
    }

    private WorkflowRules ledgerOf(Request step) {
        return WorkflowRules.of(shard, context, step.getStep().getWorkflow());
    }
}
