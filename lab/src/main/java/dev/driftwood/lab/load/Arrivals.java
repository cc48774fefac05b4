package dev.driftwood.lab.load;

import java.time.Duration;
import java.util.function.DoubleUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * When the requests of an open loop are due, counted from its start. Each time is drawn only when it is asked for, so
 * the same seed can also draw the requests.
 */
public final class Arrivals {
    private Arrivals() {}

    /** The first is due at once. */
    public static Stream<Duration> every(Duration interval, Duration length) {
        return within(length, Stream.iterate(Duration.ZERO, interval::plus));
    }

    /** Without end, at a rate that depends on the second in which the last request was due. */
    public static Stream<Duration> poisson(DoubleUnaryOperator perSecondAt, RandomGenerator random) {
        return DoubleStream.iterate(0, second -> second + random.nextExponential() / perSecondAt.applyAsDouble(second))
                .skip(1)
                .mapToObj(second -> Duration.ofNanos((long) (second * 1e9)));
    }

    public static Stream<Duration> poisson(double perSecond, Duration length, RandomGenerator random) {
        return within(length, poisson(_ -> perSecond, random));
    }

    private static Stream<Duration> within(Duration length, Stream<Duration> times) {
        return times.takeWhile(time -> time.compareTo(length) < 0);
    }
}
