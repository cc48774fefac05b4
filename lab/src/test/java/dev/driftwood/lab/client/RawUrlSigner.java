package dev.driftwood.lab.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.client.NodeClient;
import dev.driftwood.tooling.ClusterFile;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs a query as it is written, which may be one that no client library would make. It follows docs/renditions.md,
 * with none of the gateway's or the libraries' signing code.
 */
public record RawUrlSigner(String accessKey, String secretKey) {
    public static RawUrlSigner ownerOf(ClusterFile cluster) {
        return new RawUrlSigner(cluster.accessKey(), cluster.secretKey());
    }

    /** @param options escaped, as in {@code width=320&format=auto}, or empty */
    public String sign(String function, String source, String options) {
        return sign("/v1/render/" + function + NodeClient.path(source), options);
    }

    public String sign(String path, String options) {
        String signed = path + "?" + (options.isEmpty() ? "" : options + "&") + "key=" + accessKey;
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secretKey.getBytes(UTF_8), "HmacSHA256"));
            return signed + "&signature=" + HexFormat.of().formatHex(mac.doFinal(signed.getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
