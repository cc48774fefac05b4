package dev.driftwood.invocation.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import dev.driftwood.continuation.Effect;
import java.util.Random;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

class FunctionProfilesTest {
    private final FunctionProfiles functionProfiles = new FunctionProfiles();
    private final Random random = new Random(1);

    @Test
    void itLearnsWhatAFunctionsReadingFollows() {
        assertLearns("all of the object", ExecutionLeg::restOfObjectBytes);
        assertLearns("the first read alone", ExecutionLeg::firstReadBytes);
        assertLearns("a fixed amount", _ -> 300_000);
    }

    @Test
    void aListAndThePhotosThatItNamesAreLearnedApart() {
        for (int run = 0; run < 10; run++) {
            functionProfiles.learn("sheet", leg(0), new LegForecast(200, 0));
            functionProfiles.learn("sheet", leg(1), new LegForecast(6_000_000, 0));
        }
        assertThat(functionProfiles.forecast("sheet", leg(0)).readBytes()).isCloseTo(200, withPercentage(1));
        assertThat(functionProfiles.forecast("sheet", leg(1)).readBytes()).isCloseTo(6_000_000, withPercentage(1));
    }

    @Test
    void formatsAreLearnedApartAndANewOneIsTakenForAMeanOfThem() {
        for (int run = 0; run < 10; run++) {
            functionProfiles.learn("thumbnail", readOf("photos/" + run + ".jpg"), new LegForecast(1, 20_000));
            functionProfiles.learn("thumbnail", readOf("photos/" + run + ".heic"), new LegForecast(1, 160_000));
        }
        assertThat(functionProfiles
                        .forecast("thumbnail", readOf("photos/a.jpg"))
                        .cpuNanos())
                .isCloseTo(20_000, withPercentage(1));
        assertThat(functionProfiles
                        .forecast("thumbnail", readOf("photos/a.heic"))
                        .cpuNanos())
                .isCloseTo(160_000, withPercentage(1));
        assertThat(functionProfiles
                        .forecast("thumbnail", readOf("photos/a.png"))
                        .cpuNanos())
                .isBetween(70_000L, 110_000L);
        assertThat(functionProfiles.forecast("thumbnail", readOf("photos/a.")).cpuNanos())
                .isBetween(70_000L, 110_000L);
    }

    private static ExecutionLeg readOf(String key) {
        return ExecutionLeg.after(new Effect.Read(key, 1, 0, 1 << 20, 4 << 20), 0, 0);
    }

    private void assertLearns(String code, ToLongFunction<ExecutionLeg> reads) {
        for (int run = 0; run < 5; run++) {
            ExecutionLeg leg = leg(0);
            functionProfiles.learn(code, leg, new LegForecast(reads.applyAsLong(leg), 0));
        }
        ExecutionLeg next = leg(0);
        assertThat(functionProfiles.forecast(code, next).readBytes())
                .as(code)
                .isCloseTo(reads.applyAsLong(next), withPercentage(1));
    }

    private ExecutionLeg leg(int ordinal) {
        int first = random.nextInt(1 << 16, 1 << 20);
        return ExecutionLeg.after(
                new Effect.Read("bucket/key", 1, 0, first, random.nextInt(2 << 20, 60 << 20)), ordinal, 0);
    }
}
