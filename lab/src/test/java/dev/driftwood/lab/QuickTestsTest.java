package dev.driftwood.lab;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import org.junit.jupiter.api.Test;

/** The quick tests run in a fresh clone, which has no codecs. */
class QuickTestsTest {
    @Test
    void aClassNeedsWhatItsSuperclassNeeds() {
        String script = Checkout.root().resolve("scripts/run_tests.sh").toString();

        assertThat(ExternalCommand.of(script, "--list", "IntraRefreshTest|QuickTestsTest")
                        .run()
                        .lines())
                .containsExactlyInAnyOrder(
                        "computing lab dev.driftwood.lab.functions.IntraRefreshTest",
                        "shared lab dev.driftwood.lab.QuickTestsTest");
    }
}
