package dev.driftwood.invocation.function;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.prepare.StrippedModule;
import dev.driftwood.invocation.wire.FunctionRecord;
import dev.driftwood.invocation.wire.ModuleRecord;
import dev.driftwood.invocation.wire.StoredCode;
import dev.driftwood.store.catalog.CatalogSection;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/**
 * Takes functions out of a cluster, and into another. What travels is the module as it was deployed, which is checked and compiled anew.
 * So a backup brings no code past the sandbox, and a later release can read it.
 */
public final class FunctionBackups {
    private final Functions functions;
    private final Deployment.Services services;

    /** @param record has its limits and grants */
    public record Saved(String name, ByteString record, Optional<String> moduleHash) {}

    FunctionBackups(Functions functions, Deployment.Services services) {
        this.functions = functions;
        this.services = services;
    }

    public List<Saved> list(CatalogSnapshot catalog) {
        return catalog.list(FunctionCatalog.FUNCTIONS).stream()
                .filter(function ->
                        function.value().hasCode() || function.value().hasAwaited())
                .map(function -> new Saved(
                        function.name(),
                        function.value().toByteString(),
                        Optional.of(function.value().getCode().getHash())
                                .filter(hash -> originalOf(catalog, hash).isPresent())))
                .toList();
    }

    public Optional<MappedBytes> module(String hash, Deadline deadline) {
        return originalOf(services.catalog().latest(deadline), hash).map(services.registry()::read);
    }

    /** The function keeps the hash that it had with its debug sections. */
    public Deployment beginRestore(ByteString saved, InputStream module)
            throws IOException, InvalidModuleException, GrantsExceededException {
        FunctionRecord record = FunctionRecord.parseFrom(saved);
        return functions.beginDeployment(
                record.getCode().getFunction(),
                new StrippedModule(StrippedModule.read(module).wasm(), ByteString.fromHex(record.getSha256())),
                _ -> FunctionSettings.of(Optional.of(record)),
                Deployer.OWNER);
    }

    /** For a function whose module the backup lacks. Its next deployment would otherwise get every grant, or those of a namesake. */
    public long restoreSettings(String name, ByteString saved, Deadline deadline) throws IOException {
        FunctionRecord record = FunctionRecord.parseFrom(saved);
        return services.catalog().change(deadline, transaction -> {
            long version = FunctionCatalog.nextVersion(transaction);
            FunctionCatalog.point(
                    transaction,
                    name,
                    FunctionRecord.newBuilder()
                            .setVersion(version)
                            .setAwaited(record.hasCode() ? record.getCode() : record.getAwaited())
                            .build());
            return version;
        });
    }

    private static Optional<StoredCode> originalOf(CatalogSnapshot catalog, String hash) {
        return catalog.get(FunctionCatalog.MODULES, hash)
                .map(CatalogSection.Entry::value)
                .filter(ModuleRecord::hasOriginal)
                .map(ModuleRecord::getOriginal);
    }
}
