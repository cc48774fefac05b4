package dev.driftwood.invocation.workflow;

import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.WorkflowCommand;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.invocation.workflow.WorkflowTable.MemberId;
import dev.driftwood.replication.map.GroupRecipient;

/** What a shard's leader has to do for its workflows. */
sealed interface Chore {
    enum Kind {
        STEP,
        SWEEP,
        FORGET,
        DROP_STRAYS,
        ADVANCE
    }

    /** Names a chore, in whichever queue it was found. */
    record Key(Kind kind, Object subject) {
        static Key of(Kind kind, MemberId id) {
            return new Key(kind, new MemberId(id.workflow(), id.number(), id.turn(), 0));
        }
    }

    record Send(Request step, boolean wasPutOff) implements Chore {}

    record Propose(GroupRecipient home, WorkflowCommand.Builder command) implements Chore {
        static Propose of(WorkflowStep target, WorkflowCommand.Builder command) {
            return new Propose(Steps.homeOf(target), command.setTarget(target));
        }
    }

    record Forget(WorkflowStep root) implements Chore {}
}
