package dev.driftwood.gateway.keys;

import dev.driftwood.gateway.auth.Credentials;
import dev.driftwood.gateway.auth.Permissions;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.gateway.wire.StoredKey;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/**
 * A key exists while the {@link Catalog} has an entry under its access key, which says what it may do, and the owner has the
 * secret key that it was made with. A trigger acts for a key without its secret, so a changed secret alone would not stop it.
 */
public final class AccessKeys {
    private static final CatalogSection<StoredKey> KEYS = new CatalogSection<>("keys", StoredKey.parser());

    private final Catalog catalog;
    private final Credentials owner;
    private final InstantSource clock;
    private final long ownerFingerprint;

    public AccessKeys(Catalog catalog, Credentials owner, InstantSource clock) {
        this.owner = owner;
        this.clock = clock;
        this.catalog = catalog;
        this.ownerFingerprint = owner.fingerprint();
    }

    public Optional<Permissions> permissionsOf(String accessKey) {
        return catalog.get(KEYS, accessKey, Api.deadline())
                .filter(this::isCurrent)
                .map(AccessKeys::describe)
                .map(AccessKey::permissions);
    }

    /** The access key is new, since it has 72 random bits. */
    void create(String accessKey, StoredKey key) {
        StoredKey stored = key.toBuilder().setOwnerFingerprint(ownerFingerprint).build();
        catalog.change(Api.deadline(), transaction -> transaction.put(KEYS, accessKey, stored));
    }

    List<AccessKey> list() {
        return catalog.latest(Api.deadline()).list(KEYS).stream()
                .filter(this::isCurrent)
                .map(AccessKeys::describe)
                .toList();
    }

    /** Returns once no node would accept the key, and says whether it existed. */
    boolean revoke(String accessKey) {
        return catalog.remove(KEYS, accessKey, Api.deadline());
    }

    private boolean isCurrent(CatalogSection.Entry<StoredKey> entry) {
        long madeWith = entry.value().getOwnerFingerprint();
        return madeWith == ownerFingerprint
                || owner.previousAt(clock.instant())
                        .filter(other -> other.fingerprint() == madeWith)
                        .isPresent();
    }

    private static AccessKey describe(CatalogSection.Entry<StoredKey> entry) {
        StoredKey key = entry.value();
        return new AccessKey(
                entry.name(),
                key.getName(),
                entry.modified().toString(),
                key.getReadList(),
                key.getWriteList(),
                key.getInvokeList(),
                key.getMonitor(),
                key.getReadVersions(),
                key.getDeleteVersions(),
                key.getDeployList());
    }
}
