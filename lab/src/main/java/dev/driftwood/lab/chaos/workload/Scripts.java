package dev.driftwood.lab.chaos.workload;

import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.history.Script.Action;
import dev.driftwood.lab.chaos.history.Script.Step;
import dev.driftwood.lab.chaos.history.Value;
import dev.driftwood.tooling.Checkout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws one script for the probe. Each shape is aimed at one way of getting exactly-once wrong. */
final class Scripts {
    private static final int MOST_LIVE_STATE_KIB = 256;
    private static final int LARGE_HEAP_KIB = 400 << 10;

    private final String author;
    private final Keys keys;
    private final RandomGenerator random;
    private final List<Step> steps = new ArrayList<>();

    Scripts(String author, Keys keys, RandomGenerator random) {
        this.author = author;
        this.keys = keys;
        this.random = random;
    }

    /** The module that follows scripts. */
    static Path probe() {
        return Checkout.root().resolve("build/chaos/probe.wasm");
    }

    /** Most values are small enough for a shard's log, some lie about that limit, and some are files of megabytes. */
    static int drawSize(RandomGenerator random) {
        int percentile = random.nextInt(100);
        int most = percentile < 70 ? 2 << 10 : percentile < 98 ? 160 << 10 : 3 << 20;
        return random.nextInt(Value.LEAST_BYTES, most);
    }

    /** Enough long lines that a busy log outgrows what is kept inline. */
    static int drawLineSize(RandomGenerator random) {
        return random.nextInt(Value.LEAST_BYTES, random.nextInt(20) == 0 ? 40 << 10 : 200);
    }

    /** The same for all who read one key, and costly enough that a node would share the work among them. */
    static Script studying(String key) {
        var steps = List.of(new Step(Action.READ, List.of(key), null), new Step(Action.COMPUTE, List.of(), null));
        return new Script("student", steps, 0);
    }

    static Script reading(String key) {
        return new Script("reader", List.of(new Step(Action.READ, List.of(key), null)), 0);
    }

    Script draw() {
        switch (random.nextInt(10)) {
            case 0 -> readSeveral();
            case 1, 2 -> appendWhereTheReadSays();
            case 3, 4 -> writeSeveral();
            case 5 -> swap();
            case 6, 7 -> writeThenRead();
            case 8 -> deleteThenRead();
            default -> writeThenFail();
        }
        return finish();
    }

    /** Runs on for a while after its first write, so that a fault can be aimed there. */
    Script lingerAfterAppendingTo(String log) {
        read(keys.register(random));
        append(keys.logs());
        append(List.of(log));
        for (int i = 0; i < 5; i++) {
            steps.add(new Step(Action.COMPUTE, List.of(), null));
        }
        append(List.of(log));
        read(log);
        return finish();
    }

    /** A commit of two keys, and no computing. */
    Script appendingAlsoTo(String log) {
        append(List.of(log));
        write(Action.WRITE, keys.own(author));
        return finish();
    }

    /** The shape of a media function: one source, and an output of its own. */
    Script derivingFrom(String source) {
        read(source);
        write(Action.WRITE, keys.own(author));
        return finish();
    }

    Script withALargeHeap() {
        derivingFrom(keys.register(random));
        steps.add(new Step(Action.COMPUTE, List.of(), null));
        append(List.of(keys.log(random)));
        return new Script(author, List.copyOf(steps), random.nextInt(LARGE_HEAP_KIB / 16, LARGE_HEAP_KIB));
    }

    /** Mostly the blind write comes last, so that it can share a log entry with the outcome. */
    Script putting(String key) {
        switch (random.nextInt(4)) {
            case 0 -> read(key);
            case 1 -> append(List.of(keys.log(random)));
            default -> read(keys.recent(random).any(random));
        }
        sometimesCompute();
        write(Action.PUT, key);
        switch (random.nextInt(12)) {
            case 0 -> read(key);
            case 1 -> append(List.of(keys.log(random)));
            case 2 -> write(Action.PUT, key);
            case 3 -> steps.add(new Step(random.nextBoolean() ? Action.FAIL : Action.TRAP, List.of(), null));
            case 4 -> steps.add(new Step(Action.COMPUTE, List.of(), null));
            default -> {}
        }
        return finish();
    }

