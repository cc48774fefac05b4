package dev.driftwood.invocation.function;

import static dev.driftwood.invocation.function.FunctionCatalog.FUNCTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.MemoryCatalog;
import dev.driftwood.invocation.function.ModuleRegistry.AwaitedPart;
import dev.driftwood.invocation.wire.FunctionRecord;
import dev.driftwood.invocation.wire.StoredCode;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** To be told that it was overtaken means that a change never took effect, which a node that has lost a reply cannot know. */
@SuppressWarnings("NullAway") // Nothing is compiled or run, so those services are left out.
class ChangesInDoubtTest implements ModuleRegistry.Storage {
    private static final String NAME = "function";
    private static final MappedBytes BYTES = MappedBytes.of(new byte[] {1, 2, 3});

    private final MemoryCatalog groups = new MemoryCatalog();
    private final Catalog catalog = groups.onANewNode();
    private final ModuleRegistry registry = new ModuleRegistry(catalog, this);
    private final AtomicReference<Runnable> whileCodeIsRead = new AtomicReference<>(() -> {});

    private record Version(FunctionRecord record, AwaitedPart image) {}

    @Test
    void aDeploymentThatIsReplacedWhileItsCommitIsInDoubtMayHaveServed() {
        Version own = prepare("own");
        Catalog unlucky = groups.onANodeThatLosesAReply(() -> serves("own"), () -> deployElsewhere("rival"));

        assertThatThrownBy(() -> takeOver(unlucky, own)).isInstanceOf(StoreException.OutcomeUnknown.class);
        assertThat(history()).containsExactly("rival", "own");
    }

    @Test
    void oneThatWasOvertakenBeforeItsCommitNeverServed() {
        Version own = prepare("own");
        deployElsewhere("rival");

        assertThatThrownBy(() -> takeOver(catalog, own)).isInstanceOf(Deployment.Overtaken.class);
        assertThat(history()).containsExactly("rival");
    }

    @Test
    void aRollbackThatIsReplacedWhileItsCommitIsInDoubtMayHaveServed() {
        deployElsewhere("first");
        deployElsewhere("second");
        Catalog unlucky = groups.onANodeThatLosesAReply(() -> serves("first"), () -> deployElsewhere("rival"));

        assertThatThrownBy(() -> rollBack(unlucky)).isInstanceOf(StoreException.OutcomeUnknown.class);
        assertThat(history()).containsExactly("rival", "first", "second");
    }

    @Test
    void aRollbackThatWasOvertakenBeforeItsCommitNeverServed() {
        deployElsewhere("first");
        deployElsewhere("second");
        whileCodeIsRead.set(() -> deployElsewhere("rival"));

        assertThatThrownBy(() -> rollBack(groups.onANewNode())).isInstanceOf(Deployment.Overtaken.class);
        assertThat(history()).containsExactly("rival", "second", "first");
    }

    private void takeOver(Catalog node, Version version) throws Deployment.Overtaken {
        new Deployment(servicesOn(node), version.record(), UnaryOperator.identity(), BYTES, null, soon())
                .takeOver(version.record(), version.image(), _ -> {});
    }

    private void rollBack(Catalog node) throws Exception {
        new Functions(servicesOn(node)).rollBack(NAME, OptionalLong.empty(), Deployer.OWNER);
    }

    private Deployment.Services servicesOn(Catalog node) {
        return new Deployment.Services(node, new ModuleRegistry(node, this), null, null, null, null, null);
    }

    private Version prepare(String sha256) {
        long number = registry.nextVersion();
        AwaitedPart image = registry.saveImage(BYTES, BYTES, registry.saveCode(BYTES, sha256, number));
        FunctionSettings settings = FunctionSettings.of(Optional.empty());
        var record = FunctionRecord.newBuilder().setVersion(number).setSha256(sha256);
        record.getCodeBuilder()
                .setFunction(NAME)
                .setVersion(number)
                .setHash(image.hash())
                .setLimits(Functions.allowance(settings.limits()));
        return new Version(
                record.setCode(settings.grants().applyTo(record.getCode())).build(), image);
    }

    /** Unlike a whole deployment, it does not wait for old leases. */
    private void deployElsewhere(String sha256) {
        FunctionRecord record = prepare(sha256).record();
        List<FunctionRecord> before = versions();
        catalog.change(
                soon(),
                transaction -> transaction.put(
                        FUNCTIONS, NAME, FunctionHistory.afterDeploying(record, before, transaction.now())));
    }

    private boolean serves(String sha256) {
        return history().indexOf(sha256) == 0;
    }

    private List<String> history() {
        return versions().stream().map(FunctionRecord::getSha256).toList();
    }

    private List<FunctionRecord> versions() {
        return catalog.latest(soon())
                .get(FUNCTIONS, NAME)
                .map(FunctionHistory::versionsIn)
                .orElse(List.of());
    }

    private static Deadline soon() {
        return Deadline.after(Duration.ofMinutes(1));
    }

    @Override
    public StoredCode save(long moduleId, MappedBytes code) {
        return StoredCode.newBuilder()
                .addCopies(StoredCode.Copy.newBuilder().setKey("code/" + moduleId))
                .build();
    }

    @Override
    public MappedBytes read(StoredCode stored) {
        whileCodeIsRead.getAndSet(() -> {}).run();
        return BYTES;
    }

    @Override
    public boolean isIntact(StoredCode stored) {
        return true;
    }
}
