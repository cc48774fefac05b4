package dev.driftwood.cli;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The documents name only what exists. The journal tells of the past, so only its links are held to that. */
class DocumentsTest {
    private static final Path ROOT = Checkout.root();
    private static final Set<String> LAUNCHERS_OWN = Set.of("test", "check", "release", "mvn");

    private static final List<Path> GUIDES = Stream.concat(
                    Stream.of("README.md", "CONTRIBUTING.md", "SECURITY.md", "CHANGELOG.md")
                            .map(ROOT::resolve),
                    filesIn("docs", ".md"))
            .toList();

    @Test
    void everyLinkLeadsToAFileAndAHeadingThatExist() {
        List<Path> pages =
                Stream.concat(GUIDES.stream(), filesIn("journal", ".md")).toList();
        assertThat(wrongIn(pages, "](?:\\(|: )(?!https?:)([^)\\s]+)", DocumentsTest::leadsSomewhere))
                .isEmpty();
    }

    @Test
    void everyCommandHasTheOptionsThatItIsShownWith() {
        CommandLine driftwood = Driftwood.commandLine();
        assertThat(wrongIn(GUIDES, "(?:\\.|bin)/driftwood ([^`'#|;&\\n]+)", (_, line) -> isCommand(driftwood, line)))
                .isEmpty();
    }

    @Test
    void everyClassThatIsNamedIsInTheCode() {
        Set<String> words = Stream.of(ROOT.toFile().list())
                .flatMap(module -> filesIn(module + "/src", ".java"))
                .flatMap(source -> Pattern.compile("\\W+").splitAsStream(Folders.read(source)))
                .collect(toSet());
        assertThat(wrongIn(GUIDES, "`(?:[a-z]+/)*((?:[A-Z][a-z0-9]+)+)`", (_, name) -> words.contains(name)))
                .isEmpty();
    }

    /** Otherwise its archive would unpack over an earlier release. */
    @Test
    void theNewestChangesAreThoseOfThisRelease() {
        String version = Folders.read(ROOT.resolve("pom.xml")).split("</?version>", -1)[1];
        assertThat(Folders.read(ROOT.resolve("CHANGELOG.md")).lines().filter(line -> line.startsWith("## ")))
                .startsWith("## " + version)
                .doesNotHaveDuplicates();
    }

    @Test
    void theKnownIssuesAreThoseThatTestsShow() {
        Stream<String> shown = Stream.of(ROOT.toFile().list())
                .filter(module -> !module.equals("testing"))
                .flatMap(module -> filesIn(module + "/src/test", ".java"))
                .flatMap(source -> found("@ExpectedToFail\\(\\s*issue =\\s*\"([^\"]+)\"", Folders.read(source)));
        assertThat(titlesIn("docs/known-issues.md")).containsExactlyInAnyOrderElementsOf(shown.collect(toSet()));
    }

    private static List<String> titlesIn(String page) {
        return found("(?m)^[-|] \\*\\*(.+?)[.,:]?\\*\\*", Folders.read(ROOT.resolve(page)))
                .toList();
    }

    private static Stream<String> found(String pattern, String text) {
        return Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1));
    }

    private static List<String> wrongIn(List<Path> pages, String mention, BiPredicate<Path, String> isRight) {
        var wrong = new ArrayList<String>();
        int mentions = 0;
        for (Path page : pages) {
            for (var found = Pattern.compile(mention).matcher(Folders.read(page)); found.find(); mentions++) {
                if (!isRight.test(page, found.group(1))) {
                    wrong.add(ROOT.relativize(page) + ": " + found.group(1));
                }
            }
        }
        assertThat(mentions).isPositive();
        return wrong;
    }

    private static boolean leadsSomewhere(Path page, String link) {
        String[] fileAndHeading = link.split("#", 2);
        Path target = fileAndHeading[0].isEmpty() ? page : page.resolveSibling(fileAndHeading[0]);
        return Files.exists(target)
                && (fileAndHeading.length == 1
                        || Folders.read(target)
                                .lines()
                                .filter(line -> line.startsWith("#"))
                                .map(DocumentsTest::anchorOf)
                                .anyMatch(fileAndHeading[1]::equals));
    }

    private static String anchorOf(String heading) {
        return heading.replaceAll("[^\\w -]", "").strip().replace(' ', '-').toLowerCase(Locale.ROOT);
    }

    private static boolean isCommand(CommandLine driftwood, String line) {
        String[] words = line.strip().split("\\s+");
        if (LAUNCHERS_OWN.contains(words[0])) {
            return true;
        }
        CommandLine command = driftwood;
        for (String word : words) {
            if (word.startsWith("--")) {
                if (command.getCommandSpec().findOption(word.split("=")[0]) == null) {
                    return false;
                }
            } else if (command.getSubcommands().containsKey(word)) {
                command = command.getSubcommands().get(word);
            } else if (onlyGroupsOthers(command)) {
                return false;
            }
        }
        return true;
    }

    private static boolean onlyGroupsOthers(CommandLine command) {
        Object it = command.getCommand();
        return !command.getSubcommands().isEmpty() && !(it instanceof Runnable || it instanceof Callable);
    }

    private static Stream<Path> filesIn(String folder, String extension) {
        var files = new ArrayList<Path>();
        if (Files.isDirectory(ROOT.resolve(folder))) {
            Folders.forEachFile(ROOT.resolve(folder), files::add);
        }
        return files.stream().filter(file -> file.toString().endsWith(extension));
    }
}
