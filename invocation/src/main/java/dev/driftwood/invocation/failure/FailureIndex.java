package dev.driftwood.invocation.failure;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.wire.FailureQuery;
import dev.driftwood.invocation.wire.FailureReport;
import dev.driftwood.invocation.wire.IndexedFailure;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.SendPosition;
import dev.driftwood.replication.Messages;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.outbox.FailurePage;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Rows by which a machine finds what has failed, the newest first. Nothing that succeeds has one.
 *
 * <pre>
 *   'f' | time:8 | seed:8    IndexedFailure. Both numbers are subtracted from the greatest long
 * </pre>
 */
public final class FailureIndex {
    /** Bounds a query that matches few of many rows. Its page then ends early. */
    static final int MAX_ROWS_SEARCHED = 20_000;

    private static final ByteString ROWS = ByteString.copyFromUtf8("f");

    /** Begins every query of the index. No UTF-8 does, so it is not taken for an invocation's id. */
    public static final ByteString QUERY = ByteString.fromHex("fc");

    private FailureIndex() {}

    static ByteString encode(FailureQuery query) {
        return QUERY.concat(query.toByteString());
    }

    public static SendPosition positionOf(Request request) {
        return SendPosition.newBuilder()
                .setTimeMillis(request.getTimeMillis())
                .setSeed(request.getSeed())
                .build();
    }

    /** For an invocation that has failed. */
    public static void put(Table table, Request request) {
        put(
                table,
                IndexedFailure.newBuilder()
                        .setPosition(positionOf(request))
                        .setInvocation(request.getId())
                        .setAccount(request.getAccount())
                        .setFunction(request.getCode().getFunction())
                        .build());
    }

    public static void put(Table table, IndexedFailure failure) {
        table.put(key(failure.getPosition()), failure.toByteString());
    }

    /** An encoded {@link IndexedFailure}. */
    public static Optional<ByteString> rowAt(TableView table, SendPosition position) {
        return table.get(key(position));
    }

    public static void remove(Table table, SendPosition position) {
        table.delete(key(position));
    }

    /** @param range after a split, the table also has the other half's rows */
    public static FailureReport search(TableView table, ByteString encoded, HashRange range) {
        FailureQuery query = Messages.parse(FailureQuery.parser(), encoded.substring(QUERY.size()));
        FailureReport.Builder report = FailureReport.newBuilder().setLastHash(range.last());
        int searched = 0;
        int bytes = 0;
        for (var row : table.scan(query.hasFrom() ? key(query.getFrom()) : ROWS, TableView.endOf(ROWS))) {
            IndexedFailure failure = Messages.parse(IndexedFailure.parser(), row.value());
            if (failure.getPosition().getTimeMillis() < query.getSinceMillis()) {
                break;
            }
            boolean isWanted = matches(failure, query) && range.contains(InvocationIds.homeOf(failure.getInvocation()));
            bytes += isWanted ? row.value().size() : 0;
            if (searched++ == MAX_ROWS_SEARCHED
                    || bytes > FailurePage.MAX_BYTES_OF_A_SHARD
                    || (isWanted && report.getFailuresCount() == query.getLimit())) {
                return report.setNext(failure.getPosition()).build();
            }
            if (isWanted) {
                report.addFailures(failure);
            }
        }
        return report.build();
    }

    private static boolean matches(IndexedFailure failure, FailureQuery query) {
        return (query.getAccount().isEmpty() || query.getAccount().equals(failure.getAccount()))
                && (query.getFunction().isEmpty() || query.getFunction().equals(failure.getFunction()));
    }

    private static ByteString key(SendPosition position) {
        return ROWS.concat(ByteString.copyFrom(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(Long.MAX_VALUE - position.getTimeMillis())
                .putLong(Long.MAX_VALUE - position.getSeed())
                .flip()));
    }
}
