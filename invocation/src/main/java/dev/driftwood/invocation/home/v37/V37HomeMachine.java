package dev.driftwood.invocation.home.v37;

import dev.driftwood.invocation.home.HomeMachine;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.invocation.workflow.WorkflowSteps;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.Table;

/** A home that also applies the commands of format V37. */
public final class V37HomeMachine extends HomeMachine {
    public V37HomeMachine() {
        super(WorkflowSteps::new);
    }

    @Override
    protected Verdict apply(Command command, Table table, ApplyContext context) {
        if (V37Ledger.KINDS.contains(command.getKindCase())) {
            return new V37Ledger(table, context).apply(command);
        }
        Verdict verdict = super.apply(command, table, context);
        FirstStep first = command.getAccept().getFirst();
        if (verdict.getGranted() && (first.hasV37Intent() || first.hasV37Ending())) {
            new V37Ledger(table, context).takeFirstStep(verdict.getEntry().getSequence(), first);
        }
        return verdict;
    }
}
