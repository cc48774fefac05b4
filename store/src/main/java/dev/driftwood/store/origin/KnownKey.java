package dev.driftwood.store.origin;

import dev.driftwood.store.object.MetadataRules;
import dev.driftwood.store.wire.FetchRequest.Reach;
import dev.driftwood.store.wire.ListedAtOrigin;
import dev.driftwood.store.wire.OriginRecord;
import dev.driftwood.store.wire.Version;

/** What a key's shard has, beside the origin that its bucket follows. */
record KnownKey(Version newest, OriginRecord origin) {

    /** Only such a version gives way to the origin's later objects. Any other is the bucket's own. */
    boolean isCopy() {
        return newest.getIsCopy() && newest.getCopyNote().getMark() == origin.getCopyMark();
    }

    boolean hasTheBytesOf(ListedAtOrigin listed) {
        return newest.getEtag().equals(listed.getEtag()) && newest.getSize() == listed.getSize();
    }

    /** An overwrite with the same bytes can change the type and the metadata. */
    boolean isSameAs(ListedAtOrigin listed) {
        return hasTheBytesOf(listed) && newest.getModifiedMillis() == listed.getModifiedMillis();
    }

    /** The origin may have been in use when this copy was made. */
    boolean mayHaveOldTags() {
        return newest.getCopyNote().getRequest() != origin.getRequest() && !hasOwnTags();
    }

    boolean fitsTags(String atOrigin) {
        return hasOwnTags()
                || newest.getUserMetadataOrDefault(MetadataRules.TAGS, "").equals(atOrigin);
    }

    private boolean hasOwnTags() {
        return newest.getCopyNote().getOwnAttributesList().contains(MetadataRules.TAGS);
    }

    boolean lacksWhatItDisplaced(Reach reach) {
        return newest.hasDisplaced()
                && (reach == Reach.DELETES
                        || (reach == Reach.VERSIONS && newest.getDisplaced().getIsVersion()));
    }
}
