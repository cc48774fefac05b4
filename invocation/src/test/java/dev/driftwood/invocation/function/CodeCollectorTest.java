package dev.driftwood.invocation.function;

import static dev.driftwood.invocation.function.FunctionCatalog.FUNCTIONS;
import static dev.driftwood.invocation.function.FunctionCatalog.MODULES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.MemoryCatalog;
import dev.driftwood.invocation.function.CodeStore.StoredObject;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.MemoryHome;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.FunctionRecord;
import dev.driftwood.invocation.wire.ModuleRecord;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogTransaction;
import dev.driftwood.store.object.ObjectName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class CodeCollectorTest implements CodeCollector.CodeObjects {
    private final Catalog catalog = MemoryCatalog.create();
    private final List<StoredObject> objects = new ArrayList<>();
    private CodeCollector.CodeInUse homes = _ -> Set.of();
    private long nanos;
    private final CodeCollector collector = new CodeCollector(catalog, this, fence -> homes.hashes(fence), () -> nanos);

    @Test
    void theGrantsOfAFunctionThatAwaitsItsCodeAreKeptUntilItIsDeleted() throws HomeUnreachable {
        var awaiting = FunctionRecord.newBuilder()
                .setAwaited(Code.getDefaultInstance())
                .build();
        change(transaction -> transaction.put(FunctionCatalog.FUNCTIONS, "restored", awaiting));

        collectAfter(Duration.ZERO);
        collectAfter(CodeCollector.GRACE_FOR_DEPLOYMENTS);
        assertThat(catalog.lastKnown().list(FunctionCatalog.FUNCTIONS)).hasSize(1);

        delete("restored");
        collectAfter(Duration.ZERO);
        collectAfter(CodeCollector.GRACE_FOR_DEPLOYMENTS);
        assertThat(catalog.lastKnown().list(FunctionCatalog.FUNCTIONS)).isEmpty();
    }

    @Test
    void aReplacedModuleAndItsObjectsGoOnlyAfterTheGraceAndOnceNoInvocationRunsIt() throws HomeUnreachable {
        deploy("f", "old");
        long kept = deploy("f", "new");
        collectAfter(Duration.ZERO);

        collectAfter(CodeCollector.GRACE.minusSeconds(1));
        assertThat(modules()).containsExactly("new", "old");

        homes = _ -> Set.of("old");
        collectAfter(Duration.ofDays(1));
        assertThat(modules()).containsExactly("new", "old");
        assertThat(objects).hasSize(2);

        homes = _ -> Set.of();
        collectAfter(Duration.ZERO);
        assertThat(modules()).containsExactly("new");
        assertThat(objects).extracting(StoredObject::moduleId).containsExactly(kept);
    }

    @Test
    void aModuleThatWasNamedForAMomentBetweenTwoRoundsGetsItsWholeGraceAgain() throws HomeUnreachable {
        deploy("f", "module");
        delete("f");
        collectAfter(Duration.ZERO);

        change(transaction -> point(transaction, "g", Code.newBuilder().setHash("module")));
        delete("g");
        collectAfter(CodeCollector.GRACE);

        assertThat(modules()).containsExactly("module");
    }

    @Test
    void aModuleThatIsDeployedAgainWhileTheHomesAreAskedIsKept() throws HomeUnreachable {
        deploy("f", "module");
        delete("f");
        collectAfter(Duration.ZERO);
        homes = _ -> {
            change(transaction -> point(transaction, "g", Code.newBuilder().setHash("module")));
            return Set.of();
        };

        collectAfter(CodeCollector.GRACE);

        assertThat(modules()).containsExactly("module");
        assertThat(objects).hasSize(1);
    }

    @Test
    void codeIsKeptWhileAnyImageNamesItAndGoesWithTheLastOne() throws HomeUnreachable {
        deploy("f", "one");
        deploy("g", "two");
        change(transaction -> transaction.put(MODULES, "code", ModuleRecord.getDefaultInstance()));
        for (String image : List.of("one", "two")) {
            change(transaction -> transaction.put(
                    MODULES,
                    image,
                    ModuleRecord.newBuilder().setCodeHash("code").build()));
        }
        delete("f");
        delete("g");
        homes = _ -> Set.of("two");
        collectAfter(Duration.ZERO);

        collectAfter(Duration.ofDays(1));
        assertThat(modules()).containsExactly("code", "two");

        homes = _ -> Set.of();
        collectAfter(Duration.ZERO);
        assertThat(modules()).isEmpty();
    }

    @Test
    void whatADeploymentMayStillNeedIsKeptForLongerThanAnyCanLast() throws HomeUnreachable {
        change(transaction -> transaction.put(
                MODULES, "compiling", ModuleRecord.newBuilder().setAwaitedBy(1).build()));
        delete("f");
        change(transaction -> PendingFirstDeployments.begin(transaction, "g"));
        collectAfter(Duration.ZERO);

        collectAfter(Deployment.TIME_LIMIT);
        assertThat(catalog.lastKnown().list(PendingFirstDeployments.NOTES)).hasSize(1);
        assertThat(modules()).containsExactly("compiling");
        assertThat(catalog.lastKnown().list(FUNCTIONS)).hasSize(1);

        collectAfter(CodeCollector.GRACE_FOR_DEPLOYMENTS);
        assertThat(modules()).isEmpty();
        assertThat(catalog.lastKnown().list(FUNCTIONS)).isEmpty();
        assertThat(catalog.lastKnown().list(PendingFirstDeployments.NOTES)).isEmpty();
    }

    @Test
    void aCallWhoseAcceptanceIsHeldUpIsRefusedOrKeepsItsCode() throws HomeUnreachable {
        deploy("f", "module");
        var home = new MemoryHome();
        HomeClient calls = home.homes();
        homes = home::modulesInUse;
        var _ = new PendingSubmission(
                        calls, Request.newBuilder().setId("earlier").build(), () -> Duration.ZERO)
                .acceptFirst();
        var request = Request.newBuilder().setId("id").setCode(Code.newBuilder().setHash("module"));
        var send = new PendingSubmission(calls, request.build(), () -> Duration.ofNanos(nanos));
        home.beforeTheNextCommand(() -> {
            try {
                delete("f");
                collectAfter(Duration.ZERO);
                collectAfter(CodeCollector.GRACE);
            } catch (HomeUnreachable e) {
                throw new AssertionError(e);
            }
        });

        send.claim(FirstStep.getDefaultInstance());

        assertThat(calls.find("id").isPresent() && objects.isEmpty())
                .withFailMessage("it was accepted, and its code is gone")
                .isFalse();
    }

    @Test
    void aCallOfAnotherFunctionThatMeetsTheFenceIsStillAccepted() throws HomeUnreachable {
        var home = new MemoryHome();
        var send = new PendingSubmission(
                home.homes(), Request.newBuilder().setId("id").build(), () -> Duration.ZERO);

        home.modulesInUse(1);

        assertThat(send.acceptFirst()).isPresent();
    }

    @Test
    void roundsThatWaitForTheSameModuleWriteNothingToAHomesLog() throws HomeUnreachable {
        deploy("f", "module");
        var home = new MemoryHome();
        homes = home::modulesInUse;
        var request = Request.newBuilder().setId("id").setCode(Code.newBuilder().setHash("module"));
        var _ = new PendingSubmission(home.homes(), request.build(), () -> Duration.ZERO).acceptFirst();
        delete("f");
        collectAfter(Duration.ZERO);
        collectAfter(Duration.ofDays(1));

        home.beforeTheNextCommand(() -> fail("a command was proposed"));
        collectAfter(Duration.ofSeconds(5));

        assertThat(modules()).containsExactly("module");
    }

    @Override
    public List<StoredObject> list() {
        return List.copyOf(objects);
    }

    @Override
    public void delete(StoredObject object) {
        objects.remove(object);
    }

    /** Returns the new module's id. */
    private long deploy(String name, String hash) {
        long id = change(FunctionCatalog::nextVersion);
        change(transaction -> transaction.put(
                MODULES, hash, ModuleRecord.newBuilder().setId(id).build()));
        objects.add(new StoredObject(ObjectName.system(hash), id));
        change(transaction -> point(transaction, name, Code.newBuilder().setHash(hash)));
        return id;
    }

    private void delete(String name) {
        change(transaction -> {
            FunctionCatalog.point(transaction, name, FunctionRecord.getDefaultInstance());
            return true;
        });
    }

    private static boolean point(CatalogTransaction transaction, String name, Code.Builder code) {
        FunctionCatalog.point(
                transaction, name, FunctionRecord.newBuilder().setCode(code).build());
        return true;
    }

    private void collectAfter(Duration time) throws HomeUnreachable {
        nanos += time.toNanos();
        collector.collect(catalog.lastKnown());
    }

    private List<String> modules() {
        return catalog.lastKnown().list(MODULES).stream().map(Entry::name).toList();
    }

    private <R> R change(Function<CatalogTransaction, R> body) {
        return catalog.change(Deadline.after(Duration.ofSeconds(30)), body);
    }
}
