package dev.driftwood.lab.chaos.workload;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.history.Script.Action;
import dev.driftwood.lab.chaos.history.Script.Step;
import dev.driftwood.lab.chaos.history.Value;
import dev.driftwood.lab.chaos.workload.Clients.Target;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The errands of {@link Traffic#RACES}: several clients at once, of whom only some may have their way. */
record RaceWorkload(Clients clients, UnaryOperator<String> newId, String name, Keys keys, SplittableRandom random) {
    private static final int CONTENDERS = 4;

    /** A deletion takes a little over two seconds, and a write may come at any of its steps. */
    private static final int DELETION_MILLIS = 2500;

    private static final int COMPLETION_MILLIS = 30;

    /** Builds {@link Request.Invoke#COUNTER} as a user builds an ordinary program. */
    static Path compileCounter(Path folder) {
        Path wasm = folder.resolve("counter.wasm");
        Path functions = Checkout.root().resolve("functions");
        ExternalCommand.of(functions + "/sdk/cc", functions + "/chaos/counter.c", "-o", wasm.toString())
                .run();
        return wasm;
    }

    /** The bucket is then made again, and must have no object but those that were saved. */
    void deleteABucketUnderWriters() {
        String bucket = "race-" + name;
        if (!(s3().createBucket(any(), bucket) instanceof Reply.Saved)) {
            return;
        }
        contend((one, number) -> {
            if (number == 0) {
                s3().deleteBucket(one.any(), bucket);
            } else {
                one.dawdle(number == 1 && one.random.nextBoolean() ? COMPLETION_MILLIS : 3 * DELETION_MILLIS);
                String key = bucket + "/" + number;
                keys.used().add(key);
                clients.put(one.any(), key, one.value(number), Request.ALWAYS);
            }
        });
        s3().createBucket(any(), bucket);
        clients.list(any(), bucket + "/");
    }

    /** A completion that is repeated after an overwrite must not bring its object back. */
    void endAnUploadSeveralTimes() {
        String key = keys.own(name);
        byte[] content = value(0);
        s3().uploadParts(this::any, key, content).ifPresent(upload -> {
            contend((one, number) -> {
                one.dawdle(COMPLETION_MILLIS);
                if (number == 0) {
                    s3().abort(one.any(), key, upload);
                } else {
                    s3().complete(one.any(), key, content, upload);
                }
            });
            clients.get(any(), key);
            if (random.nextBoolean()) {
                clients.put(any(), key, value(1), Request.ALWAYS);
            }
            s3().complete(any(), key, content, upload);
            clients.get(any(), key);
        });
    }

    void contendForALock() {
        String counter = keys.bucket() + "/counters/" + name;
        List<Step> steps = List.of(
                new Step(Action.WRITE, List.of(counter), null),
                new Step(Action.WRITE, List.of(counter + ".lock/"), null),
                new Step(Action.READ, List.of(Script.EVERY_KEY), null));
        String arguments = Json.compact(Map.of("argv", List.of("counter", "/" + counter)));
        contend((one, number) -> {
            String id = newId.apply(name + "-" + number);
            var order = new PlannedInvocation(id, Request.Invoke.COUNTER, arguments, new Script(id, steps, 0), null);
            new Invoker(clients, one.random).send(order);
        });
    }

    private void contend(BiConsumer<RaceWorkload, Integer> errand) {
        List<Runnable> contenders = IntStream.range(0, CONTENDERS)
                .<Runnable>mapToObj(number -> {
                    var one = new RaceWorkload(clients, newId, name, keys, random.split());
                    return () -> errand.accept(one, number);
                })
                .toList();
        Parallel.forEach(contenders, Runnable::run);
    }

    private void dawdle(int mostMillis) {
        Duration time = Duration.ofMillis(random.nextInt(mostMillis));
        Deadline.after(time).pause(time);
    }

    private byte[] value(int number) {
        return Value.of(name, number, Scripts.drawSize(random)).bytes();
    }

    private S3Calls s3() {
        return new S3Calls(clients);
    }

    private Target any() {
        return clients.any(random);
    }
}
