package dev.driftwood.invocation.placement;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.Messages;
import java.util.Base64;
import java.util.Optional;

/**
 * What stands for the key in the reads of a rendition that a function has opened. It says all that is needed to compute the
 * rendition again, so a continuation can read on wherever it is moved, copied or shared. Only the host holds one: a function
 * has a descriptor, and a name that begins like this is that of no object, so it cannot be opened.
 *
 * @param owner the node that had the rendition when it was opened
 * @param encodedOrder a {@link RenditionOrder} with its ETag, in Base64
 */
public record RenditionKey(NodeId owner, long size, String encodedOrder, String source) {
    private static final String MARK = "?";
    private static final int PARTS = 4;

    public static RenditionKey of(NodeId owner, long size, RenditionOrder order) {
        return new RenditionKey(
                owner,
                size,
                Base64.getEncoder().encodeToString(order.toByteArray()),
                order.getCapture().getSource());
    }

    /** @param keyOfARead no other effect's key will do, since the function chooses those */
    public static boolean isOne(String keyOfARead) {
        return keyOfARead.startsWith(MARK);
    }

    public static Optional<RenditionKey> parse(String keyOfARead) {
        return Optional.of(keyOfARead)
                .filter(RenditionKey::isOne)
                .map(key -> key.substring(MARK.length()).split(" ", PARTS))
                .map(parts -> new RenditionKey(NodeId.parse(parts[0]), Long.parseLong(parts[1]), parts[2], parts[3]));
    }

    public RenditionOrder order() {
        return Messages.parse(
                RenditionOrder.parser(), ByteString.copyFrom(Base64.getDecoder().decode(encodedOrder)));
    }

    @Override
    public String toString() {
        return MARK + owner + " " + size + " " + encodedOrder + " " + source;
    }
}
