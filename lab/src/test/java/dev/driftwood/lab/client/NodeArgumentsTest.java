package dev.driftwood.lab.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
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
        String library = Checkout.root().resolve("client/node/index.js").toString();

        assertThat(ExternalCommand.of("node", "--input-type=module", "--eval", script, library)
                        .run()
                        .lines())
                .containsExactly("true", "TypeError");
    }
}
