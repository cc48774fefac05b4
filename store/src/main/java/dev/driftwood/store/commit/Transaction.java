package dev.driftwood.store.commit;

import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.wire.RoundName;
import java.util.Comparator;
import java.util.Optional;

/**
 * One try at committing a {@link ChangeSet}. Of the transactions that share a series and a sequence, at most one commits.
 *
 * @param home leads to the shard that decides it
 * @param series whoever gives out the sequence numbers, and the mark below which all of them are finished
 * @param beganMillis says which of two transactions gives way. It must be the same wherever the transaction is named
 * @param decidedAt present if it is not its home that decides it, but its numbered write to the key with this hash
 */
public record Transaction(
        KeyHash home, long series, long sequence, int number, long beganMillis, Optional<KeyHash> decidedAt) {
    private static final Comparator<Transaction> OLDEST_FIRST = Comparator.comparingLong(Transaction::beganMillis)
            .thenComparingLong(Transaction::series)
            .thenComparingLong(Transaction::sequence)
            .thenComparingInt(Transaction::number);

    public Transaction(KeyHash home, long series, long sequence, int number, long beganMillis) {
        this(home, series, sequence, number, beganMillis, Optional.empty());
    }

    public Transaction decidedBy(ObjectName key) {
        return new Transaction(home, series, sequence, number, beganMillis, Optional.of(key.hash()));
    }

    /** Leads to the only shard that knows whether it has committed. */
    public KeyHash decider() {
        return decidedAt.orElse(home);
    }

    public static Transaction of(RoundName wire) {
        return new Transaction(
                new KeyHash(wire.getHome()),
                wire.getSeries(),
                wire.getSequence(),
                wire.getNumber(),
                wire.getBeganMillis(),
                wire.hasDecidedAt() ? Optional.of(new KeyHash(wire.getDecidedAt())) : Optional.empty());
    }

    public RoundName toWire() {
        RoundName.Builder wire = RoundName.newBuilder()
                .setHome(home.value())
                .setSeries(series)
                .setSequence(sequence)
                .setNumber(number)
                .setBeganMillis(beganMillis);
        decidedAt.ifPresent(key -> wire.setDecidedAt(key.value()));
        return wire.build();
    }

    public WriteId writeId() {
        return new WriteId(series, sequence, number);
    }

    boolean isOlderThan(Transaction other) {
        return OLDEST_FIRST.compare(this, other) < 0;
    }
}
