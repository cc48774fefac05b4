package dev.driftwood.continuation.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Scripts;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScriptRenditionsTest {
    @Test
    void optionsThatWouldBeLostAreRefused(@TempDir Path folder) throws IOException {
        BothEngines script = Scripts.load(folder, """
                const show = (call) => { try { call(); } catch (error) { console.log(error.name); } };
                show(() => driftwood.write("box/a", "new", new Map([["ifVersion", 7]])));
                show(() => driftwood.tryOpenRendition("", "box/a", { blur: NaN }));
                show(() => driftwood.tryOpenRendition("", "box/a", { crop: new Map([["left", 1]]) }));
                """);
        var objects = new LocalObjects();
        objects.put("box/a", new byte[1]);

        assertThat(LocalRunner.moving(script, objects).run("{}").outcome())
                .isEqualTo(new Outcome.Succeeded("TypeError\n".repeat(3), ""));
    }

    @Test
    void aScriptReadsWhatItHasMadeOfAnObjectWhereverItMoves(@TempDir Path folder) throws IOException {
        BothEngines script = Scripts.load(folder, """
                const { source, output, times } = driftwood.args;
                if (times) {
                  driftwood.write(output, output + " " + driftwood.readText(source).repeat(times));
                } else {
                  const made = driftwood.openRendition("", source, { times: 3, format: "txt" });
                  console.log(made.size, new TextDecoder().decode(made.read()));
                  console.log(driftwood.tryOpenRendition("", source, { times: 1 })?.size);
                  console.log(driftwood.tryOpenRendition("", source, { times: -1 }));
                }
                """);
        var objects = new LocalObjects();
        objects.put("box/a \"b\"", "ab".getBytes(UTF_8));
        LocalRunner runner = LocalRunner.moving(script, objects);
        String arguments = "{\"source\": \"box/a \\\"b\\\"\"}";

        assertThat(runner.run(arguments).outcome())
                .isEqualTo(new Outcome.Succeeded("25 box/.rendition.txt ababab\nundefined\nnull\n", ""));
        assertThat(runner.withReuse().run(arguments).outcome())
                .isEqualTo(new Outcome.Succeeded("25 box/.rendition.txt ababab\n17\nnull\n", ""));
    }
}
