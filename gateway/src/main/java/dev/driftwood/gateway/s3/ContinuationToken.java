package dev.driftwood.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.store.object.Listing;
import java.util.Base64;
import java.util.HexFormat;

/** Where a listing goes on. The key is all that any node needs, and the walk finds what one node has read ahead for this listing. */
record ContinuationToken(String lastKey, long walk) {
    static ContinuationToken at(String lastKey) {
        return new ContinuationToken(lastKey, Listing.NO_WALK);
    }

    static ContinuationToken parse(String token) throws RequestFailure {
        String[] parts = token.split("\\.", 2);
        try {
            return new ContinuationToken(
                    new String(Base64.getUrlDecoder().decode(parts[0]), UTF_8),
                    parts.length == 1 ? Listing.NO_WALK : HexFormat.fromHexDigitsToLong(parts[1]));
        } catch (IllegalArgumentException _) {
            throw ErrorCode.INVALID_ARGUMENT.because("The continuation token is not one that a listing gave out.");
        }
    }

    ContinuationToken advancedTo(String key) {
        return new ContinuationToken(key, walk == Listing.NO_WALK ? Listing.newWalk() : walk);
    }

    String encode() {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(lastKey.getBytes(UTF_8)) + "."
                + HexFormat.of().toHexDigits(walk);
    }
}
