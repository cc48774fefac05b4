package dev.driftwood.continuation.overlay;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.wire.ListedPage;
import java.util.List;
import java.util.UUID;

/** Pages that keep only a digest of what they showed, so that they can outlast their run. */
public final class PageDigests {
    private PageDigests() {}

    /** Those that showed names. */
    public static List<ListedPage> of(ReadSet reads) {
        return reads.pages().stream()
                .map(ListingReadRecord::page)
                .filter(page -> !page.getIsProbe())
                .map(page -> page.toBuilder()
                        .clearKeyHashes()
                        .clearVersions()
                        .clearLast()
                        .setDigest(digestOf(page))
                        .build())
                .toList();
    }

    public static Effect.List questionOf(ListedPage page) {
        return new ListingReadRecord(page).question();
    }

    /** @param now a later answer to its question */
    public static boolean isOutdatedBy(ListedPage digested, EffectAnswer now) {
        return digested.getIsOutdated()
                || !(now instanceof EffectAnswer.Listing listing
                        && digestOf(new ListingReadRecord(digested)
                                        .showing(listing)
                                        .page())
                                == digested.getDigest());
    }

    private static long digestOf(ListedPage page) {
        ByteString shown = ListedPage.newBuilder()
                .addAllKeyHashes(page.getKeyHashesList())
                .addAllVersions(page.getVersionsList())
                .build()
                .toByteString();
        return UUID.nameUUIDFromBytes(shown.toByteArray()).getLeastSignificantBits();
    }
}
