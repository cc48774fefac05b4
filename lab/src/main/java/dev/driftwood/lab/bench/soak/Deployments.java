package dev.driftwood.lab.bench.soak;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.bench.ModuleVariants;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.time.Duration;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.random.RandomGenerator;

/**
 * The soak test's functions. Every version is a different module, and version {@code v} is deployed as function number
 * {@code v % functions}. So once every function exists, each further deployment replaces one. Thread-safe.
 */
final class Deployments {
    private static final String MARKER = "soak-version:";
    private static final Duration PATIENCE = Duration.ofMinutes(10);
    private static final int NONE = -1;

    private final String template =
            new String(Folders.readBytes(Checkout.root().resolve("build/chaos/soak.wasm")), ISO_8859_1);
    private final int functions;
    private final AtomicIntegerArray confirmed;
    private final AtomicInteger begun = new AtomicInteger();
    private final AtomicInteger completed = new AtomicInteger();

    Deployments(int functions) {
        this.functions = functions;
        this.confirmed = new AtomicIntegerArray(functions);
        for (int function = 0; function < functions; function++) {
            confirmed.set(function, NONE);
        }
        if (!template.contains(labelOf(0))) {
            throw new CommandException("soak.wasm has no version to replace");
        }
    }

    static String nameOf(int function) {
        return "soak-" + function;
    }

    void deployNext(NodeClient node) {
        int version = begun.getAndIncrement();
        byte[] module = ModuleVariants.withOtherCode(
                template.replace(labelOf(0), labelOf(version)).getBytes(ISO_8859_1), version);
        Retrying.untilOk(PATIENCE, () -> node.withTimeout(PATIENCE).deploy(nameOf(version % functions), module));
        confirmed.accumulateAndGet(version % functions, version, Math::max);
        completed.incrementAndGet();
    }

    int completed() {
        return completed.get();
    }

    /** Half of the picks go to a few functions, and the rest are spread over all. Empty if the pick is not deployed yet. */
    OptionalInt pick(RandomGenerator random) {
        int known = Math.clamp(completed.get(), 1, functions);
        int function = random.nextBoolean() ? random.nextInt(known) : (int) Math.pow(known, random.nextDouble()) - 1;
        return confirmed.get(function) == NONE ? OptionalInt.empty() : OptionalInt.of(function);
    }

    /** A call that is sent now must run this version or a later one. */
    int confirmedVersionOf(int function) {
        return confirmed.get(function);
    }

    boolean wasSentAs(int version, int function) {
        return version % functions == function && version < begun.get();
    }

    private static String labelOf(int version) {
        return String.format(Locale.ROOT, "%s%08d", MARKER, version);
    }
}