    /** One task reads the function's own write. Another run that sees other versions in its tasks appends elsewhere. */
    Script forking(String output) {
        String log = keys.log(random);
        if (random.nextBoolean()) {
            append(List.of(log));
        }
        for (int left = random.nextInt(1, 10); left > 0; left--) {
            steps.add(new Step(Action.READ_IN_TASK, List.of(keys.recent(random).any(random)), null));
        }
        steps.add(new Step(Action.READ_IN_TASK, List.of(log), null));
        append(keys.logs());
        sometimesCompute();
        write(Action.PUT, output);
        return finish();
    }

    Script swapping(String key) {
        read(key);
        write(Action.SWAP, key);
        return finish();
    }

    /** Costly enough that a node would share the work, up to the write, among all who send it. */
    Script studyingThenSwapping(String key) {
        steps.addAll(studying(key).steps());
        write(Action.SWAP, key);
        read(key);
        return new Script(author, List.copyOf(steps), 0);
    }

    /** Begins as {@link #studying} does, and then writes bytes of its own, so a node would share only the beginning. */
    Script studyingThenSaving(String key, String output) {
        steps.addAll(studying(key).steps());
        write(random.nextBoolean() ? Action.PUT : Action.WRITE, output);
        if (random.nextBoolean()) {
            steps.addAll(studying(key).steps());
        }
        return new Script(author, List.copyOf(steps), 0);
    }

    private void readSeveral() {
        for (int left = random.nextInt(1, 5); left > 0; left--) {
            read(keys.recent(random).any(random));
        }
    }

    /** Two runs may append to different logs, so no shard alone can keep both from committing. */
    private void appendWhereTheReadSays() {
        for (int left = random.nextInt(1, 3); left > 0; left--) {
            read(keys.log(random));
            append(keys.logs());
            sometimesCompute();
        }
    }

    private void writeSeveral() {
        String log = keys.log(random);
        append(List.of(log));
        sometimesCompute();
        write(Action.WRITE, keys.own(author));
        append(List.of(random.nextBoolean() ? log : keys.log(random)));
    }

    private void swap() {
        String key = random.nextBoolean() ? keys.slot(random) : keys.register(random);
        read(key);
        write(Action.SWAP, key);
        sometimesCompute();
        append(List.of(keys.log(random)));
    }

    /** The read in between moves the function away before it looks at its own write. */
    private void writeThenRead() {
        String key = random.nextBoolean() ? keys.register(random) : keys.own(author);
        read(key);
        write(Action.WRITE, key);
        steps.add(new Step(Action.REREAD, List.of(key), null));
        read(keys.recent(random).register(random));
        read(key);
    }

    private void deleteThenRead() {
        String key = keys.slot(random);
        steps.add(new Step(Action.DELETE, List.of(key), null));
        read(key);
    }

    private void writeThenFail() {
        append(List.of(keys.log(random)));
        sometimesCompute();
        steps.add(new Step(random.nextBoolean() ? Action.FAIL : Action.TRAP, List.of(), null));
        append(List.of(keys.log(random)));
    }

    private void read(String key) {
        steps.add(new Step(Action.READ, List.of(key), null));
    }

    private void write(Action action, String key) {
        steps.add(new Step(action, List.of(key), label(drawSize(random))));
    }

    private void append(List<String> logs) {
        steps.add(new Step(Action.APPEND, logs, label(drawLineSize(random))));
    }

    private void sometimesCompute() {
        if (random.nextInt(4) == 0) {
            steps.add(new Step(Action.COMPUTE, List.of(), null));
        }
    }

    private String label(int size) {
        return Value.of(author, steps.size(), size).label();
    }

    private Script finish() {
        return new Script(author, List.copyOf(steps), random.nextBoolean() ? 0 : random.nextInt(MOST_LIVE_STATE_KIB));
    }
}
