package dev.driftwood.invocation.simulation;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.InputQuery;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.Step;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * The worst kind of function for exactly-once: every answer decides what it does next, which key included. It is
 * immutable, so the same value can stand for a continuation and for its shipped copy.
 *
 * @param keys those that it may open or write. If it is routed, it also writes the first of them blindly, and mostly last
 * @param diary each version that it has opened or written, which it prints at its end
 */
record ScriptedFunction(String id, List<String> keys, long state, int effectsLeft, Effect effect, String diary)
        implements Continuation {
    /** What it says that it has computed for each line of its diary, which is about one and a half turns. */
    private static final Duration CPU_FOR_EACH_LINE = Duration.ofMillis(150);

    /** The same for a predictable function, whose turns are a twentieth as long. */
    private static final Duration QUICK_CPU_FOR_EACH_LINE = CPU_FOR_EACH_LINE.dividedBy(20);

    /** In place of the number of effects left. A task opens one key, and returns what it saw. */
    private static final int IN_A_TASK = -100;

    private static final int MAX_EFFECTS = 9;

    static Step start(String id, List<String> keys, long seed) {
        var random = new SplittableRandom(seed);
        return next(id, keys, random, random.nextInt(id.contains("@") ? MAX_EFFECTS / 2 : MAX_EFFECTS), "");
    }

    @Override
    public Step resume(Answer answer) {
        if (answer instanceof Answer.Task task) {
            String key = keys.get(Math.floorMod(state + task.index(), keys.size()));
            return yielded(id, keys, new SplittableRandom(state), IN_A_TASK + 1, new Effect.Open(key), "");
        }
        if (effectsLeft == IN_A_TASK) {
            String line = "opened " + effect.key() + " " + ((Answer.Found) answer).version() + "\n";
            return new Step.Finished(
                    new Outcome.Returned(ByteString.copyFromUtf8(line), ByteString.EMPTY, ByteString.EMPTY, ""),
                    usageAfter(id, line));
        }
        if (answer instanceof Answer.Joined(var tasks)) {
            String lines = tasks.stream()
                    .map(task -> ((Outcome.Returned) task.outcome()).result().toStringUtf8())
                    .collect(Collectors.joining());
            return next(id, keys, new SplittableRandom(state * 31 + lines.hashCode()), effectsLeft, diary + lines);
        }
        long seen = switch (answer) {
            case Answer.Written _ when effect instanceof Effect.Write write && write.isBlind() -> 0;
            case Answer.Found found -> found.version();
            case Answer.Written written -> written.version();
            default -> -1;
        };
        var random = new SplittableRandom(state * 31 + (id.contains("-predictable") ? 0 : seen));
        if (answer instanceof Answer.Found && effect instanceof Effect.Open(var key)) {
            Effect use = random.nextBoolean()
                    ? new Effect.Read(key, seen, 0, Long.BYTES, Long.BYTES)
                    : new Effect.Write(key, text(id, effectsLeft), new Condition.IfVersion(seen));
            return yielded(id, keys, random, effectsLeft, use, diary + "opened " + key + " " + seen + "\n");
        }
        if (answer instanceof Answer.Written && effect instanceof Effect.Mutation write) {
            boolean isBlind = write instanceof Effect.Write put && put.isBlind();
            String line = isBlind ? "put " + write.key() + " 0" : "wrote " + write.key() + " " + seen;
            return next(id, keys, random, effectsLeft, diary + line + "\n");
        }
        return next(id, keys, random, effectsLeft, diary);
    }

    private static Step next(String id, List<String> keys, SplittableRandom random, int effectsLeft, String diary) {
        if (effectsLeft <= 0) {
            boolean traps = random.nextInt(10) == 0;
            return new Step.Finished(
                    traps ? new Outcome.Failed(Outcome.Failed.TRAP, "", "") : new Outcome.Succeeded(diary, ""),
                    usageAfter(id, diary));
        }
        if (id.contains("@") && random.nextInt(effectsLeft == 1 ? 1 : 6) == 0) {
            var put = new Effect.Write(
                    keys.getFirst(), text(id, effectsLeft), new Condition.Always(), Optional.empty(), true);
            return yielded(id, keys, random, effectsLeft, put, diary);
        }
        if (id.contains("-forks") && random.nextInt(3) == 0) {
            return yielded(id, keys, random, effectsLeft, new Effect.Fork(1 + random.nextInt(4)), diary);
        }
        String key = keys.get(random.nextInt(keys.size()));
        Effect effect = random.nextBoolean() ? new Effect.Open(key) : new Effect.Append(key, text(id, effectsLeft));
        return yielded(id, keys, random, effectsLeft, effect, diary);
    }

    private static Step yielded(
            String id, List<String> keys, SplittableRandom random, int effectsLeft, Effect effect, String diary) {
        return new Step.Yielded(
                effect, new ScriptedFunction(id, keys, random.nextLong(), effectsLeft - 1, effect, diary));
    }

    private static ByteString text(String id, int effectsLeft) {
        return ByteString.copyFromUtf8(id + " " + effectsLeft);
    }

    @Override
    public long estimatedBytes() {
        return encodedBytes();
    }

    @Override
    public int encodedBytes() {
        return 1;
    }

    @Override
    public void encodeTo(MemorySegment target) {
        throw new AssertionError("the simulator ships the value itself");
    }

    @Override
    public long residentBytes() {
        return 0;
    }

    @Override
    public ResourceUsage usage() {
        return usageAfter(id, diary);
    }

    /** Admission believes this, so it must agree with what the function's turns take. */
    private static ResourceUsage usageAfter(String id, String diary) {
        Duration eachLine = id.contains("-predictable") ? QUICK_CPU_FOR_EACH_LINE : CPU_FOR_EACH_LINE;
        return new ResourceUsage(eachLine.multipliedBy(diary.lines().count()), 0, 0, List.of(InputQuery.ENTROPY));
    }

    @Override
    public void close() {}
}
