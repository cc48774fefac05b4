package dev.driftwood.continuation.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Go unwinds its own stacks to switch goroutines, underneath ours. The compiler is in build/tools/go. */
class GoTest {
    @Test
    void goroutinesCarryOnAcrossMoves(@TempDir Path folder) throws Exception {
        Path go = Guests.HOME.resolve("build/tools/go/bin/go");
        assumeTrue(Files.exists(go), "./driftwood test installs Go only where there is micromamba");
        Path module = folder.resolve("count.wasm");
        String source = Guests.HOME.resolve("functions/examples/count.go").toString();
        Guests.output(
                new byte[0],
                "env",
                "GOOS=wasip1",
                "GOARCH=wasm",
                "GOCACHE=" + folder.resolve("cache"),
                go.toString(),
                "build",
                "-o",
                module.toString(),
                source);
        var runtime = new FunctionRuntime();
        var objects = new LocalObjects();
        objects.put("b/index", "/b/two\n/b/three\n".getBytes(UTF_8));
        objects.put("b/two", "a\nb\n".getBytes(UTF_8));
        objects.put("b/three", "a\nb\nc\n".getBytes(UTF_8));

        LocalRunner.Result result = LocalRunner.moving(
                        runtime.load(runtime.prepare(Files.readAllBytes(module))), objects)
                .run("{\"argv\": [\"count\", \"/b/index\", \"/b/total\"]}");

        assertThat(Runs.stdout(result)).isEqualTo("2 /b/two\n3 /b/three\n");
        assertThat(result.continuationBytes()).hasSizeGreaterThan(5);
        assertThat(objects.get("b/total").orElseThrow()).asString(UTF_8).isEqualTo("5\n");
    }
}
