package dev.driftwood.wasm.engine.aot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.job.ChildProcessJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClangToolchainTest {
    @TempDir
    Path tools;

    @Test
    void aMissingCompilerIsNamedWithItsPackages() {
        assertThat(ClangToolchain.shortcoming(tools.toString()))
                .hasValue("clang is missing: install clang-19, lld-19 and libc6-dev");
    }

    @Test
    void aFileThatTheOptimiserIsKilledOnIsCompiledWithoutIt() throws IOException {
        Path slow = Files.writeString(tools.resolve("clang"), """
                #!/bin/sh
                case "$*" in *-O0 | -shared*) exec clang-19 "$@" ;; *) kill -KILL $$ ;; esac
                """);
        Files.setPosixFilePermissions(slow, PosixFilePermissions.fromString("rwx------"));

        assertThat(ClangToolchain.shortcoming(tools.toString())).isEmpty();
    }

    @Test
    void filesThatTheOptimiserHasNoTimeLeftForAreCompiledWithoutIt() throws Exception {
        try (var job = new ChildProcessJob()) {
            ClangToolchain toolchain = withEndlessCompiler(job, "*-O0* | -shared*");

            toolchain.compile(2, Duration.ofSeconds(3), _ -> {});

            assertThat(toolchain.link()).exists();
            assertThat(job.cpuTime()).isLessThan(Duration.ofSeconds(60));
        }
    }

    @Test
    void aModuleThatKeepsEveryCompilerBusyIsRefusedWhenItsCpuTimeIsSpent() throws Exception {
        try (var job = new ChildProcessJob()) {
            ClangToolchain toolchain = withEndlessCompiler(job, "-shared*");

            assertThatExceptionOfType(InvalidModuleException.class)
                    .isThrownBy(() -> toolchain.compile(2, Duration.ofSeconds(1), _ -> {}))
                    .withMessageContaining("more CPU time to compile");
            assertThat(job.cpuTime()).isLessThan(Duration.ofSeconds(60));
        }
    }

    /** With three files to compile. It ends only for arguments that match the pattern. */
    private ClangToolchain withEndlessCompiler(ChildProcessJob job, String pattern) throws IOException {
        Path endless = Files.writeString(tools.resolve("clang"), """
                #!/bin/sh
                case "$*" in %s) exec clang-19 "$@" ;; *) while :; do :; done ;; esac
                """.formatted(pattern));
        Files.setPosixFilePermissions(endless, PosixFilePermissions.fromString("rwx------"));
        List<String> sources = List.of("a.c", "b.c", "d.c");
        for (String source : sources) {
            Files.writeString(job.file(source), "static int unused;");
        }
        Files.write(job.file(ClangToolchain.SOURCES), sources);
        return new ClangToolchain(job, tools.toString());
    }

    @Test
    void aCompilerThatDoesNotWorkIsFoundOutByUsingIt() throws IOException {
        Path broken = Files.writeString(tools.resolve("clang"), "#!/bin/sh\necho no linker\nexit 1\n");
        Files.setPosixFilePermissions(broken, PosixFilePermissions.fromString("rwx------"));

        assertThat(ClangToolchain.shortcoming(tools.toString()).orElseThrow())
                .contains("no linker", "install clang-19");
        assertThat(ClangToolchain.shortcoming(System.getenv("PATH"))).isEmpty();
    }
}
