package dev.driftwood.invocation.rendition;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.home.RequestDigests;
import dev.driftwood.invocation.wire.Dependency;
import dev.driftwood.invocation.wire.RenditionOrder;
import java.util.HexFormat;
import java.util.List;

/**
 * A digest of the function's version, its arguments and the source's version. Whatever changes one of them makes a new id,
 * so nothing ever has to be invalidated.
 */
record RenditionId(String hex) {
    static RenditionId of(RenditionOrder order) {
        String function = order.getCode().getVersion() + " " + order.getCode().getHash() + "\n";
        return new RenditionId(hexOf(RequestDigests.of(
                ByteString.EMPTY,
                function + order.getArguments(),
                order.getCapture().toByteString())));
    }

    /** For a function that reads only its source, this is the id itself, which any node can work out without the bytes. */
    String etag(List<Dependency> dependencies) {
        ByteString digest = ByteString.EMPTY;
        for (Dependency dependency : dependencies) {
            digest = RequestDigests.of(digest, "", dependency.toByteString());
        }
        return digest.isEmpty() ? hex : hex + "-" + hexOf(digest);
    }

    private static String hexOf(ByteString digest) {
        return HexFormat.of().formatHex(digest.toByteArray());
    }
}
