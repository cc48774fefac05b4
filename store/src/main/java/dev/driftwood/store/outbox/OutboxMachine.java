package dev.driftwood.store.outbox;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.Messages;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.OutboxCommand;
import dev.driftwood.store.wire.OutboxQuery;
import dev.driftwood.store.wire.OutboxReport;
import dev.driftwood.store.wire.OutboxResult;
import dev.driftwood.store.wire.Stage;
import java.util.Optional;

/** Runs the commands that concern a shard's {@link Outbox} alone. Writes and deliveries change it from their own commands. */
public final class OutboxMachine implements ReplicatedMachine {
    public static final MachineId ID = new MachineId(5);

    private final BackfillScans.Heads heads;

    public OutboxMachine(BackfillScans.Heads heads) {
        this.heads = heads;
    }

    @Override
    public MachineId id() {
        return ID;
    }

    @Override
    public ByteString apply(ByteString encoded, Table table, ApplyContext context) {
        OutboxCommand command = Messages.parse(OutboxCommand.parser(), encoded);
        var outbox = new Outbox(table);
        var walks = new BackfillScans(table, context.range(), heads);
        OutboxResult result = switch (command.getKindCase()) {
            case MATCH -> outbox.match(command.getMatch());
            case REJECT -> {
                outbox.reject(command.getReject());
                yield OutboxResult.getDefaultInstance();
            }
            case RAISE_GENERATION -> {
                walks.raiseGeneration(command.getRaiseGeneration());
                yield OutboxResult.getDefaultInstance();
            }
            case WALK -> {
                walks.advance(command.getWalk());
                yield OutboxResult.getDefaultInstance();
            }
            case PURGE -> {
                if (command.getPurge().getEndsWalk()) {
                    walks.end(command.getPurge().getSubscription());
                }
                yield outbox.purge(command.getPurge());
            }
            case REDRIVE -> outbox.redrive(command.getRedrive(), context);
            case DISCARD -> outbox.discard(command.getDiscard(), context.range());
            case DROP_STRAYS -> outbox.dropStrays(context.range());
            case KIND_NOT_SET -> throw new IllegalStateException("a command from a newer version: upgrade");
        };
        return result.toByteString();
    }

    @Override
    public ByteString query(ByteString encoded, TableView table, ApplyContext context) {
        OutboxQuery query = Messages.parse(OutboxQuery.parser(), encoded);
        var outbox = new OutboxView(table);
        var report = OutboxReport.newBuilder()
                .addAllBacklogs(outbox.backlogs())
                .setLastSerial(outbox.lastSerial())
                .setGeneration(outbox.walkState().getGeneration())
                .setLastHash(context.range().last());
        if (query.getFailures() > 0) {
            var page = new FailurePage<Event>(
                    FailurePage::positionOf,
                    query.getFailures(),
                    FailurePage.MAX_BYTES_OF_A_SHARD,
                    Optional.of(query.getFrom()).filter(_ -> query.hasFrom()));
            outbox.events(query.getSubscription(), Stage.FAILED, 0)
                    .filter(event -> context.range().contains(KeyHash.of(event.getObject())))
                    .forEach(page::offer);
            report.addAllFailures(page.events());
            page.next().ifPresent(report::setNext);
        }
        return report.build().toByteString();
    }

    @Override
    public void narrow(Table table, ApplyContext context) {
        new Outbox(table).noteSplit();
        new BackfillScans(table, context.range(), heads).noteSplit();
    }
}
