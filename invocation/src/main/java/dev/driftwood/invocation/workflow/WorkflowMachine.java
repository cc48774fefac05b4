package dev.driftwood.invocation.workflow;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.failure.FailureIndex;
import dev.driftwood.invocation.home.HomeMachine;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.wire.ModulesInUse;
import dev.driftwood.invocation.wire.WorkflowCommand;
import dev.driftwood.invocation.wire.WorkflowReport;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;

/** Runs the {@link WorkflowLedger} for commands that are no invocation's. A query is a workflow's id, or one of the {@link FindingsTable}, or else as for a {@link HomeMachine}. */
public final class WorkflowMachine implements ReplicatedMachine {
    public static final MachineId ID = new MachineId(14);

    @Override
    public MachineId id() {
        return ID;
    }

    @Override
    public ByteString apply(ByteString encoded, Table table, ApplyContext context) {
        WorkflowCommand command = LedgerTable.parse(WorkflowCommand.parser(), encoded);
        if (command.hasDropStrays()) {
            new WorkflowTableEditor(table.of(ID)).dropStrays(context.range());
            return ByteString.EMPTY;
        } else if (command.hasAdvance()) {
            WorkflowClock.advance(new WorkflowTableEditor(table.of(ID)), command.getAdvance());
            return ByteString.EMPTY;
        }
        return WorkflowRules.of(table, context, command.getTarget().getWorkflow())
                .apply(command)
                .toByteString();
    }

    @Override
    public ByteString query(ByteString query, TableView table, ApplyContext context) {
        var rows = new WorkflowTable(table);
        if (query.equals(HomeMachine.MODULES_IN_USE)) {
            return ModulesInUse.newBuilder()
                    .addAllHashes(rows.modulesInUse())
                    .setLastKeyHash(context.range().last())
                    .build()
                    .toByteString();
        } else if (query.startsWith(FindingsTable.QUERY)) {
            WorkflowStep step = LedgerTable.parse(WorkflowStep.parser(), query.substring(FindingsTable.QUERY.size()));
            return new FindingsTable(rows).knownTo(step).toByteString();
        }
        return query.startsWith(FailureIndex.QUERY)
                ? FailureIndex.search(table, query, context.range()).toByteString()
                : reportOf(rows, query.toStringUtf8()).toByteString();
    }

    @Override
    public void narrow(Table table, ApplyContext context) {
        new WorkflowTableEditor(table).noteSplit();
    }

    static WorkflowReport reportOf(WorkflowTable rows, String id) {
        return rows.workflow(id)
                .filter(workflow -> !workflow.getIsExpired())
                .map(workflow -> WorkflowReport.newBuilder()
                        .setWorkflow(workflow)
                        .setRoot(rows.member(id, 0).orElseThrow())
                        .build())
                .orElse(WorkflowReport.getDefaultInstance());
    }
}
