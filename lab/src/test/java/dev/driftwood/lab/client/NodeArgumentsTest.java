package dev.driftwood.lab.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeArgumentsTest {
    @Test
    void theLibraryForNodeLosesNoValueThatJsonHasNoFormFor() {
        String script = """
                const { RenditionSigner } = await import(process.argv[1]);
                const signer = new RenditionSigner({ accessKey: "key", secretKey: "secret" });
                const sign = (value) => signer.sign("f", "b/k", { value });
                console.log(sign(new Map([["a", new Set([1, 2])]])) === sign({ a: [1, 2] }));
                try { sign([NaN]); } catch (error) { console.log(error.name); }""";

        assertThat(linesOf(script)).containsExactly("true", "TypeError");
    }

    @Test
    void aUrlHasAllOfItsOptionsAndItsExpiryOrIsNotSigned() {
        String script = """
                const { DriftwoodClient, RenditionSigner } = await import(process.argv[1]);
                const signer = new RenditionSigner({ accessKey: "key", secretKey: "secret" });
                const blur = [["blur", 20]];
                for (const rest of [[new Map(blur)], [blur], [new URLSearchParams(blur)], [Promise.resolve({})],
                    [new Date()], [{ blur: () => 20 }], [{}, NaN], [{}, new Date(NaN)]]) {
                  try { console.log(signer.sign("f", "b/k", ...rest).split("key=")[0]); } catch (error) { console.log(error.name); }
                }
                console.log(new DriftwoodClient({ nodes: ["http://127.0.0.1"] }).newId(new Map([["output", "b/k"]])).includes("@"));""";

        List<String> lines = linesOf(script);

        assertThat(lines).hasSize(9).startsWith("/v1/render/f/b/k?blur=20&").endsWith("true");
        assertThat(lines.subList(1, 8)).containsOnly("TypeError");
    }

    private static List<String> linesOf(String script) {
        String library = Checkout.root().resolve("client/node/index.js").toString();
        return ExternalCommand.of("node", "--input-type=module", "--eval", script, library)
                .run()
                .lines()
                .toList();
    }
}
