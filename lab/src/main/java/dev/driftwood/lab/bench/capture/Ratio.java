package dev.driftwood.lab.bench.capture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;

/** Two measurements taken alternately, so that whatever else the machine is doing weighs on both. */
public record Ratio(String unit, List<Double> numerators, List<Double> denominators) {
    /** Rounds that end within the warm-up are thrown away. */
    public static Ratio alternating(
            String unit, Duration warmUp, int rounds, DoubleSupplier numerator, DoubleSupplier denominator) {
        var ratio = new Ratio(unit, new ArrayList<>(), new ArrayList<>());
        long warmAt = System.nanoTime() + warmUp.toNanos();
        while (ratio.numerators.size() < rounds) {
            double above = numerator.getAsDouble();
            double below = denominator.getAsDouble();
            if (System.nanoTime() - warmAt > 0) {
                ratio.numerators.add(above);
                ratio.denominators.add(below);
            }
        }
        return ratio;
    }

    public double numerator() {
        return median(numerators);
    }

    public double denominator() {
        return median(denominators);
    }

    /** Of the medians. */
    public double value() {
        return numerator() / denominator();
    }

    private static double median(List<Double> values) {
        return values.stream().sorted().toList().get(values.size() / 2);
    }
}
