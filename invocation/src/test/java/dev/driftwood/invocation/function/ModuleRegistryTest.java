package dev.driftwood.invocation.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.MemoryCatalog;
import dev.driftwood.invocation.wire.ModuleRecord;
import dev.driftwood.invocation.wire.StoredCode;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ModuleRegistryTest implements ModuleRegistry.Storage {
    private static final MappedBytes BYTES = MappedBytes.of(new byte[] {1, 2, 3});
    private static final String SOURCE = "source";

    private final Set<StoredCode> objects = new HashSet<>();
    private final Catalog catalog = MemoryCatalog.create();
    private final ModuleRegistry registry = new ModuleRegistry(catalog, this);
    private int saves;

    @Test
    void deployingAModuleAgainSavesNothingThatTheClusterHas() {
        deploy();
        int before = saves;

        deploy();

        assertThat(saves).isEqualTo(before);
    }

    @Test
    void deployingAModuleAgainBringsBackWhatARevivalHasLost() {
        String code = deploy().getCodeHash();
        long id = recordOf(code).getId();
        StoredCode compiled = save(id, BYTES);
        catalog.change(
                Deadline.after(Duration.ofMinutes(1)),
                transaction -> FunctionCatalog.edit(
                        transaction, code, id, record -> record.putNativeBuilds("engine", compiled)));
        objects.clear();

        ModuleRecord image = deploy();

        assertThat(objects)
                .containsExactlyInAnyOrder(
                        image.getPortable(), image.getOriginal(), recordOf(code).getPortable());
        assertThat(recordOf(code).getNativeBuildsMap())
                .as("so that it is compiled again")
                .isEmpty();
    }

    private ModuleRecord deploy() {
        long version = registry.nextVersion();
        var code = registry.awaitSavedCode(SOURCE, version).orElseGet(() -> registry.saveCode(BYTES, SOURCE, version));
        return recordOf(registry.saveImage(BYTES, BYTES, code).hash());
    }

    private ModuleRecord recordOf(String hash) {
        return catalog.lastKnown()
                .get(FunctionCatalog.MODULES, hash)
                .orElseThrow()
                .value();
    }

    @Override
    public StoredCode save(long moduleId, MappedBytes code) {
        var stored = StoredCode.newBuilder()
                .addCopies(StoredCode.Copy.newBuilder().setKey("code/" + ++saves))
                .build();
        objects.add(stored);
        return stored;
    }

    @Override
    public MappedBytes read(StoredCode stored) {
        return BYTES;
    }

    @Override
    public boolean isIntact(StoredCode stored) {
        return objects.contains(stored);
    }
}
