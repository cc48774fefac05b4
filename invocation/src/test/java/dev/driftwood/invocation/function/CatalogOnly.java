package dev.driftwood.invocation.function;

import dev.driftwood.store.catalog.Catalog;

/** Functions that can be resolved, and not deployed. */
public final class CatalogOnly {
    private CatalogOnly() {}

    @SuppressWarnings("NullAway")
    public static Functions functionsIn(Catalog catalog) {
        return new Functions(new Deployment.Services(catalog, null, null, null, null, null, null));
    }
}
