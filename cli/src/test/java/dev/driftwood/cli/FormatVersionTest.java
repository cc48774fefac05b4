package dev.driftwood.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.base.HashAlgorithm;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** No format on disk or between nodes changes while its number stays the same. */
class FormatVersionTest {
    private static final String SOURCE = "base/src/main/java/dev/driftwood/base/FormatVersion.java";
    private static final FormatVersion CURRENT = FormatVersion.current();
    private static final int FINGERPRINT_BYTES = 6;

    /** A fingerprint covers its version's number, and a failure shows only the fingerprint for the next number. */
    @Test
    void theFormatsAreThoseOfTheLastVersion() throws Exception {
        String definitions = FormatDefinitions.describe();
        Path shown = Files.writeString(Path.of("target", "formats.txt").toAbsolutePath(), definitions);
        int next = CURRENT.number() + 1;

        assertThat(fingerprint(CURRENT.number(), definitions).equals(CURRENT.fingerprint()))
                .withFailMessage("""
                        A format on disk or between nodes has changed. If you meant that, append this line to %s:
                            V%d("%s", "WHAT CHANGED"),
                        To see what changed, compare %s with the one that an earlier commit writes.""", SOURCE, next, fingerprint(next, definitions), shown)
                .isTrue();
    }

    @Test
    void versionsAreNumberedInOrderAndSayWhatChanged() {
        int expected = 1;
        for (FormatVersion version : FormatVersion.values()) {
            assertThat(version.number()).isEqualTo(expected++);
            assertThat(version.change()).isNotBlank().isNotEqualTo("WHAT CHANGED");
        }
    }

    @Test
    void theLastVersionsNumberHasNeverStoodForOtherFormats() {
        assumeTrue(Files.exists(Checkout.root().resolve(".git")), "only a clone has a history");
        String history = ExternalCommand.of(
                        "git", "-C", Checkout.root().toString(), "log", "--patch", "--format=", "--", SOURCE)
                .run();

        assertThat(Pattern.compile("\\b" + CURRENT + "\\([\\s+-]*\"(\\w+)\"")
                        .matcher(history)
                        .results()
                        .map(found -> found.group(1)))
                .as("the fingerprints that %s has had. Append a version, and leave the committed ones alone", CURRENT)
                .isSubsetOf(CURRENT.fingerprint());
    }

    private static String fingerprint(int number, String definitions) {
        byte[] hash = HashAlgorithm.SHA_256.begin().digest((number + "\n" + definitions).getBytes(UTF_8));
        return HexFormat.of().formatHex(hash, 0, FINGERPRINT_BYTES);
    }
}
