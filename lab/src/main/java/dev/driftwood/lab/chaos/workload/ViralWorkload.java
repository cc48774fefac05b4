package dev.driftwood.lab.chaos.workload;

import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Value;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/**
 * One errand of {@link Traffic#VIRAL}. Whoever overwrites a key reads it next, so an answer that was shared for too long
 * is stale at once.
 *
 * @param newId puts an invocation's id on record for the audit
 */
record ViralWorkload(Clients clients, UnaryOperator<String> newId, String name, Keys keys, RandomGenerator random) {
    /** Long enough for nodes to copy a file, and to spread its work. */
    private static final int GENERATIONS = 6;

    private static final int READERS_TO_A_WRITER = 20;
    private static final int GETS = 12;

    void run() {
        Keys lasting = keys.ofGeneration(keys.generation() / GENERATIONS * GENERATIONS);
        if (random.nextBoolean()) {
            String file = lasting.use("viral-file");
            sometimesOverwrite(file, random.nextInt(200 << 10, 600 << 10));
            new Invoker(clients, random).await(clients.any(random), random.nextBoolean() ? study(file) : derive(file));
        } else {
            String note = lasting.use("viral-note");
            sometimesOverwrite(note, random.nextInt(Value.LEAST_BYTES, 1 << 10));
            for (int i = 0; i < GETS; i++) {
                clients.get(clients.any(random), note);
            }
        }
    }

    private PlannedInvocation study(String file) {
        return PlannedInvocation.ofProbe(newId.apply(name), Scripts.studying(file));
    }

    private PlannedInvocation derive(String file) {
        String output = keys.own(name);
        return PlannedInvocation.ofProbe(name, new Scripts(name, keys, random).studyingThenSaving(file, output))
                .sometimesRoutedTo(output, newId, random);
    }

    private void sometimesOverwrite(String key, int size) {
        if (random.nextInt(READERS_TO_A_WRITER) == 0) {
            clients.put(clients.any(random), key, Value.of(name, 0, size).bytes(), Request.ALWAYS);
        }
    }
}
