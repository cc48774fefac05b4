package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Effect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppendTest {
    private final Workbench bench;

    AppendTest(@TempDir Path folder) {
        bench = new Workbench(folder);
    }

    @Test
    void appendsTheLineAgainEvenIfItIsThere() {
        bench.run("append", "'key': 'b/log', 'line': 'caf\\u00e9'").result();
        var again = bench.run("append", "'key': 'b/log', 'line': 'caf\\u00e9', 'live_state_kib': 64");

        assertThat(bench.read("log")).asString(StandardCharsets.UTF_8).isEqualTo("café\ncafé\n");
        assertThat(again.result().path("appended").asInt()).isEqualTo(6);
        assertThat(again.effects())
                .singleElement()
                .isInstanceOfSatisfying(
                        Effect.Append.class,
                        append -> assertThat(append.isBlind()).isTrue());
    }

    @Test
    void aWrongArgumentIsNamed() {
        bench.run("append", "'key': 'b/log'").assertFailedWithoutWriting("bad_arguments", "line");
        bench.run("append", "'key': 'log', 'line': 'x'").assertFailedWithoutWriting("bad_arguments", "key");
    }
}
