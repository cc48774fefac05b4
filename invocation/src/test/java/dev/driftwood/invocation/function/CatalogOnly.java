package dev.driftwood.invocation.function;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.FunctionRecord;
import dev.driftwood.store.catalog.Catalog;
import java.time.Duration;

/** Functions that can be resolved, and not deployed. */
public final class CatalogOnly {
    private CatalogOnly() {}

    public static void name(Catalog catalog, String name, Code code) {
        Deadline deadline = Deadline.after(Duration.ofMinutes(1));
        FunctionRecord record = FunctionRecord.newBuilder().setCode(code).build();
        var _ = catalog.change(deadline, transaction -> transaction.put(FunctionCatalog.FUNCTIONS, name, record));
        var _ = catalog.latest(deadline);
    }

    @SuppressWarnings("NullAway")
    public static Functions functionsIn(Catalog catalog) {
        return new Functions(new Deployment.Services(catalog, null, null, null, null, null, null));
    }
}
