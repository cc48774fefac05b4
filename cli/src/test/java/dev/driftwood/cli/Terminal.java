package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.lab.ChildJvm;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.cluster.OrphanedLabReaper;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Runs the real command, each time in a JVM of its own, on one cluster folder. Closing it ends that cluster. */
final class Terminal implements AutoCloseable {
    record Result(int status, String out, String err) {
        JsonNode json() {
            return Json.parse(out);
        }
    }

    private final Path dir =
            Path.of("target", "lab", UUID.randomUUID().toString()).toAbsolutePath();
    private final OrphanedLabReaper janitor = OrphanedLabReaper.watch(dir);

    Path dir() {
        return dir;
    }

    ClusterFile cluster() {
        return ClusterFile.readFrom(dir);
    }

    ClusterFile.Node node(String name) {
        return cluster().nodes().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    Result succeeds(String... arguments) {
        Result result = run(command(arguments), Map.of());
        assertThat(result.status()).as("%s gave %s", List.of(arguments), result).isZero();
        return result;
    }

    /** What a command that must fail said. That is for people, so it has no stack trace. */
    String fails(String... arguments) {
        Result result = run(command(arguments), Map.of());
        assertThat(result.status()).as("%s gave %s", List.of(arguments), result).isNotZero();
        assertThat(result.err()).doesNotContain("\tat ");
        return result.err();
    }

    static ExternalCommand command(String... arguments) {
        return ChildJvm.command(
                List.of("-XX:TieredStopAtLevel=1", "-XX:MaxRAM=3g"), Driftwood.class.getName(), arguments);
    }

    Process start(ExternalCommand command, Map<String, String> environment) {
        var builder = new ProcessBuilder(command.command());
        builder.environment().put("DRIFTWOOD_DIR", dir.toString());
        builder.environment().putAll(environment);
        try {
            return builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads both pipes to their end, so this would hang if a node inherited either. */
    Result run(ExternalCommand command, Map<String, String> environment) {
        Process process = start(command, environment);
        var err = CompletableFuture.supplyAsync(() -> drain(process.getErrorStream()), Thread::startVirtualThread);
        String out = drain(process.getInputStream());
        return new Result(process.onExit().join().exitValue(), out, err.join());
    }

    @Override
    public void close() {
        if (LocalCluster.existsIn(dir)) {
            LocalCluster.open(dir).close();
        }
        janitor.dismiss();
        Folders.delete(dir);
    }

    private static String drain(InputStream stream) {
        try (stream) {
            return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
