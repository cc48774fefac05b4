package dev.driftwood.cli.author;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BuildCommandTest {
    @ParameterizedTest
    @ValueSource(strings = {"shout.c", "shout.h", "link.wasm"})
    void noSourceIsOverwritten(String output, @TempDir Path folder) throws IOException {
        Path source = Files.writeString(folder.resolve("shout.c"), "int main(void) {}");
        Files.copy(source, folder.resolve("shout.h"));
        Files.createSymbolicLink(folder.resolve("link.wasm"), source);
        var build = new BuildCommand();
        build.sources = List.of(source.toString());
        build.output = folder.resolve(output);

        assertThatThrownBy(build::call).hasMessageContaining("would be overwritten");
        assertThat(build.output).hasContent("int main(void) {}");
    }
}
