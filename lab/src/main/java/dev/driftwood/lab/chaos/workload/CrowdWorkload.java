package dev.driftwood.lab.chaos.workload;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.history.Value;
import dev.driftwood.lab.chaos.workload.Clients.Fetched;
import dev.driftwood.lab.chaos.workload.Clients.Target;
import dev.driftwood.tooling.Folders;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * One errand of {@link Traffic#THRONGS}. Each is aimed at a place where the documents let a node save work: by starting
 * early, or by sharing a log entry, a look-up, a copy, a content or a computation.
 *
 * @param newId puts an invocation's id on record for the audit
 */
record CrowdWorkload(
        Clients clients,
        ShippedFunctionCalls shipped,
        UnaryOperator<String> newId,
        String name,
        Keys keys,
        SplittableRandom random) {
    private static final int WRITERS = 16;
    private static final int READERS = 10;
    private static final int TWINS = 8;
    private static final int SENDS = 3;
    private static final int REPEATS = 5;
    private static final int PAGE_KEYS = 50;

    /** Beyond the 750 ms after which a gateway has a silent attempt accepted. */
    private static final int LATEST_RESEND_MILLIS = 1000;

    /** A content comes round again after so many generations, by when its shards have collected it. */
    private static final int CONTENTS = 12;

    void run() {
        int percentile = random.nextInt(100);
        if (percentile < 36) {
            await(any(), new Scripts(name, keys, random).draw());
        } else if (percentile < 46) {
            await(any(), shipped.append(newId.apply(name), keys.log(random), random));
        } else if (percentile < 50) {
            await(any(), shipped.sample(newId.apply(name), keys, random));
        } else if (percentile < 52) {
            await(any(), shipped.media(newId.apply(name), keys, random));
        } else if (percentile < 55) {
            resend();
        } else if (percentile < 59) {
            stampede();
        } else if (percentile < 60) {
            twins();
        } else if (percentile < 61) {
            readWhileReplaced();
        } else if (percentile < 63) {
            repeatContent();
        } else if (percentile < 65) {
            clients.listInPages(any(), keys.recent(random).prefix(), PAGE_KEYS);
        } else if (percentile < 66 && random.nextInt(4) == 0) {
            redeploy();
        } else if (percentile == 66) {
            sameBeginning();
        } else if (percentile == 67) {
            sameMedia();
        } else if (percentile < 75) {
            put(any(), random.nextBoolean() ? keys.register(random) : keys.own(name));
        } else {
            clients.get(any(), keys.recent(random).any(random));
        }
    }

    /** Waiting sends under one key overtake one another. Some hang up, and some are rivals. */
    private void resend() {
        PlannedInvocation order = PlannedInvocation.ofProbe(newId.apply(name), new Scripts(name, keys, random).draw());
        PlannedInvocation rival = PlannedInvocation.ofProbe(name, new Scripts(name + "+rival", keys, random).draw());
        together(SENDS, one -> one.sendLate(one.random.nextInt(6) == 0 ? rival : order));
    }

    private void sendLate(PlannedInvocation order) {
        pause(Duration.ofMillis((long) Math.pow(LATEST_RESEND_MILLIS, random.nextDouble())));
        var invoker = new Invoker(clients, random);
        invoker.await(random.nextInt(3) == 0 ? invoker.impatient() : any(), order);
    }

    /** Writers of one key through one node, most on the same condition. Each then reads through one other node. */
    private void stampede() {
        String key = random.nextBoolean() ? keys.slot(random) : keys.register(random);
        String log = keys.log(random);
        Target gateway = any();
        Target other = any();
        Fetched old = clients.get(gateway, key);
        together(WRITERS, one -> {
            var scripts = new Scripts(one.name, keys, one.random);
            switch (one.random.nextInt(10)) {
                case 0 -> one.put(gateway, key);
                case 1 -> clients.delete(gateway, key);
                case 2, 3 -> one.await(gateway, scripts.swapping(key));
                case 4 -> one.await(gateway, shipped.append(newId.apply(one.name), log, one.random));
                default -> clients.replace(gateway, key, one.smallValue(), old);
            }
            clients.get(other, key);
        });
    }

    /** Identical requests, whose source changes among them. Only one may swap each version that they read. */
    private void twins() {
        String key = keys.own(name);
        Target gateway = any();
        clients.put(any(), key, smallValue(), Request.ALWAYS);
        Script script = new Scripts(name, keys, random).studyingThenSwapping(key);
        together(TWINS, one -> {
            pause(Duration.ofMillis(one.random.nextInt(60)));
            if (one.random.nextInt(4) == 0) {
                clients.put(one.any(), key, one.smallValue(), Request.ALWAYS);
            }
            one.await(gateway, script);
        });
    }

    /** Requests that begin alike and then write outputs of their own, while their source changes among them. */
    private void sameBeginning() {
        String key = keys.own(name);
        Target gateway = any();
        clients.put(any(), key, random.nextBoolean() ? smallValue() : largeValue(), Request.ALWAYS);
        together(TWINS, one -> {
            pause(Duration.ofMillis(one.random.nextInt(300)));
            if (one.random.nextInt(TWINS) == 0) {
                clients.put(one.any(), key, one.smallValue(), Request.ALWAYS);
            }
            String output = keys.own(one.name);
            PlannedInvocation order = PlannedInvocation.ofProbe(
                    one.name, new Scripts(one.name, keys, one.random).studyingThenSaving(key, output));
            one.await(gateway, order.sometimesRoutedTo(output, newId, one.random));
        });
    }

    /** One piece of media work under many names, so that they share the computing and then write the same bytes. */
    private void sameMedia() {
        Target gateway = any();
        long job = random.nextLong();
        together(TWINS, one -> {
            PlannedInvocation order = shipped.popularMedia(one.name, keys, job);
            String output = order.script().steps().getLast().keys().getFirst();
            one.await(gateway, order.sometimesRoutedTo(output, newId, one.random));
        });
    }

    /** A file is read through one node until it is hot there, and some readers replace it first. */
    private void readWhileReplaced() {
        String key = keys.own(name);
        Target gateway = any();
        clients.put(any(), key, largeValue(), Request.ALWAYS);
        together(READERS, one -> {
            pause(Duration.ofMillis(one.random.nextInt(1000)));
            if (one.random.nextInt(READERS) == 0) {
                clients.put(one.any(), key, one.largeValue(), Request.ALWAYS);
            }
            if (one.random.nextBoolean()) {
                clients.get(gateway, key);
            } else {
                one.await(gateway, Scripts.reading(key));
            }
        });
    }

    /** It stops at the first doubt, since a second write of the same bytes could not be told from the first. */
    private void repeatContent() {
        int content = keys.generation() % CONTENTS;
        byte[] same = Value.of("same", content, (2 + 5 * content) << 10).bytes();
        List<Target> nodes = clients.all();
        Target gateway = nodes.get(content % nodes.size());
        String key = keys.own(name);
        for (int i = 0; i < REPEATS && clients.put(gateway, key, same, Request.ALWAYS) instanceof Reply.Saved; i++) {
            clients.get(any(), key);
        }
        if (content % 2 == 0 || random.nextBoolean()) {
            put(any(), key);
        }
    }

    private void redeploy() {
        clients.deploy(any(), Request.Invoke.PROBE, Folders.readBytes(Scripts.probe()));
        await(any(), Scripts.reading(keys.register(random)));
    }

    /** Each member has a name and a chance of its own. */
    private void together(int size, Consumer<CrowdWorkload> errand) {
        Parallel.forEach(
                IntStream.range(0, size)
                        .mapToObj(member ->
                                new CrowdWorkload(clients, shipped, newId, name + "-" + member, keys, random.split()))
                        .toList(),
                errand);
    }

    private void await(Target gateway, Script script) {
        await(gateway, PlannedInvocation.ofProbe(newId.apply(name), script));
    }

    private void await(Target gateway, PlannedInvocation order) {
        new Invoker(clients, random).await(gateway, order);
    }

    private void put(Target gateway, String key) {
        clients.put(gateway, key, Value.of(name, 0, Scripts.drawSize(random)).bytes(), Request.ALWAYS);
    }

    private byte[] smallValue() {
        return Value.of(name, 0, random.nextInt(Value.LEAST_BYTES, 2 << 10)).bytes();
    }

    private byte[] largeValue() {
        return Value.of(name, 0, random.nextInt(200 << 10, 2 << 20)).bytes();
    }

    private Target any() {
        return clients.any(random);
    }

    private static void pause(Duration length) {
        Deadline.after(length).pause(length);
    }
}
