package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DemoTest {
    @Test
    void showsJourneysSurvivesAKillAndLeavesAPageWhoseEveryLinkOpens() {
        try (var terminal = new Terminal()) {
            Path folder = terminal.dir();

            String told =
                    terminal.succeeds("demo", "--output", folder.toString()).out();

            assertThat(told)
                    .containsPattern("c0 .* KiB .* s\\d +to read media/")
                    .contains("kill -9", "exactly once");
            List<String> links = Pattern.compile("(?:src|href)=\"([^\"]+)\"")
                    .matcher(Folders.read(folder.resolve("index.html")))
                    .results()
                    .map(link -> link.group(1))
                    .toList();
            assertThat(links)
                    .contains("results/thumbnail.jpg", "results/preview.jpg", "results/tune.mp3", "results/sheet.jpg");
            assertThat(links)
                    .allSatisfy(link -> assertThat(folder.resolve(link)).isNotEmptyFile());
        }
    }
}
