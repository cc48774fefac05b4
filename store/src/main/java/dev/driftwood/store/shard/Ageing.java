package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.consensus.Table;
import dev.driftwood.cluster.consensus.TableView;
import dev.driftwood.cluster.map.HashRange;
import dev.driftwood.cluster.map.KeyHash;
import dev.driftwood.store.wire.Expiry;
import dev.driftwood.store.wire.Extent;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.Tick;
import dev.driftwood.store.wire.Version;
import java.time.Duration;
import java.util.Map;

/** One tick of a shard's clock: retires tickets, and collects a bounded batch of rows that have aged out. */
final class Ageing {
    /** Bounds how long a tick holds up the writes behind it. */
    static final int MAX_ROWS_PER_TICK = 512;

    /** A holder that is still cramped says so again. One that died must not keep values out of the log for ever. */
    private static final Duration CRAMPED_NOTICE_LIFE = Duration.ofMinutes(5);

    private final Table table;
    private final ShardState.Builder state;
    private final HashRange range;
    private int rowsLeft = MAX_ROWS_PER_TICK;

    Ageing(Table table, ShardState.Builder state, HashRange range) {
        this.range = range;
        this.table = table;
        this.state = state;
    }

    /** @return whether more may be due */
    boolean tick(Tick tick) {
        // Two leaders that timed the same stretch must not count it twice.
        if (state.getClock() == tick.getFrom()) {
            state.setClock(tick.getFrom() + tick.getElapsedMillis());
        }
        long now = state.getClock();
        state.setTicketsRetiredBefore(Math.max(state.getTicketsRetiredBefore(), now - tick.getTicketLifeMillis()));
        Map.copyOf(state.getCrampedMap()).forEach((holder, since) -> {
            if (now - since > CRAMPED_NOTICE_LIFE.toMillis()) {
                state.removeCramped(holder);
            }
        });
        forgetRetiredTickets();
        forgetMultipartEnds();
        forgetAliases();
        collectSince(now - tick.getKeepReplacedMillis());
        dropStrays();
        return rowsLeft == 0;
    }

    /** Drops the keys that a split gave to the other half. Their chains go as those of deleted keys do. */
    private void dropStrays() {
        if (state.getStraysFrom().isEmpty()) {
            return;
        }
        for (var row : table.scan(state.getStraysFrom(), TableView.endOf(Keys.HEADS))) {
            if (!spend()) {
                state.setStraysFrom(row.key());
                return;
            }
            ByteString name = row.key().substring(Keys.HEADS.size());
            if (!range.contains(KeyHash.of(name.toByteArray()))) {
                table.delete(row.key());
                long chain = Rows.parse(row.value(), Version.parser()).getChain();
                enqueue(table, state, name, Expiry.newBuilder().setChain(chain));
            }
        }
        state.clearStraysFrom();
    }

    /** Has something of a key's collected once it is old enough. */
    static void enqueue(Table table, ShardState.Builder state, ByteString name, Expiry.Builder what) {
        state.setLastSerial(state.getLastSerial() + 1);
        table.put(
                Keys.expiry(state.getLastSerial()),
                what.setNameBytes(name).setSince(state.getClock()).build().toByteString());
    }

    private void forgetRetiredTickets() {
        ByteString from = state.getForgottenThrough().isEmpty() ? Keys.ticket(0, 0) : state.getForgottenThrough();
        for (var row : table.scan(from, Keys.ticket(state.getTicketsRetiredBefore(), 0))) {
            if (!drop(row.key())) {
                return;
            }
            state.setForgottenThrough(row.key());
        }
    }

    private void forgetMultipartEnds() {
        ByteString from =
                state.getEndsForgottenThrough().isEmpty() ? Keys.multipartEndsFrom(0) : state.getEndsForgottenThrough();
        for (var row : table.scan(from, Keys.multipartEndsFrom(MultipartEnds.oldestLiveAt(state.getClock())))) {
            if (!drop(row.key())) {
                return;
            }
            state.setEndsForgottenThrough(row.key());
        }
    }

    private void forgetAliases() {
        ByteString first = Keys.aliasSince(0);
        ByteString from = state.getAliasesForgottenThrough().isEmpty() ? first : state.getAliasesForgottenThrough();
        for (var row : table.scan(from, Keys.aliasSince(Math.max(0, state.getClock() - Aliases.LIFE.toMillis())))) {
            if (!drop(row.key())) {
                return;
            }
            table.delete(Keys.alias(row.key().substring(first.size())));
            state.setAliasesForgottenThrough(row.key());
        }
    }

    private void collectSince(long latest) {
        for (var row : table.scan(Keys.expiry(state.getExpiredThrough() + 1), Keys.expiry(Long.MAX_VALUE))) {
            Expiry expiry = Rows.parse(row.value(), Expiry.parser());
            if (expiry.getSince() > latest || !collect(expiry)) {
                return;
            }
            table.delete(row.key());
            state.setExpiredThrough(Keys.lastNumber(row.key()));
        }
    }

    /** @return false if the batch ended first */
    private boolean collect(Expiry expiry) {
        ByteString name = expiry.getNameBytes();
        return switch (expiry.getWhatCase()) {
            case VERSION -> drop(Keys.replaced(name, expiry.getVersion()));
            case CHAIN -> dropChain(name, expiry.getChain());
            case TOMBSTONE -> dropTombstone(name, expiry.getTombstone());
            case WHAT_NOT_SET -> throw new IllegalStateException("an expiry from a newer version");
        };
    }

    private boolean dropChain(ByteString name, long chain) {
        for (var row : table.scan(Keys.extent(name, chain, 0), Keys.extent(name, chain + 1, 0))) {
            if (!drop(row.key())) {
                return false;
            }
            Extent extent = Rows.parse(row.value(), Extent.parser());
            if (extent.hasFile()) {
                ByteString file = Keys.file(extent.getFile().getTicket());
                table.delete(Keys.arrival(Keys.lastNumber(table.get(file).orElseThrow())));
                table.delete(file);
            } else if (extent.hasShared()) {
                SharedBytes.release(table, extent.getShared());
            }
        }
        return true;
    }

    private boolean dropTombstone(ByteString name, long version) {
        Version tombstone =
                Rows.get(table, Keys.tombstone(name), Version.parser()).orElse(Version.getDefaultInstance());
        if (tombstone.getNumber() != version) {
            return spend();
        }
        state.setVersionFloor(Math.max(state.getVersionFloor(), version));
        state.setForgottenModifiedMillis(
                Math.max(state.getForgottenModifiedMillis(), VersionTimes.latestOf(tombstone)));
        return drop(Keys.tombstone(name));
    }

    private boolean drop(ByteString key) {
        boolean allowed = spend();
        if (allowed) {
            table.delete(key);
        }
        return allowed;
    }

    private boolean spend() {
        boolean allowed = rowsLeft > 0;
        if (allowed) {
            rowsLeft--;
        }
        return allowed;
    }
}
