package dev.driftwood.invocation.workflow;

import static dev.driftwood.invocation.home.LedgerTable.parse;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.wire.MemberFindings;
import dev.driftwood.invocation.wire.StepFindings;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.replication.TableView;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a home keeps what its workflows' steps have found. A step that asks the same as an earlier one of its member replaces that row,
 * so polling takes no room.
 *
 * <pre>
 *   'w' | id | 0 | 255 | member:4 ... | 0:4 | has failed:1 | digest of the questions      StepFindings
 * </pre>
 *
 * The members lead from the root's child to the step's own. Children are numbered as they are made, so the rows of a member and of the
 * children of its earlier calls come just before those of its present call's.
 */
record FindingsTable(WorkflowTable rows) {
    static final ByteString QUERY = ByteString.fromHex("fa");

    /** About 30,000 objects, which is more than a step has the time to look up again. */
    private static final int MAX_ANSWER_BYTES = 2 << 20;

    static ByteString prefixOf(String workflow) {
        return WorkflowTable.keyOf(workflow).concat(ByteString.fromHex("ff"));
    }

    ByteString keyOf(WorkflowMember member, boolean hasFailed, ByteString questions) {
        return ownRowsOf(pathOf(member))
                .concat(ByteString.fromHex(hasFailed ? "01" : "00").concat(questions));
    }

    /** What the member and its descendants have found, and what each of its ancestors knew when it made the next. */
    MemberFindings knownTo(WorkflowStep step) {
        var known = MemberFindings.newBuilder();
        List<WorkflowMember> lineage = new ArrayList<>();
        rows.member(step.getWorkflow(), step.getMember()).ifPresent(lineage::add);
        while (!lineage.isEmpty() && lineage.getLast().getNumber() > 0) {
            lineage.add(parentOf(lineage.getLast()));
        }
        int bytes = 0;
        for (WorkflowMember member : lineage) {
            boolean isAncestor = member.getNumber() != step.getMember();
            ByteString path = pathOf(member);
            ByteString end = isAncestor ? path.concat(number(member.getFirstChild())) : TableView.endOf(path);
            for (var row = rows.rows(path, end).iterator(); row.hasNext(); ) {
                TableView.Entry entry = row.next();
                StepFindings found = parse(StepFindings.parser(), entry.value());
                bytes += entry.value().size();
                if (bytes > MAX_ANSWER_BYTES) {
                    return MemberFindings.newBuilder().setIsPartial(true).build();
                }
                // A member that is retried goes on from its checkpoint. Only its parent has heard from the step that
                // failed.
                if (!(found.getHasFailed() && entry.key().startsWith(ownRowsOf(path)))) {
                    known.addSteps(found.toBuilder().clearAccount().setIsInherited(isAncestor));
                }
            }
        }
        return known.build();
    }

    private ByteString pathOf(WorkflowMember member) {
        return member.getNumber() == 0
                ? prefixOf(member.getWorkflow())
                : pathOf(parentOf(member)).concat(number(member.getNumber()));
    }

    private static ByteString ownRowsOf(ByteString path) {
        return path.concat(number(0));
    }

    private WorkflowMember parentOf(WorkflowMember child) {
        return rows.member(child.getWorkflow(), child.getParent()).orElseThrow();
    }

    private static ByteString number(int member) {
        return WorkflowTable.number(member).substring(Long.BYTES - Integer.BYTES);
    }
}
