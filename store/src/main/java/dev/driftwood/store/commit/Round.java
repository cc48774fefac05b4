package dev.driftwood.store.commit;

import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.wire.RoundName;
import java.util.Comparator;

/**
 * One try at committing a {@link ChangeSet}. Of the rounds that share a series and a sequence, at most one commits.
 *
 * @param home leads to the shard that decides it
 * @param series whoever gives out the sequence numbers, and the mark below which all of them are finished
 * @param beganMillis says which of two rounds gives way. It must be the same wherever the round is named
 */
public record Round(KeyHash home, long series, long sequence, int number, long beganMillis) {
    private static final Comparator<Round> OLDEST_FIRST = Comparator.comparingLong(Round::beganMillis)
            .thenComparingLong(Round::series)
            .thenComparingLong(Round::sequence)
            .thenComparingInt(Round::number);

    public static Round of(RoundName wire) {
        return new Round(
                new KeyHash(wire.getHome()),
                wire.getSeries(),
                wire.getSequence(),
                wire.getNumber(),
                wire.getBeganMillis());
    }

    public RoundName toWire() {
        return RoundName.newBuilder()
                .setHome(home.value())
                .setSeries(series)
                .setSequence(sequence)
                .setNumber(number)
                .setBeganMillis(beganMillis)
                .build();
    }

    WriteId writeId() {
        return new WriteId(series, sequence, number);
    }

    boolean isOlderThan(Round other) {
        return OLDEST_FIRST.compare(this, other) < 0;
    }
}
