package dev.driftwood.gateway.keys;

import dev.driftwood.gateway.auth.Credentials;
import dev.driftwood.gateway.auth.Permissions;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.gateway.wire.StoredKey;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.Section;
import java.util.List;
import java.util.Optional;

/**
 * A key exists while the {@link Catalog} has an entry under its access key, which says what it may do, and the owner has the
 * secret key that it was made with. A trigger acts for a key without its secret, so a changed secret alone would not stop it.
 */
public final class Keys {
    private static final Section<StoredKey> KEYS = new Section<>("keys", StoredKey.parser());

    private final Catalog catalog;
    private final long ownerFingerprint;

    public Keys(Catalog catalog, Credentials owner) {
        this.catalog = catalog;
        this.ownerFingerprint = owner.fingerprint();
    }

    public Optional<Permissions> permissionsOf(String accessKey) {
        return catalog.get(KEYS, accessKey, Api.deadline())
                .filter(this::isCurrent)
                .map(Keys::describe)
                .map(Key::permissions);
    }

    /** The access key is new, since it has 72 random bits. */
    void create(String accessKey, StoredKey key) {
        StoredKey stored = key.toBuilder().setOwnerFingerprint(ownerFingerprint).build();
        catalog.change(Api.deadline(), transaction -> transaction.put(KEYS, accessKey, stored));
    }

    List<Key> list() {
        return catalog.latest(Api.deadline()).list(KEYS).stream()
                .filter(this::isCurrent)
                .map(Keys::describe)
                .toList();
    }

    /** Returns once no node would accept the key, and says whether it existed. */
    boolean revoke(String accessKey) {
        return catalog.remove(KEYS, accessKey, Api.deadline());
    }

    private boolean isCurrent(Section.Entry<StoredKey> entry) {
        return entry.value().getOwnerFingerprint() == ownerFingerprint;
    }

    private static Key describe(Section.Entry<StoredKey> entry) {
        StoredKey key = entry.value();
        return new Key(
                entry.name(),
                key.getName(),
                entry.modified().toString(),
                key.getReadList(),
                key.getWriteList(),
                key.getInvokeList(),
                key.getMonitor());
    }
}
