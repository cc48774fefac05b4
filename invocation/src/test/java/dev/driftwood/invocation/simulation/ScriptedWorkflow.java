package dev.driftwood.invocation.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.ContinuationBytes;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A member of a simulated workflow. Each step appends a line that names it to a log, and chance decides what follows, so no two runs of a
 * step are alike. The line says what that run chose, which lets a check rebuild the whole tree from the logs.
 *
 * @param name its path from the root, such as {@code w3/1.0} for the first child of its second step
 */
record ScriptedWorkflow(String name, int step, Effect effect, long seed) implements Continuation {
    static final List<String> LOGS = List.of("sim/log-a", "sim/log-b");

    private static final int MOST_STEPS = 4;
    private static final int MOST_DEPTH = 2;
    private static final ResourceUsage USAGE = new ResourceUsage(Duration.ofMillis(10), 0, 0, List.of());

    /** A line of a log. The step was told these results, and then ended, or else called so many children. */
    record Line(String name, int step, boolean isCancelled, boolean ends, int children, String results) {
        static Line parse(String text) {
            String[] words = text.split(" ", -1);
            return new Line(
                    words[0],
                    Integer.parseInt(words[1]),
                    Boolean.parseBoolean(words[2]),
                    Boolean.parseBoolean(words[3]),
                    Integer.parseInt(words[4]),
                    words[5]);
        }

        String text() {
            return "%s %d %b %b %d %s".formatted(name, step, isCancelled, ends, children, results);
        }

        String child(int index) {
            return name + "/" + step + "." + index;
        }
    }

    record Program(Random random) implements LoadedFunction {
        @Override
        public Step start(RunInputs inputs, Limits limits, RunSupervisor supervisor) {
            return begin(inputs.arguments(), 0, false, "", random.nextLong());
        }

        @Override
        public Step restore(ContinuationBytes encoded, RunSupervisor supervisor) {
            var bytes = new byte[(int) encoded.size()];
            encoded.copy(0, MemorySegment.ofArray(bytes));
            String[] words = new String(bytes, UTF_8).split(" ", -1);
            var pending = new Effect.Checkpoint(Duration.ZERO, "", List.of());
            return new Step.Yielded(
                    pending, new ScriptedWorkflow(words[0], Integer.parseInt(words[1]), pending, random.nextLong()));
        }

        @Override
        public Step restoreForAnother(MemorySegment encoded, RunInputs inputs, RunSupervisor supervisor) {
            throw new AssertionError("no step shares its work");
        }
    }

    private static Step begin(String name, int step, boolean isCancelled, String results, long seed) {
        var random = new SplittableRandom(seed);
        boolean ends = step == MOST_STEPS - 1 || random.nextInt(name.contains("/") ? 2 : 5) == 0;
        boolean calls = !ends && name.chars().filter(each -> each == '/').count() < MOST_DEPTH && random.nextBoolean();
        var line = new Line(name, step, isCancelled, ends, calls ? 1 + random.nextInt(3) : 0, results);
        var append = new Effect.Append(
                LOGS.get(random.nextInt(LOGS.size())),
                ByteString.copyFromUtf8(line.text() + "\n"),
                random.nextInt(4) > 0);
        return new Step.Yielded(append, new ScriptedWorkflow(name, step, append, random.nextLong()));
    }

    @Override
    public Step resume(EffectAnswer answer) {
        var random = new SplittableRandom(seed);
        if (answer instanceof EffectAnswer.Saved) {
            return new Step.Finished(new Outcome.Succeeded("", ""), USAGE);
        } else if (answer instanceof EffectAnswer.Resumed resumed) {
            String results = resumed.results().stream()
                    .map(result -> result.code().isEmpty() ? result.text() : "failed")
                    .collect(Collectors.joining(","));
            return begin(name, step + 1, resumed.isCancelled(), results, seed);
        }
        Line line = Line.parse(((Effect.Append) effect).bytes().toStringUtf8().replace("\n", ""));
        if (random.nextInt(25) == 0) {
            return new Step.Finished(new Outcome.Failed(Outcome.Failed.TRAP, "", ""), USAGE);
        } else if (line.ends()) {
            return new Step.Finished(new Outcome.Succeeded(name, ""), USAGE);
        }
        var checkpoint = new Effect.Checkpoint(
                Duration.ofMillis(line.children() > 0 ? 0 : random.nextInt(2000)),
                "",
                IntStream.range(0, line.children()).mapToObj(line::child).toList());
        return new Step.Yielded(checkpoint, new ScriptedWorkflow(name, step, checkpoint, seed));
    }

    @Override
    public long estimatedBytes() {
        return encodedBytes();
    }

    @Override
    public int encodedBytes() {
        return (name + " " + step).length();
    }

    @Override
    public void encodeTo(MemorySegment target) {
        target.copyFrom(MemorySegment.ofArray((name + " " + step).getBytes(UTF_8)));
    }

    @Override
    public long residentBytes() {
        return 0;
    }

    @Override
    public ResourceUsage usage() {
        return USAGE;
    }

    @Override
    public void close() {}
}
