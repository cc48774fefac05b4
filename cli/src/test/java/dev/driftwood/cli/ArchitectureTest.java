package dev.driftwood.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final List<String> MODULES = List.of(
            "wasm",
            "continuation",
            "base",
            "net",
            "replication",
            "cluster",
            "store",
            "invocation",
            "gateway",
            "node",
            "client",
            "tooling",
            "lab",
            "cli");
    private static final Pattern REAL_CLOCK = Pattern.compile(
            ".*\\.(System\\.(nanoTime|currentTimeMillis)\\(\\)|Instant\\.now\\(\\)|(Clock|InstantSource)\\.system.*"
                    + "|MonotonicClock\\.SYSTEM|Deadline\\.(at\\(long\\)|(after|atNextMultipleOf)\\(java.*))");
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("dev.driftwood");

    @Test
    void eachModuleDependsOnlyOnThoseAboveIt() {
        for (int i = 0; i < MODULES.size(); i++) {
            for (String below : MODULES.subList(i + 1, MODULES.size())) {
                forbid(packageOf(MODULES.get(i)), packageOf(below));
            }
        }
    }

    @Test
    void theClientKnowsOnlyTheHttpApi() {
        MODULES.stream()
                .filter(other -> !other.equals("client"))
                .forEach(other -> forbid(packageOf("client"), packageOf(other)));
    }

    /** The entry point names every command, and the demo and the example site start a lab. */
    @Test
    void usersCommandsDoNotDependOnTheLab() {
        var lab = resideInAnyPackage(
                        packageOf("lab"),
                        packageOf("cli.cluster"),
                        packageOf("cli.bench"),
                        packageOf("cli.chaos"),
                        packageOf("cli.load"))
                .or(belongToAnyOf(Driftwood.class, DemoCommand.class, SiteCommand.class));
        noClasses().that(not(lab)).should().dependOnClassesThat(lab).check(PRODUCT);
    }

    @Test
    void continuationsKnowNoNetwork() {
        forbid(packageOf("wasm"), "java.net..", "io.netty..");
        forbid(packageOf("continuation"), "java.net..", "io.netty..");
    }

    @Test
    void theStoreKnowsNothingOfFunctions() {
        for (String module : List.of("base", "net", "replication", "cluster", "store")) {
            forbid(packageOf(module), packageOf("wasm"), packageOf("continuation"));
        }
    }

    @Test
    void theEffectHandlerKnowsNoFeatureThatWrapsIt() {
        for (String core : List.of("attempt", "commit", "placement")) {
            for (String feature : List.of("rendition", "delivery", "trigger", "notice", "workflow")) {
                forbid(packageOf("invocation." + core), packageOf("invocation." + feature));
            }
        }
    }

    @Test
    void aHomeKnowsNeitherTriggersNorNotices() {
        for (String feature : List.of("delivery", "trigger", "notice", "workflow", "revival")) {
            forbid("dev.driftwood.invocation.home", packageOf("invocation." + feature));
        }
    }

    @Test
    void classesAreNamedForWhatTheyDo() {
        noClasses().should().haveNameMatching(".*(Utils?|Manager|Helper)").check(PRODUCT);
    }

    /** Such a class cannot run in virtual time. A new one is given a {@code MonotonicClock} or a {@code Deadline}. */
    @Test
    void onlyTheListedClassesOfANodeReadTheRealClock() throws IOException {
        List<String> wiring = List.of("node", "client", "tooling", "lab", "cli");
        var readers = PRODUCT.stream()
                .filter(type -> !wiring.contains(type.getPackageName().split("\\.")[2]))
                .filter(type -> type.getAccessesFromSelf().stream()
                        .anyMatch(access -> REAL_CLOCK
                                .matcher(access.getTarget().getFullName())
                                .matches()))
                .map(type -> type.getName().replaceAll("^dev\\.driftwood\\.|\\$.*", ""))
                .distinct()
                .sorted()
                .toList();
        Path found = Files.write(Path.of("target", "real-clock.txt").toAbsolutePath(), readers);

        assertThat(readers)
                .as("the list may only shrink. Today's is in %s", found)
                .isEqualTo(Files.readAllLines(Path.of("src/test/resources/real-clock.txt")));
    }

    private static void forbid(String user, String... used) {
        noClasses()
                .that()
                .resideInAPackage(user)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(used)
                .allowEmptyShould(true)
                .check(PRODUCT);
    }

    private static String packageOf(String module) {
        return "dev.driftwood." + module + "..";
    }
}
