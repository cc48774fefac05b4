package dev.driftwood.store.commit;

import com.google.protobuf.ByteString;
import dev.driftwood.store.wire.Receipt;
import java.time.Duration;

/**
 * Asks shards to keep a receipt for each version that a round makes.
 *
 * @param label is given back with each of them
 */
public record ReceiptOrder(ByteString label, Duration life) {
    public Receipt toWire(Round round) {
        return Receipt.newBuilder()
                .setHome(round.home().value())
                .setLabel(label)
                .setLifeMillis(life.toMillis())
                .build();
    }
}
