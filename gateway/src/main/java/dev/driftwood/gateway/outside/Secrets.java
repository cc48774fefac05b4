package dev.driftwood.gateway.outside;

import com.google.protobuf.ByteString;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.invocation.wire.StoredSecret;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection;
import java.util.List;
import java.util.Optional;

/** Values that functions may send and never see. They are in the {@link Catalog}, encrypted under the cluster's secret, and in no backup. */
public record Secrets(Catalog catalog, ClusterSecret key) {
    private static final CatalogSection<StoredSecret> SECRETS = new CatalogSection<>("secrets", StoredSecret.parser());

    /** Empty also if it was stored under another secret of the cluster. */
    Optional<String> valueOf(String name) {
        return catalog.get(SECRETS, name, Api.deadline())
                .flatMap(entry -> key.unseal(purposeOf(name), entry.value().getSealed()))
                .map(ByteString::toStringUtf8);
    }

    /** Returns once no node would send an earlier value. */
    void put(String name, String value) {
        StoredSecret stored = StoredSecret.newBuilder()
                .setSealed(key.seal(purposeOf(name), ByteString.copyFromUtf8(value)))
                .build();
        catalog.change(Api.deadline(), transaction -> transaction.put(SECRETS, name, stored));
        catalog.awaitOldLeases();
    }

    boolean delete(String name) {
        return catalog.remove(SECRETS, name, Api.deadline());
    }

    List<CatalogSection.Entry<StoredSecret>> list() {
        return catalog.latest(Api.deadline()).list(SECRETS);
    }

    private static String purposeOf(String name) {
        return "secret " + name;
    }
}
