package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where the build looks for Debian's source packages. The mirror here is empty, so nothing is fetched or compiled. */
class CodecSourcesTest {
    @Test
    void aMachineWithoutPackageListsAsksItsOwnMirrorForAnotherRelease(@TempDir Path machine)
            throws IOException, InterruptedException {
        Folders.create(machine.resolve("lists"));
        Folders.replace(machine.resolve("sources.list"), "deb file:" + machine + "/mirror bookworm main\n");
        Folders.replace(machine.resolve("apt.conf"), """
                Dir::State::Lists "%1$s/lists";
                Dir::Etc::SourceList "%1$s/sources.list";
                Dir::Etc::SourceParts "-";
                Dir::Cache "%1$s";
                """.formatted(machine));
        var build =
                new ProcessBuilder(Checkout.root() + "/functions/codecs/build", "quickjs", machine + "/codecs/quickjs");
        build.environment().put("APT_CONFIG", machine + "/apt.conf");

        build.redirectErrorStream(true).redirectOutput(Redirect.DISCARD).start().waitFor();

        assertThat(machine.resolve("codecs/apt-trixie/sources.list"))
                .hasContent("deb-src file:" + machine + "/mirror/ trixie main");
    }
}
