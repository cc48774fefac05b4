package dev.driftwood.store.commit;

import com.google.protobuf.ByteString;
import dev.driftwood.store.wire.Receipt;
import java.time.Duration;

/**
 * Asks shards to keep a receipt for each version that a transaction makes.
 *
 * @param label is given back with each of them
 */
public record ReceiptRequest(ByteString label, Duration life) {
    public Receipt toWire(Transaction transaction) {
        return Receipt.newBuilder()
                .setHome(transaction.home().value())
                .setLabel(label)
                .setLifeMillis(life.toMillis())
                .build();
    }
}
