package dev.driftwood.invocation.simulation;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.simulation.Diary.Kind;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * The worst kind of function for exactly-once: its seed and every answer decide what it does next, which key included, so no two
 * runs are alike. It is immutable, so the same value can stand for a continuation and for its shipped copy.
 *
 * @param keys those that it may open or write. If it is routed, it also writes the first of them blindly, and mostly last
 */
record ScriptedFunction(String id, List<String> keys, long state, int effectsLeft, Effect effect, Diary diary)
        implements Continuation {
    /** A function whose id has this word does all its work under one of the locks. */
    static final String LOCKS = "-locks";

    static final List<String> LOCK_NAMES = List.of("sim/lock-1", "sim/lock-2");
    static final String FORKS = "-forks";

    /** Such a function opens and then puts each of its keys, in their order, and does nothing else. */
    static final String UPDATES = "-updates";

    /** Such a function appends blindly to its first key, and does nothing else. */
    static final String LOGS = "-logs";

    /** Such a function writes each of its keys once, in their order. Each one's {@link WriteKind} follows this word. */
    static final String WRITES = "-writes-";

    enum WriteKind {
        UPDATE,
        PUT,
        BLIND_PUT,
        APPEND,
        BLIND_APPEND
    }

    /** What it says that it has computed for each line of its diary. Admission believes this, so it is about one turn. */
    private static final Duration CPU_FOR_EACH_LINE = Duration.ofMillis(100);

    /** In place of the number of effects left. A task opens one key, and returns what it saw. */
    private static final int IN_A_TASK = -100;

    private static final int MAX_EFFECTS = 9;

    static Step start(String id, List<String> keys, long seed) {
        var random = new SplittableRandom(seed);
        int effects = random.nextInt(id.contains("@") ? MAX_EFFECTS / 2 : MAX_EFFECTS);
        var start = new ScriptedFunction(id, keys, seed, effects, new Effect.Fork(0), Diary.EMPTY);
        if (!id.contains(LOCKS)) {
            return start.next(random, Diary.EMPTY);
        }
        String lock = LOCK_NAMES.get(random.nextInt(LOCK_NAMES.size()));
        return start.perform(put(lock, new Condition.IfAbsent(), random.nextBoolean(), random), random, Diary.EMPTY);
    }

    @Override
    public Step resume(EffectAnswer answer) {
        long learnt = answer instanceof EffectAnswer.Found found ? found.version() : 0;
        var random = new SplittableRandom(state * 31 + learnt);
        return switch (answer) {
            case EffectAnswer.Task task -> {
                var open = new Effect.Open(keys.get(Math.floorMod(state + task.index(), keys.size())));
                yield new Step.Yielded(open, new ScriptedFunction(id, keys, state, IN_A_TASK, open, Diary.EMPTY));
            }
            case EffectAnswer.Joined(var tasks) -> {
                String lines = tasks.stream()
                        .map(task ->
                                ((Outcome.Returned) task.outcome()).result().toStringUtf8())
                        .collect(Collectors.joining());
                yield next(random, new Diary(diary.text() + lines));
            }
            case EffectAnswer.Found found -> afterOpening(found, random);
            case EffectAnswer.Bytes bytes -> {
                var content = new byte[(int) bytes.length()];
                bytes.copyTo(MemorySegment.ofArray(content));
                long version = ((Effect.Read) effect).version();
                String text = new String(content, StandardCharsets.UTF_8);
                yield next(random, diary.with(Kind.READ, effect.key(), version, content.length, text));
            }
            case EffectAnswer.Written written -> afterWriting(written, random);
            default -> throw new AssertionError(effect + " was answered " + answer);
        };
    }

    private Step afterOpening(EffectAnswer.Found found, SplittableRandom random) {
        Diary noted = diary.with(Kind.OPENED, effect.key(), found.version(), found.size(), "");
        if (effectsLeft == IN_A_TASK) {
            var result = new Outcome.Returned(ByteString.copyFromUtf8(noted.text()), ByteString.EMPTY, "");
            return new Step.Finished(result, usageAfter(noted));
        }
        Effect use = !id.contains(UPDATES) && !id.contains(WRITES) && random.nextBoolean()
                ? new Effect.Read(effect.key(), found.version(), 0, (int) found.size(), found.size())
                : put(effect.key(), new Condition.IfVersion(found.version()), random.nextBoolean(), random);
        return perform(use, random, noted);
    }

    private Step afterWriting(EffectAnswer.Written written, SplittableRandom random) {
        var write = (Effect.Mutation) effect;
        if (write instanceof Effect.Delete) {
            return finish(random, diary);
        }
        Kind kind = LOCK_NAMES.contains(write.key())
                ? Kind.LOCKED
                : write instanceof Effect.Append ? Kind.APPENDED : Kind.PUT;
        EffectAnswer.Written told = write.isBlind() ? new EffectAnswer.Written(0, 0) : written;
        return next(
                random,
                diary.with(
                        kind,
                        write.key(),
                        told.version(),
                        told.size(),
                        write.bytes().toStringUtf8()));
    }

    private Step next(SplittableRandom random, Diary noted) {
        if (id.contains(LOGS)) {
            return noted.lines().isEmpty()
                    ? perform(new Effect.Append(keys.getFirst(), newContent(random), true), random, noted)
                    : finish(random, noted);
        } else if (id.contains(UPDATES) || id.contains(WRITES)) {
            int written =
                    (int) noted.lines().stream().filter(Diary.Line::isWrite).count();
            return written < keys.size() ? perform(writeOf(written, random), random, noted) : finish(random, noted);
        } else if (effectsLeft <= 0 && id.contains(LOCKS)) {
            String lock = noted.lines().getFirst().key();
            return perform(new Effect.Delete(lock, new Condition.Always(), false), random, noted);
        } else if (effectsLeft <= 0) {
            return finish(random, noted);
        } else if (id.contains("@") && random.nextInt(effectsLeft == 1 ? 1 : 6) == 0) {
            return perform(put(keys.getFirst(), new Condition.Always(), true, random), random, noted);
        } else if (id.contains(FORKS) && random.nextInt(3) == 0) {
            return perform(new Effect.Fork(1 + random.nextInt(4)), random, noted);
        }
        String key = keys.get(random.nextInt(keys.size()));
        Effect chosen = switch (random.nextInt(8)) {
            case 0 -> put(key, new Condition.Always(), true, random);
            case 1 -> new Effect.Append(key, newContent(random), false);
            case 2, 3 -> new Effect.Append(key, newContent(random), true);
            default -> new Effect.Open(key);
        };
        return perform(chosen, random, noted);
    }

    private Effect writeOf(int index, SplittableRandom random) {
        String key = keys.get(index);
        WriteKind kind = id.contains(WRITES)
                ? WriteKind.valueOf(id.split(WRITES, -1)[1].split("-", -1)[index])
                : WriteKind.UPDATE;
        return switch (kind) {
            case UPDATE -> new Effect.Open(key);
            case PUT, BLIND_PUT -> put(key, new Condition.Always(), kind == WriteKind.BLIND_PUT, random);
            case APPEND, BLIND_APPEND -> new Effect.Append(key, newContent(random), kind == WriteKind.BLIND_APPEND);
        };
    }

    private Step perform(Effect next, SplittableRandom random, Diary noted) {
        return new Step.Yielded(next, new ScriptedFunction(id, keys, random.nextLong(), effectsLeft - 1, next, noted));
    }

    private static Step finish(SplittableRandom random, Diary diary) {
        boolean traps = random.nextInt(10) == 0;
        return new Step.Finished(
                traps ? new Outcome.Failed(Outcome.Failed.TRAP, "", "") : new Outcome.Succeeded(diary.text(), ""),
                usageAfter(diary));
    }

    private static Effect put(String key, Condition condition, boolean isBlind, SplittableRandom random) {
        return new Effect.Write(key, newContent(random), condition, Optional.of(""), isBlind, false);
    }

    /** No other write has it. */
    private static ByteString newContent(SplittableRandom random) {
        return ByteString.copyFromUtf8(Long.toUnsignedString(random.nextLong(), Character.MAX_RADIX) + ";");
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
        return usageAfter(diary);
    }

    private static ResourceUsage usageAfter(Diary diary) {
        return new ResourceUsage(
                CPU_FOR_EACH_LINE.multipliedBy(diary.text().lines().count()), 0, 0, List.of(OwnInputQuery.ENTROPY));
    }

    @Override
    public void close() {}
}
