package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.delivery.TriggerDeliveries;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.Table;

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
        if (!request.hasStep()) {
            return super.begin(request);
        }
        WorkflowLedger ledger = ledgerOf(request);
        if (!ledger.awaits(request.getStep()) || !super.begin(request)) {
            return false;
        }
        ledger.begin(request);
        return true;
    }

    @Override
    public void ended(Entry unfinished, Entry ended) {
        if (unfinished.getRequest().hasStep()) {
            ledgerOf(unfinished.getRequest()).end(unfinished, ended.getEnding());
        } else {
            super.ended(unfinished, ended);
        }
    }

    private WorkflowLedger ledgerOf(Request step) {
        return new WorkflowLedger(shard, context, step.getStep().getWorkflow());
    }
}
