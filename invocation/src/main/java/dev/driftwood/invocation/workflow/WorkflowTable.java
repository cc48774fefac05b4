package dev.driftwood.invocation.workflow;

import static dev.driftwood.invocation.home.LedgerTable.parse;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.failure.FailureIndex;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.wire.Workflow;
import dev.driftwood.invocation.wire.WorkflowMember;
import dev.driftwood.invocation.wire.WorkflowMember.Phase;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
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
 *   'r' | millis:8 | id | 0 | member:4  turn:8, of the members that are ready, by since when
 *   'z' | millis:8 | id | 0 | member:4  turn:8, of those that sleep, by until when
 *   'e' | millis:8 | id | 0 | 0:4       turn:8, of the roots that have ended, by when
 *   'R', 'Z', 'E'                       the first key of each of those queues, so that no scan wades through deleted rows
 *   'm' | hash                          count:8, of the members that may yet run this module
 *   'f' | ...                           every workflow, in the form of a {@link FailureIndex}
 *   's'                                 after a split, the key from which the other half's rows have yet to be dropped
 * </pre>
 */
class WorkflowTable {
    private static final ByteString WORKFLOWS = ByteString.copyFromUtf8("w");
    private static final ByteString MODULES = ByteString.copyFromUtf8("m");
    private static final ByteString STRAYS = ByteString.copyFromUtf8("s");
    private static final int QUEUE_PREFIX_BYTES = 1 + Long.BYTES;

    enum Queue {
        READY("r", "R"),
        SLEEPING("z", "Z"),
        ENDED("e", "E");

        private final ByteString rows;
        private final ByteString head;

        Queue(String rows, String head) {
            this.rows = ByteString.copyFromUtf8(rows);
            this.head = ByteString.copyFromUtf8(head);
        }

        private ByteString at(long millis) {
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
        return view.get(queue.head).stream()
                .filter(head -> ByteString.unsignedLexicographicalComparator().compare(head, end) < 0)
                .flatMap(head -> rows(head, end))
                .map(WorkflowTable::idIn);
    }

    List<String> modulesInUse() {
        return rows(MODULES, TableView.endOf(MODULES))
                .map(row -> row.key().substring(1).toStringUtf8())
                .toList();
    }

    boolean hasStrays() {
        return view.get(STRAYS).isPresent();
    }

    /** Keeps the queues and the counts in step with the members. */
    static final class Editor extends WorkflowTable {
        private static final int STRAYS_AT_ONCE = 2048;

        private final Table table;

        Editor(Table table) {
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
            String module = before.map(Editor::moduleOf).orElse("");
            if (!module.equals(moduleOf(member))) {
                count(module, -1);
                count(moduleOf(member), 1);
            }
            table.put(keyOf(member.getWorkflow(), member.getNumber()), member.toByteString());
            queueOf(member).ifPresent(queue -> {
                ByteString key = keyIn(queue, member);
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
            table.delete(keyOf(member.getWorkflow(), member.getNumber()));
        }

        void noteSplit() {
            if (rows(WORKFLOWS, TableView.endOf(WORKFLOWS)).findAny().isPresent()) {
                table.put(STRAYS, WORKFLOWS);
            }
        }

        void dropStrays(HashRange range) {
            int seen = 0;
            for (var row :
                    table.scan(table.get(STRAYS).orElse(TableView.endOf(WORKFLOWS)), TableView.endOf(WORKFLOWS))) {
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
                } else {
                    remove(parse(WorkflowMember.parser(), row.value()));
                }
            }
            table.delete(STRAYS);
        }

        private void dequeue(WorkflowMember member) {
            queueOf(member).ifPresent(queue -> {
                ByteString key = keyIn(queue, member);
                table.delete(key);
                if (table.get(queue.head).equals(Optional.of(key))) {
                    rows(key, TableView.endOf(queue.rows))
                            .findFirst()
                            .ifPresentOrElse(next -> table.put(queue.head, next.key()), () -> table.delete(queue.head));
                }
            });
        }

        private void count(String module, int more) {
            if (module.isEmpty()) {
                return;
            }
            ByteString key = MODULES.concat(ByteString.copyFromUtf8(module));
            long count = more
                    + table.get(key)
                            .map(row -> row.asReadOnlyByteBuffer().getLong())
                            .orElse(0L);
            if (count > 0) {
                table.put(key, number(count));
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

        private static Optional<Queue> queueOf(WorkflowMember member) {
            return member.getPhase() == Phase.READY
                    ? Optional.of(member.getIsSleeping() ? Queue.SLEEPING : Queue.READY)
                    : Optional.of(Queue.ENDED).filter(_ -> member.getPhase() == Phase.ENDED && member.getNumber() == 0);
        }

        private static ByteString keyIn(Queue queue, WorkflowMember member) {
            return queue.at(member.getMillis())
                    .concat(keyOf(member.getWorkflow(), member.getNumber()).substring(1));
        }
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
    private static ByteString keyOf(String id) {
        return ByteString.copyFromUtf8("w" + id + '\0');
    }

    private static ByteString keyOf(String workflow, int member) {
        return keyOf(workflow).concat(number(member).substring(Long.BYTES - Integer.BYTES));
    }

    private static ByteString number(long value) {
        return LedgerTable.number(value);
    }
}
