package dev.driftwood.invocation.rendition;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.home.RequestDigests;
import dev.driftwood.invocation.wire.Dependency;
import dev.driftwood.invocation.wire.RenditionOrder;
import java.util.HexFormat;
import java.util.List;

/**
 * A digest of the function's module, limits and settings, its arguments and the source's version. Whatever changes one of them makes a
 * new id, so nothing ever has to be invalidated.
 *
 * <p>A function cannot see its name or its version's number, so they are left out. Its grants show only in the answers to its
 * look-ups, which are dependencies and are asked again on every request.
 */
record RenditionId(String hex) {
    static RenditionId of(RenditionOrder order) {
        ByteString function = RequestDigests.of(
                ByteString.EMPTY,
                order.getCode().getHash(),
                order.getCode().getLimits().toByteString().concat(settingsOf(order)));
        return new RenditionId(hexOf(RequestDigests.of(
                function, order.getArguments(), order.getCapture().toByteString())));
    }

    /** For a function that reads only its source, this is the id itself, which any node can work out without the bytes. */
    String etag(List<Dependency> dependencies) {
        ByteString digest = ByteString.EMPTY;
        for (Dependency dependency : dependencies) {
            digest = RequestDigests.of(
                    digest, "", dependency.toBuilder().clearPage().build().toByteString());
        }
        return digest.isEmpty() ? hex : hex + "-" + hexOf(digest);
    }

    private static ByteString settingsOf(RenditionOrder order) {
        return order.getCode().getEnvironment().toBuilder()
                .clearOrigins()
                .clearSecrets()
                .build()
                .toByteString();
    }

    private static String hexOf(ByteString digest) {
        return HexFormat.of().formatHex(digest.toByteArray());
    }
}
