package dev.driftwood.continuation.run;

import static dev.driftwood.continuation.memory.AddressRange.PAGE_BYTES;
import static dev.driftwood.continuation.run.Runs.bothWays;
import static dev.driftwood.continuation.run.Runs.sdk;
import static dev.driftwood.continuation.run.Runs.stdout;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalTransaction;
import java.lang.foreign.MemorySegment;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class ViewsTest {
    private static final BothEngines SDK = Guests.c("sdk");

    /** The generators of CRC-32 and CRC-32C. Neither notices a change that is a multiple of its own. */
    private static final long CRC_32 = 0x1_04C1_1DB7L;

    private static final long CRC_32C = 0x1_1EDC_6F41L;

    @Test
    void anUploadCannotHideTheEditsThatAFunctionMakesToIt() {
        var upload = new byte[32 * PAGE_BYTES];
        Arrays.fill(upload, (byte) 'a');
        byte[] sanitised = upload.clone();
        // Squaring a generator three times spreads its terms a byte apart, and leaves it a multiple of itself.
        BigInteger product = BigInteger.ZERO;
        for (int bit = 0; bit <= Integer.SIZE; bit++) {
            product = product.xor(
                    BigInteger.valueOf(CRC_32 * (CRC_32C >> bit & 1)).shiftLeft(bit));
        }
        for (int bit = 0; bit < product.bitLength(); bit++) {
            if (product.testBit(bit)) {
                upload[100 - bit] = '<';
                sanitised[100 - bit] = '?';
            }
        }
        assertThat(checksumsOfFirstPage(upload)).isEqualTo(checksumsOfFirstPage(sanitised));
        var objects = new LocalObjects();
        objects.put("b/upload", upload);

        assertThat(stdout(bothWays(SDK, () -> objects, sdk("sanitise"), Limits.DEFAULT)))
                .isEqualTo("safe");
    }

    @Test
    void anEmptyWriteFromInsideAViewIsRestoredAsThatWrite() {
        assertThat(effectsWhenRestoredAtEach("write_nothing"))
                .filteredOn(Effect.Write.class::isInstance)
                .hasSize(1);
    }

    @Test
    void aRunThatIsCapturedBetweenTwoRefetchesGoesOnWithTheSecond() {
        assertThat(effectsWhenRestoredAtEach("views"))
                .filteredOn(Effect.Refetch.class::isInstance)
                .hasSizeGreaterThan(1);
    }

    private static List<Effect> effectsWhenRestoredAtEach(String name) {
        var objects = new LocalTransaction(Runs.objects());
        return LocalRunner.onGuestThread(() -> {
            var effects = new ArrayList<Effect>();
            Step step = Runs.start(SDK, sdk(name), RunSupervisor.UNBOUNDED);
            while (step instanceof Step.Yielded(var effect, var rest)) {
                try (rest) {
                    var copy =
                            (Step.Yielded) SDK.restore(MemorySegment.ofArray(rest.encode()), RunSupervisor.UNBOUNDED);
                    assertThat(copy.effect()).isEqualTo(effect);
                    effects.add(effect);
                    step = copy.rest().resume(objects.answer(effect));
                } catch (InvalidContinuationException e) {
                    throw new AssertionError(e);
                }
            }
            return effects;
        });
    }

    private static List<Long> checksumsOfFirstPage(byte[] bytes) {
        return List.of(new CRC32(), new CRC32C()).stream()
                .map(checksum -> {
                    checksum.update(bytes, 0, PAGE_BYTES);
                    return checksum.getValue();
                })
                .toList();
    }
}
