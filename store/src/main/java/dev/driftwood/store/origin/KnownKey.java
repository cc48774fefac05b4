package dev.driftwood.store.origin;

import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.MetadataRules;
import dev.driftwood.store.wire.CopyNote;
import dev.driftwood.store.wire.FetchRequest.Reach;
import dev.driftwood.store.wire.ListedAtOrigin;
import dev.driftwood.store.wire.OriginRecord;
import dev.driftwood.store.wire.Version;
import java.util.HashMap;
import java.util.Map;

/** What a key's shard has, beside the origin that its bucket follows. */
record KnownKey(Version newest, OriginRecord origin) {

    /** Only such a version gives way to the origin's later objects. Any other is the bucket's own. */
    boolean isCopy() {
        return newest.getIsCopy() && newest.getCopyNote().getMark() == origin.getCopyMark();
    }

    /** An owner may empty the old store once a following has ended, and another address may never have had the object. */
    boolean goesWithItsObject() {
        CopyNote note = newest.getCopyNote();
        return isCopy()
                && note.getSpell() != 0
                && note.getSpell() == origin.getSpell()
                && note.getOwnAttributesCount() == 0;
    }

    boolean hasTheBytesOf(ListedAtOrigin listed) {
        return newest.getEtag().equals(listed.getEtag()) && newest.getSize() == listed.getSize();
    }

    /** An overwrite with the same bytes can change the type and the metadata. */
    boolean isSameAs(ListedAtOrigin listed) {
        return hasTheBytesOf(listed) && newest.getModifiedMillis() == listed.getModifiedMillis();
    }

    /** The origin may have been in use when this copy was made. No listing shows new tags, or the same bytes put again in that second. */
    boolean mayHaveOldMetadata() {
        return newest.getCopyNote().getRequest() != origin.getRequest();
    }

    /** But for what has been set here. */
    boolean agree(Metadata here, Metadata atOrigin) {
        return here.contentType().equals(atOrigin.contentType())
                && notSetHere(here.user()).equals(notSetHere(atOrigin.user()));
    }

    private Map<String, String> notSetHere(Map<String, String> attributes) {
        var rest = new HashMap<>(attributes);
        newest.getCopyNote().getOwnAttributesList().forEach(rest::remove);
        rest.remove(MetadataRules.TAGS, "");
        return rest;
    }

    boolean lacksWhatItDisplaced(Reach reach) {
        return newest.hasDisplaced()
                && (reach == Reach.DELETES
                        || (reach == Reach.VERSIONS && newest.getDisplaced().getIsVersion()));
    }
}
