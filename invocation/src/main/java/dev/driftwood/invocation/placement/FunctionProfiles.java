package dev.driftwood.invocation.placement;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** What earlier runs of each function read and computed after each of their effects. Thread-safe. */
public final class FunctionProfiles {
    /** Later legs of a kind are taken to be turns of one loop. */
    private static final int DISTINCT_ORDINALS = 3;

    private static final int MAX_HABITS = 50_000;
    private static final double NEW_RUN_WEIGHT = 1.0 / 8;

    /** One run in hundreds may be a thousand times heavier. It must not make all the others look heavy. */
    private static final double MOST_OVER_USUAL = 16;

    /** For an unknown function: that it reads all of an object, and works on it about as hard as a JPEG decoder. */
    private static final long GUESSED_NANOS_PER_BYTE = 20;

    private static final long GUESSED_NANOS_WITHOUT_READING =
            Duration.ofMillis(1).toNanos();

    /** @param extension of the object that is read, since a HEIC costs eight times a larger JPEG. Empty for any object */
    private record Situation(String code, ExecutionLeg.Kind kind, int ordinal, String extension) {
        /** The narrowest first. */
        static List<Situation> allOf(String code, ExecutionLeg leg) {
            int ordinal = Math.min(leg.ordinal(), DISTINCT_ORDINALS - 1);
            var any = new Situation(code, leg.kind(), ordinal, "");
            String extension = leg.extensionRead();
            return extension.isEmpty()
                    ? List.of(any)
                    : List.of(new Situation(code, leg.kind(), ordinal, extension), any);
        }
    }

    private record Habit(Estimate bytes, Estimate cpu) {}

    private final Cache<Situation, Habit> habits = Caffeine.newBuilder()
            .maximumSize(MAX_HABITS)
            .executor(Runnable::run)
            .build();

    private final Set<String> goingOnAfterAppends = ConcurrentHashMap.newKeySet();

    /** For the whole of the leg. */
    public LegForecast forecast(String code, ExecutionLeg leg) {
        long bytes = leg.restOfObjectBytes();
        return known(code, leg)
                .orElse(new LegForecast(bytes, GUESSED_NANOS_WITHOUT_READING + bytes * GUESSED_NANOS_PER_BYTE));
    }

    public Optional<LegForecast> known(String code, ExecutionLeg leg) {
        return habitOf(code, leg)
                .map(habit -> new LegForecast(habit.bytes().of(leg), habit.cpu().of(leg)));
    }

    /** The mean of such legs, for one whose sizes are not known yet. */
    Optional<LegForecast> usual(String code, ExecutionLeg leg) {
        return habitOf(code, leg)
                .map(habit -> new LegForecast(habit.bytes().mean(), habit.cpu().mean()));
    }

    private Optional<Habit> habitOf(String code, ExecutionLeg leg) {
        for (Situation situation : Situation.allOf(code, leg)) {
            Habit habit = habits.getIfPresent(situation);
            if (habit != null) {
                return Optional.of(habit);
            }
        }
        return Optional.empty();
    }

    /** Forgets every module but those with these hashes. */
    public void retainOnly(Set<String> codes) {
        habits.asMap().keySet().removeIf(situation -> !codes.contains(situation.code()));
        goingOnAfterAppends.retainAll(codes);
    }

    /** Whether a run of it has had another effect after an append whose numbers it was told. */
    public boolean goesOnAfterAppending(String code) {
        return goingOnAfterAppends.contains(code);
    }

    public void learnThatItGoesOnAfterAppending(String code) {
        goingOnAfterAppends.add(code);
    }

    public void learn(String code, ExecutionLeg leg, LegForecast whole) {
        for (Situation situation : Situation.allOf(code, leg)) {
            Habit habit = habits.get(situation, _ -> new Habit(new Estimate(), new Estimate()));
            habit.bytes().learn(leg, whole.readBytes());
            habit.cpu().learn(leg, whole.cpuNanos());
        }
    }

    /**
     * A thumbnail's work follows the size of its object, a checksum's the length of its first read, and a preview's
     * neither. So each is tried, and the one that has erred least is believed.
     */
    private static final class Estimate {
        private final List<Proportion> theories = Stream.<ToLongFunction<ExecutionLeg>>of(
                        ExecutionLeg::restOfObjectBytes, ExecutionLeg::firstReadBytes, _ -> 1)
                .map(Proportion::new)
                .toList();

        synchronized long of(ExecutionLeg leg) {
            return (long) theories.stream()
                    .min(Comparator.comparingDouble(theory -> theory.error))
                    .orElseThrow()
                    .of(leg);
        }

        /** The last theory is that of a constant. */
        synchronized long mean() {
            return (long) theories.getLast().of(ExecutionLeg.START);
        }

        synchronized void learn(ExecutionLeg leg, long actual) {
            double usual = (double) of(leg);
            double heeded = usual > 0 ? Math.min((double) actual, MOST_OVER_USUAL * usual) : (double) actual;
            theories.forEach(theory -> theory.learn(leg, heeded));
        }
    }

    private static final class Proportion {
        private final ToLongFunction<ExecutionLeg> basis;
        private double actuals;
        private double bases;
        private double error;

        Proportion(ToLongFunction<ExecutionLeg> basis) {
            this.basis = basis;
        }

        double of(ExecutionLeg leg) {
            return actuals / bases * basisOf(leg);
        }

        void learn(ExecutionLeg leg, double actual) {
            if (bases > 0) {
                error += (Math.abs(of(leg) - actual) - error) * NEW_RUN_WEIGHT;
            }
            actuals += (actual - actuals) * NEW_RUN_WEIGHT;
            bases += (basisOf(leg) - bases) * NEW_RUN_WEIGHT;
        }

        private double basisOf(ExecutionLeg leg) {
            return (double) Math.max(1, basis.applyAsLong(leg));
        }
    }
}
