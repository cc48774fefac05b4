package dev.driftwood.invocation.function;

import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.wire.FunctionRecord;
import dev.driftwood.invocation.wire.ModuleRecord;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.catalog.CatalogTransaction;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sections of the catalog that describe functions, and the edits of them that several classes make. */
final class FunctionCatalog {
    /** By the function's name. */
    static final CatalogSection<FunctionRecord> FUNCTIONS = new CatalogSection<>("functions", FunctionRecord.parser());
    /** By the hash of an image, or of prepared code. */
    static final CatalogSection<ModuleRecord> MODULES = new CatalogSection<>("modules", ModuleRecord.parser());

    private static final Logger log = LoggerFactory.getLogger(FunctionCatalog.class);
    private static final Duration PATIENCE = Duration.ofSeconds(8);
    private static final CatalogSection<Empty> COUNTERS = new CatalogSection<>("counters", Empty.parser());

    private FunctionCatalog() {}

    /** A number that is higher than every earlier one, for any function. */
    static long nextVersion(CatalogTransaction transaction) {
        return RecoveryEpoch.versionAt(transaction.put(COUNTERS, "function-versions", Empty.getDefaultInstance()));
    }

    /** One that awaits its code after a restore counts too. */
    static boolean exists(CatalogTransaction transaction, String name) {
        return transaction
                .get(FUNCTIONS, name)
                .filter(entry -> entry.value().hasCode() || entry.value().hasAwaited())
                .isPresent();
    }

    /**
     * Gives the name its new meaning. The module that it meant before gets a new revision, from which the {@link
     * CodeCollector} counts the time that the module has been unused.
     */
    static void point(CatalogTransaction transaction, String name, FunctionRecord record) {
        transaction
                .get(FUNCTIONS, name)
                .flatMap(before ->
                        transaction.get(MODULES, before.value().getCode().getHash()))
                .ifPresent(module -> transaction.put(MODULES, module.name(), module.value()));
        transaction.put(FUNCTIONS, name, record);
    }

    /** Edits a module's record, provided that it is still the one with this id. Returns the result. */
    static ModuleRecord edit(
            CatalogTransaction transaction, String hash, long id, UnaryOperator<ModuleRecord.Builder> edit) {
        ModuleRecord edited = transaction
                .get(MODULES, hash)
                .map(Entry::value)
                .filter(module -> module.getId() == id)
                .map(module -> edit.apply(module.toBuilder()).build())
                .orElseThrow(() -> collected(hash));
        transaction.put(MODULES, hash, edited);
        return edited;
    }

    /** Notes that the deployment with this version no longer waits for the module. */
    static ModuleRecord stopAwaiting(CatalogTransaction transaction, String hash, long id, long version) {
        return edit(
                transaction, hash, id, module -> module.getAwaitedBy() == version ? module.clearAwaitedBy() : module);
    }

    /** Lets the module of a failed deployment be collected soon, and not only after hours. It never blocks. */
    static void abandon(Catalog catalog, String hash, long id, long version) {
        Thread.startVirtualThread(() -> {
            try {
                catalog.change(Deadline.after(PATIENCE), transaction -> stopAwaiting(transaction, hash, id, version));
            } catch (StoreException e) {
                log.debug("Module {} is left to be collected later", hash, e);
            }
        });
    }

    static ModuleRecord require(Optional<Entry<ModuleRecord>> module, String hash) {
        return module.map(Entry::value).filter(ModuleRecord::hasPortable).orElseThrow(() -> collected(hash));
    }

    static Optional<String> codeHashOf(CatalogSnapshot catalog, String imageHash) {
        return catalog.get(MODULES, imageHash).map(image -> image.value().getCodeHash());
    }

    /** The hashes of the images that these functions' versions name, and of the code that these images name. */
    static Set<String> hashesNamedBy(List<Entry<FunctionRecord>> functions, List<Entry<ModuleRecord>> modules) {
        return Stream.concat(
                        functions.stream()
                                .flatMap(function -> FunctionHistory.versionsIn(function).stream())
                                .map(version -> version.getCode().getHash()),
                        modules.stream().map(module -> module.value().getCodeHash()))
                .collect(Collectors.toSet());
    }

    private static StoreException collected(String hash) {
        return new StoreException.Unavailable("module " + hash + " has been collected, since nothing used it", null);
    }
}
