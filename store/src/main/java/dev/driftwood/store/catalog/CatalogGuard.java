package dev.driftwood.store.catalog;

import java.util.function.Predicate;

/** Makes every change of the {@link Catalog} within some work depend on one condition, however long that work is held up between them. */
public final class CatalogGuard {
    private static final ScopedValue<Predicate<CatalogTransaction>> CONDITION = ScopedValue.newInstance();

    /** The work ends with this. Its earlier changes stay. */
    public static final class NoLongerHolds extends RuntimeException {
        private NoLongerHolds() {
            super("the condition of this work no longer holds");
        }
    }

    private CatalogGuard() {}

    /** It covers the changes that this thread makes. */
    public static <R, X extends Throwable> R whileHolds(
            Predicate<CatalogTransaction> condition, ScopedValue.CallableOp<R, X> work) throws X {
        return ScopedValue.where(CONDITION, condition).call(work);
    }

    static void check(CatalogTransaction transaction) {
        if (CONDITION.isBound() && !CONDITION.get().test(transaction)) {
            throw new NoLongerHolds();
        }
    }
}
