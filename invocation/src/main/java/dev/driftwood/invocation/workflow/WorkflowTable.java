package dev.driftwood.invocation.workflow;

import static dev.driftwood.invocation.home.LedgerTable.parse;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.failure.FailureIndex;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Workflow;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.replication.TableView;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Where a shard keeps its workflows. Numbers are big-endian.
 *
 * <pre>
 *   'w' | id | 0                        Workflow
 *   'w' | id | 0 | member:4             WorkflowMember
 *   'w' | id | 0 | 255 | ...            see {@link FindingsTable}
 *   'r' | millis:8 | id | 0 | member:4  turn:8, of the members that are ready, by since when
 *   'z' | millis:8 | id | 0 | member:4  turn:8, of those that sleep, by until when
 *   'y' | clock:8 | id | 0 | member:4   turn:8, of the same, by the {@link WorkflowClock}
 *   'o' | millis:8 | id | 0 | member:4  turn:8, of those that were put off, by since when
 *   'v' | millis:8 | id | 0 | member:4  turn:8, of those whose children have to be swept
 *   'x' | clock:8 | id | 0 | 0:4        turn:8, of the roots that have ended, by when
 *   'e' | millis:8 | id | 0 | 0:4       turn:8, of those that ended in format V51, and so before the clock began
 *   'R', 'Z', 'Y', 'O', 'V', 'X', 'E'   the first key of each of those queues, so that no scan wades through deleted rows
 *   'c'                                 clock:8, unless it is 0
 *   'm' | hash                          count:8, of the members that may yet run this module
 *   'f' | ...                           every workflow, in the form of a {@link FailureIndex}
 *   's'                                 after a split, the key from which the other half's rows have yet to be dropped
 * </pre>
 */
class WorkflowTable {
    static final ByteString WORKFLOWS = ByteString.copyFromUtf8("w");
    static final ByteString MODULES = ByteString.copyFromUtf8("m");
    static final ByteString STRAYS = ByteString.copyFromUtf8("s");
    static final ByteString CLOCK = ByteString.copyFromUtf8("c");
    private static final int QUEUE_PREFIX_BYTES = 1 + Long.BYTES;

    enum Queue {
        READY("r", "R"),
        SLEEPING("z", "Z"),
        OVERSLEEPING("y", "Y"),
        PUT_OFF("o", "O"),
        SWEEPING("v", "V"),
        ENDED("x", "X"),
        ENDED_IN_V51("e", "E");

        final ByteString rows;
        final ByteString head;

        Queue(String rows, String head) {
            this.rows = ByteString.copyFromUtf8(rows);
            this.head = ByteString.copyFromUtf8(head);
        }

        ByteString at(long millis) {
            return rows.concat(number(Math.max(0, millis)));
        }
    }

    record MemberId(String workflow, int number, int turn, long millis) {}

    private final TableView view;

    WorkflowTable(TableView view) {
        this.view = view;
    }

    Optional<Workflow> workflow(String id) {
        return view.get(keyOf(id)).map(row -> parse(Workflow.parser(), row));
    }

    Optional<WorkflowMember> member(String workflow, int number) {
        return view.get(keyOf(workflow, number)).map(row -> parse(WorkflowMember.parser(), row));
    }

    /** Those of its last checkpoint. */
    Stream<WorkflowMember> childrenOf(WorkflowMember parent) {
        return IntStream.range(0, parent.getChildren())
                .mapToObj(i ->
                        member(parent.getWorkflow(), parent.getFirstChild() + i).orElseThrow());
    }

    /** The members whose time is before this, the earliest first. */
    Stream<MemberId> dueIn(Queue queue, long millis) {
        ByteString end = queue.at(millis);
        return view.get(queue.head)
                .filter(head -> ByteString.unsignedLexicographicalComparator().compare(head, end) < 0)
                .map(head -> rows(head, end).map(WorkflowTable::idIn))
                .orElseGet(Stream::empty);
    }

    /** The members that follow this one in the queue, whether or not it is still there. */
    Stream<MemberId> after(Queue queue, MemberId last) {
        ByteString next = queue.at(last.millis())
                .concat(keyOf(last.workflow(), last.number() + 1).substring(1));
        return hasAnyIn(queue) ? rows(next, TableView.endOf(queue.rows)).map(WorkflowTable::idIn) : Stream.empty();
    }

    boolean hasAnyIn(Queue queue) {
        return view.get(queue.head).isPresent();
    }

    boolean hasQueued() {
        return Stream.of(Queue.values()).anyMatch(this::hasAnyIn);
    }

    boolean hasWorkflows() {
        return hasQueued()
                || rows(WORKFLOWS, TableView.endOf(WORKFLOWS)).findAny().isPresent();
    }

    long clock() {
        return numberAt(view, CLOCK);
    }

    /** What its next step runs. A child's row repeats neither its parent's code nor its grants. */
    Code codeOf(WorkflowMember member) {
        if (member.getNumber() == 0 || !member.getCode().getHash().isEmpty()) {
            return member.getCode();
        }
        Code ofParent = codeOf(member(member.getWorkflow(), member.getParent()).orElseThrow());
        return member.hasCode() ? Grants.of(ofParent).applyTo(member.getCode()) : ofParent;
    }

    List<String> modulesInUse() {
        return rows(MODULES, TableView.endOf(MODULES))
                .map(row -> row.key().substring(1).toStringUtf8())
                .toList();
    }

    boolean hasStrays() {
        return view.get(STRAYS).isPresent();
    }

    static long numberAt(TableView table, ByteString key) {
        return table.get(key).map(row -> row.asReadOnlyByteBuffer().getLong()).orElse(0L);
    }

    final Stream<TableView.Entry> rows(ByteString from, ByteString to) {
        return StreamSupport.stream(view.scan(from, to).spliterator(), false);
    }

    private static MemberId idIn(TableView.Entry queued) {
        ByteString key = queued.key();
        int numberAt = key.size() - Integer.BYTES;
        return new MemberId(
                key.substring(QUEUE_PREFIX_BYTES, numberAt - 1).toStringUtf8(),
                key.substring(numberAt).asReadOnlyByteBuffer().getInt(),
                (int) queued.value().asReadOnlyByteBuffer().getLong(),
                key.substring(1).asReadOnlyByteBuffer().getLong());
    }

    /** Every workflow's id is printable ASCII. */
    static ByteString keyOf(String id) {
        return ByteString.copyFromUtf8("w" + id + '\0');
    }

    static ByteString keyOf(String workflow, int member) {
        return keyOf(workflow).concat(number(member).substring(Long.BYTES - Integer.BYTES));
    }

    static ByteString number(long value) {
        return LedgerTable.number(value);
    }
}
