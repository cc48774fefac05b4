package dev.driftwood.invocation.function;

import static dev.driftwood.invocation.function.FunctionCatalog.MODULES;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.prepare.ModulePreparation;
import dev.driftwood.invocation.wire.ModuleRecord;
import dev.driftwood.invocation.wire.ModuleRecordOrBuilder;
import dev.driftwood.invocation.wire.StoredCode;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.catalog.CatalogTransaction;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Saves the two parts of a module for a deployment, unless the cluster has them already. A part's record comes before its
 * objects, and says that the deployment is waiting for it, so that the {@link CodeCollector} leaves both alone.
 * A revival can lose the objects and keep the record, so what the record names is checked, and saved again if need be.
 */
final class ModuleRegistry {
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    /** A part whose record says that the deployment with this version is waiting for it. */
    record AwaitedPart(String hash, ModuleRecord record, long version) {
        /** This fails the transaction if the part has been collected. */
        ModuleRecord stopAwaiting(CatalogTransaction transaction) {
            return FunctionCatalog.stopAwaiting(transaction, hash, record.getId(), version);
        }
    }

    interface Storage {
        StoredCode save(long moduleId, MappedBytes code);

        MappedBytes read(StoredCode stored);

        boolean isIntact(StoredCode stored);
    }

    private final Catalog catalog;
    private final Storage codeStore;

    ModuleRegistry(Catalog catalog, Storage codeStore) {
        this.catalog = catalog;
        this.codeStore = codeStore;
    }

    long nextVersion() {
        return change(FunctionCatalog::nextVersion);
    }

    long numberDeployment(String name) {
        return change(transaction -> PendingFirstDeployments.begin(transaction, name));
    }

    /** The code that has been prepared from this source, if there is any. */
    Optional<AwaitedPart> awaitSavedCode(String source, long version) {
        return catalog.lastKnown().list(MODULES).stream()
                .filter(module -> module.value().getSource().equals(source))
                .filter(module -> codeStore.isIntact(module.value().getPortable()))
                .map(Entry::name)
                .findAny()
                .flatMap(hash -> change(transaction -> transaction
                        .get(MODULES, hash)
                        .map(Entry::value)
                        .filter(ModuleRecord::hasPortable)
                        .map(saved -> await(transaction, hash, saved.toBuilder(), version))))
                .map(this::withoutLostBuilds);
    }

    AwaitedPart saveCode(MappedBytes prepared, String source, long version) {
        String hash = sha256(prepared);
        AwaitedPart code = change(transaction ->
                await(transaction, hash, recordOf(transaction, hash).setSource(source), version));
        return save(withoutLostBuilds(code), prepared);
    }

    /** From here on it is the image's record that keeps the code, and no longer the deployment. */
    AwaitedPart saveImage(MappedBytes bytes, MappedBytes original, AwaitedPart code) {
        String hash = sha256(MappedBytes.of(
                ByteString.copyFromUtf8(code.hash() + sha256(bytes)).toByteArray()));
        AwaitedPart awaited = change(transaction -> {
            code.stopAwaiting(transaction);
            return await(transaction, hash, recordOf(transaction, hash).setCodeHash(code.hash()), code.version());
        });
        return save(
                save(awaited, bytes), original, ModuleRecordOrBuilder::getOriginal, ModuleRecord.Builder::setOriginal);
    }

    /** Throws unless a node that has nothing of this image could fetch it, with its code. */
    void requireReadable(String imageHash) {
        CatalogSnapshot known = catalog.lastKnown();
        Function<String, ModuleRecord> recordOf = hash -> known.get(MODULES, hash)
                .orElseThrow(() -> new StoreException.Unavailable("the cluster has no record of it", null))
                .value();
        try {
            ModuleRecord image = recordOf.apply(imageHash);
            ModuleRecord code = recordOf.apply(image.getCodeHash());
            Stream.concat(
                            Stream.of(image.getPortable(), code.getPortable()),
                            code.getNativeBuildsMap().values().stream())
                    .forEach(codeStore::read);
        } catch (StoreException e) {
            throw new StoreException.Unavailable(
                    "that version's code cannot be read. If it is lost, deploy it again: " + e.getMessage(), e);
        }
    }

    MappedBytes read(StoredCode stored) {
        return codeStore.read(stored);
    }

    /** Lets the part of a failed deployment be collected soon, and not only after hours. It never blocks. */
    void abandon(AwaitedPart part) {
        FunctionCatalog.abandon(catalog, part.hash(), part.record().getId(), part.version());
    }

    static String sha256(MappedBytes bytes) {
        return HexFormat.of().formatHex(ModulePreparation.sha256(bytes).toByteArray());
    }

    /** The deployment then has them compiled again. */
    private AwaitedPart withoutLostBuilds(AwaitedPart code) {
        List<String> engines = code.record().getNativeBuildsMap().entrySet().stream()
                .filter(build -> !codeStore.isIntact(build.getValue()))
                .map(build -> build.getKey())
                .toList();
        if (engines.isEmpty()) {
            return code;
        }
        ModuleRecord left = change(transaction ->
                FunctionCatalog.edit(transaction, code.hash(), code.record().getId(), record -> {
                    engines.forEach(record::removeNativeBuilds);
                    return record;
                }));
        return new AwaitedPart(code.hash(), left, code.version());
    }

    private AwaitedPart save(AwaitedPart part, MappedBytes bytes) {
        return save(part, bytes, ModuleRecordOrBuilder::getPortable, ModuleRecord.Builder::setPortable);
    }

    private AwaitedPart save(
            AwaitedPart part,
            MappedBytes bytes,
            Function<ModuleRecordOrBuilder, StoredCode> noted,
            BiFunction<ModuleRecord.Builder, StoredCode, ModuleRecord.Builder> note) {
        long id = part.record().getId();
        StoredCode before = noted.apply(part.record());
        try {
            if (before.getCopiesCount() == 0 || !codeStore.isIntact(before)) {
                StoredCode stored = codeStore.save(id, bytes);
                change(transaction -> FunctionCatalog.edit(
                        transaction,
                        part.hash(),
                        id,
                        record -> noted.apply(record).equals(before) ? note.apply(record, stored) : record));
            }
            return part;
        } catch (StoreException e) {
            abandon(part);
            throw e;
        }
    }

    private static ModuleRecord.Builder recordOf(CatalogTransaction transaction, String hash) {
        return transaction
                .get(MODULES, hash)
                .map(known -> known.value().toBuilder())
                .orElseGet(() -> ModuleRecord.newBuilder().setId(FunctionCatalog.nextVersion(transaction)));
    }

    /** Deploying a module again also gives a compiler that rejected it another try. */
    private static AwaitedPart await(
            CatalogTransaction transaction, String hash, ModuleRecord.Builder module, long version) {
        ModuleRecord record = module.setAwaitedBy(Math.max(version, module.getAwaitedBy()))
                .clearCompileErrors()
                .build();
        transaction.put(MODULES, hash, record);
        return new AwaitedPart(hash, record, version);
    }

    /** Whatever becomes of such a change, the deployment has had no effect that a client could see. */
    private <R> R change(Function<CatalogTransaction, R> body) {
        try {
            return catalog.change(Deadline.after(PATIENCE), body);
        } catch (StoreException.OutcomeUnknown e) {
            throw new StoreException.Unavailable(String.valueOf(e.getMessage()), e);
        }
    }
}
