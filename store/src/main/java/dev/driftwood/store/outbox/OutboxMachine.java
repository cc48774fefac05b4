package dev.driftwood.store.outbox;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.OutboxQuery;
import dev.driftwood.store.wire.OutboxReport;
import dev.driftwood.store.wire.OutboxResult;
import dev.driftwood.store.wire.Stage;
import java.util.ArrayDeque;
import java.util.List;

/** Runs the commands that concern a shard's {@link Outbox} alone. Writes and deliveries change it from their own commands. */
public final class OutboxMachine implements ReplicatedMachine {
    public static final MachineId ID = new MachineId(5);

    /** For the failures in one answer. It holds several hundred of the usual size. */
    static final int MAX_FAILURES_BYTES = 128 << 10;

    @Override
    public MachineId id() {
        return ID;
    }

    @Override
    public ByteString apply(ByteString encoded, Table table, ApplyContext context) {
        OutboxCommand command = OutboxView.parse(OutboxCommand.parser(), encoded);
        var outbox = new Outbox(table);
        OutboxResult result = switch (command.getKindCase()) {
            case MATCH -> outbox.match(command.getMatch());
            case REJECT -> {
                outbox.reject(command.getReject());
                yield OutboxResult.getDefaultInstance();
            }
            case PURGE -> outbox.purge(command.getPurge());
            case REDRIVE -> outbox.redrive(command.getRedrive(), context.range());
            case DISCARD -> outbox.discard(command.getDiscard(), context.range());
            case DROP_STRAYS -> outbox.dropStrays(context.range());
            case KIND_NOT_SET -> throw new IllegalStateException("a command from a newer version: upgrade");
        };
        return result.toByteString();
    }

    @Override
    public ByteString query(ByteString encoded, TableView table, ApplyContext context) {
        OutboxQuery query = OutboxView.parse(OutboxQuery.parser(), encoded);
        var outbox = new OutboxView(table);
        return OutboxReport.newBuilder()
                .addAllBacklogs(outbox.backlogs())
                .addAllFailures(query.getFailures() == 0 ? List.of() : newestFailures(outbox, query, context.range()))
                .setLastSerial(outbox.lastSerial())
                .setLastHash(context.range().last())
                .build()
                .toByteString();
    }

    private static List<Event> newestFailures(OutboxView outbox, OutboxQuery query, HashRange range) {
        var newest = new ArrayDeque<Event>();
        long bytes = 0;
        for (var failed =
                        outbox.events(query.getSubscription(), Stage.FAILED, 0).iterator();
                failed.hasNext(); ) {
            Event event = failed.next();
            if (range.contains(KeyHash.of(event.getObject()))) {
                newest.addFirst(event);
                bytes += event.getSerializedSize();
            }
            while (newest.size() > query.getFailures() || bytes > MAX_FAILURES_BYTES) {
                bytes -= newest.removeLast().getSerializedSize();
            }
        }
        return List.copyOf(newest);
    }

    @Override
    public void narrow(Table table, ApplyContext context) {
        new Outbox(table).noteSplit();
    }
}
