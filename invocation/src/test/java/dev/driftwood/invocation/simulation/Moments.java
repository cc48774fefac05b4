package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/** Looks for one moment for each commit, within all the bounds that a run has shown, and in all the orders that it has shown. */
final class Moments {
    static final class Moment {
        private final String commit;
        private final List<Moment> later = new ArrayList<>();
        private int earlierCount;
        private long earliest;
        private String whyNotEarlier = "it was sent";
        private long latest;

        private Moment(String commit, long earliest, long latest) {
            this.commit = commit;
            this.earliest = earliest;
            this.latest = latest;
        }

        void notBefore(long time, Supplier<String> why) {
            if (time > earliest) {
                earliest = time;
                whyNotEarlier = why.get();
            }
        }

        void notAfter(long time) {
            latest = Math.min(latest, time);
        }

        void precedes(Moment other) {
            if (other != this) {
                later.add(other);
                other.earlierCount++;
            }
        }

        @Override
        public String toString() {
            return commit;
        }
    }

    private final List<Moment> all = new ArrayList<>();

    Moment add(String commit, long earliest, long latest) {
        all.add(new Moment(commit, earliest, latest));
        return all.getLast();
    }

    /** Gives each commit the earliest moment that it can have. If that is too late for one, so is any other choice. */
    void check() {
        Queue<Moment> ready = new ArrayDeque<>();
        all.stream().filter(moment -> moment.earlierCount == 0).forEach(ready::add);
        while (!ready.isEmpty()) {
            Moment moment = ready.remove();
            assertThat(moment.earliest)
                    .as("one moment: %s is visible before %s", moment, moment.whyNotEarlier)
                    .isLessThanOrEqualTo(moment.latest);
            for (Moment next : moment.later) {
                next.notBefore(moment.earliest, () -> moment.whyNotEarlier + ", which precedes " + moment);
                if (--next.earlierCount == 0) {
                    ready.add(next);
                }
            }
        }
        assertThat(all.stream().filter(moment -> moment.earlierCount > 0))
                .as("one moment: no commits precede each other in a circle")
                .isEmpty();
    }
}
