package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs functions/checks/inflate.c, which fails on a wrong byte, and prints how many of ten damaged streams were refused. */
class InflateTest {
    @Test
    void streamsComeBackWholeInPiecesOfAnySizeAndDamageIsNoticed(@TempDir Path folder) {
        var bench = new Workbench(folder);
        bench.write("inflate.wasm", Folders.readBytes(Checkout.root().resolve("build/checks/inflate.wasm")));
        for (int seed = 1; seed <= 60; seed++) {
            assertThat(bench.run("inflate.wasm", "'seed': " + seed).result().asInt())
                    .isGreaterThan(7);
        }
    }
}
