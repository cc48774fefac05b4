package dev.driftwood.invocation.workflow;

import static dev.driftwood.invocation.home.LedgerTable.parse;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.failure.FailureIndex;
import dev.driftwood.invocation.home.HomeMachine;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.wire.StepFindings;
import dev.driftwood.invocation.wire.Workflow;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.invocation.wire.WorkflowMember.Phase;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjLongConsumer;

/** Keeps the queues and the counts in step with the members. */
final class WorkflowTableEditor extends WorkflowTable {
    private static final int STRAYS_AT_ONCE = 2048;

    private final Table table;

    WorkflowTableEditor(Table table) {
        super(table);
        this.table = table;
    }

    boolean isEntryFull() {
        return table.isEntryFull();
    }

    void add(Workflow workflow) {
        FailureIndex.put(table, workflow.getRequest());
        save(workflow);
    }

    void save(Workflow workflow) {
        table.put(keyOf(workflow.getRequest().getId()), workflow.toByteString());
    }

    void remove(Workflow workflow) {
        FailureIndex.remove(table, FailureIndex.positionOf(workflow.getRequest()));
        table.delete(keyOf(workflow.getRequest().getId()));
    }

    void save(WorkflowMember.Builder changed) {
        WorkflowMember member = changed.build();
        Optional<WorkflowMember> before = member(member.getWorkflow(), member.getNumber());
        before.ifPresent(this::dequeue);
        String module = before.map(WorkflowTableEditor::moduleOf).orElse("");
        if (!module.equals(moduleOf(member))) {
            count(module, -1);
            count(moduleOf(member), 1);
        }
        charge(
                member.getAccount(),
                bytesOf(member) - before.map(WorkflowTableEditor::bytesOf).orElse(0L));
        table.put(keyOf(member.getWorkflow(), member.getNumber()), member.toByteString());
        placesOf(member).forEach((queue, key) -> {
            table.put(key, number(member.getTurn()));
            if (table.get(queue.head).stream()
                    .allMatch(head ->
                            ByteString.unsignedLexicographicalComparator().compare(key, head) < 0)) {
                table.put(queue.head, key);
            }
        });
    }

    void remove(WorkflowMember member) {
        dequeue(member);
        count(moduleOf(member), -1);
        charge(member.getAccount(), -bytesOf(member));
        table.delete(keyOf(member.getWorkflow(), member.getNumber()));
    }

    void saveFindings(WorkflowMember member, ByteString questions, StepFindings findings) {
        ByteString key = new FindingsTable(this).keyOf(member, findings.getHasFailed(), questions);
        int replaced = table.get(key).map(ByteString::size).orElse(0);
        charge(findings.getAccount(), findings.getSerializedSize() - replaced);
        table.put(key, findings.toByteString());
    }

    /** Returns whether none are left. */
    boolean removeSomeFindings(String workflow) {
        ByteString prefix = FindingsTable.prefixOf(workflow);
        int removed = 0;
        for (var row : table.scan(prefix, TableView.endOf(prefix))) {
            if (removed++ == WorkflowRules.MEMBERS_AT_ONCE || table.isEntryFull()) {
                return false;
            }
            removeFindings(row);
        }
        return true;
    }

    private void removeFindings(TableView.Entry row) {
        charge(
                parse(StepFindings.parser(), row.value()).getAccount(),
                -row.value().size());
        table.delete(row.key());
    }

    void setClock(long millis) {
        setNumber(table, CLOCK, millis);
    }

    void noteSplit() {
        if (hasWorkflows()) {
            table.put(STRAYS, WORKFLOWS);
        }
    }

    void dropStrays(HashRange range) {
        int seen = 0;
        for (var row : table.scan(table.get(STRAYS).orElse(TableView.endOf(WORKFLOWS)), TableView.endOf(WORKFLOWS))) {
            if (seen++ == STRAYS_AT_ONCE || table.isEntryFull()) {
                table.put(STRAYS, row.key());
                return;
            }
            String name = row.key().substring(1).toString(ISO_8859_1);
            int idLength = name.indexOf('\0');
            if (range.contains(InvocationIds.homeOf(name.substring(0, idLength)))) {
                continue;
            }
            if (idLength == name.length() - 1) {
                remove(parse(Workflow.parser(), row.value()));
            } else if (name.length() > idLength + 1 + Integer.BYTES) {
                removeFindings(row);
            } else {
                remove(parse(WorkflowMember.parser(), row.value()));
            }
        }
        table.delete(STRAYS);
    }

    private void dequeue(WorkflowMember member) {
        placesOf(member).forEach((queue, key) -> {
            table.delete(key);
            if (table.get(queue.head).equals(Optional.of(key))) {
                rows(key, TableView.endOf(queue.rows))
                        .findFirst()
                        .ifPresentOrElse(next -> table.put(queue.head, next.key()), () -> table.delete(queue.head));
            }
        });
    }

    private void count(String module, int more) {
        if (!module.isEmpty()) {
            ByteString key = MODULES.concat(ByteString.copyFromUtf8(module));
            setNumber(table, key, numberAt(table, key) + more);
        }
    }

    /** Its key's share of the disks is judged where steps are accepted. */
    private void charge(String account, long moreBytes) {
        if (!account.isEmpty()) {
            Table homes = table.of(HomeMachine.ID);
            ByteString key = ReplicatedMachine.keyOfBytesBeside(LedgerTable.accountKey(account));
            setNumber(homes, key, numberAt(homes, key) + moreBytes);
        }
    }

    private static long bytesOf(WorkflowMember member) {
        return (long) member.getSerializedSize() + member.getStateBytes();
    }

    private static void setNumber(Table table, ByteString key, long value) {
        if (value > 0) {
            table.put(key, number(value));
        } else {
            table.delete(key);
        }
    }

    /** One that has failed keeps its module for a retry. */
    private static String moduleOf(WorkflowMember member) {
        return member.getPhase() == Phase.ENDED && !member.getEnding().hasFault()
                ? ""
                : member.getCode().getHash();
    }

    /** Its key in each queue that it is in. */
    private static Map<Queue, ByteString> placesOf(WorkflowMember member) {
        Map<Queue, ByteString> places = new EnumMap<>(Queue.class);
        ByteString name = keyOf(member.getWorkflow(), member.getNumber()).substring(1);
        ObjLongConsumer<Queue> place =
                (queue, millis) -> places.put(queue, queue.at(millis).concat(name));
        if (member.getPhase() == Phase.READY) {
            place.accept(
                    member.getIsSleeping() ? Queue.SLEEPING : member.getIsPutOff() ? Queue.PUT_OFF : Queue.READY,
                    member.getMillis());
            if (member.hasWakesBy()) {
                place.accept(Queue.OVERSLEEPING, member.getWakesBy());
            }
        } else if (member.hasSwept()) {
            place.accept(Queue.SWEEPING, member.getMillis());
        } else if (member.getPhase() == Phase.ENDED && member.getNumber() == 0) {
            place.accept(
                    member.hasEndedAt() ? Queue.ENDED : Queue.ENDED_IN_V51,
                    member.hasEndedAt() ? member.getEndedAt() : member.getMillis());
        }
        return places;
    }
}
