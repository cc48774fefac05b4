package dev.driftwood.continuation.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect.Checkpoint;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.host.Descriptors.OpenVersion;
import dev.driftwood.continuation.host.GuestMemory.Struct;
import dev.driftwood.continuation.host.HostCallInterruption.Failure;
import dev.driftwood.continuation.host.HostCallInterruption.Return;
import dev.driftwood.continuation.host.HostFunction.Arguments;
import dev.driftwood.continuation.wire.UncommittedVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * The import {@code driftwood.checkpoint}, which is also how a workflow calls and sleeps. Each text ends with a NUL.
 *
 * <pre>
 *   calls      nothing, or:  function | arguments | arguments | ...
 *   results    code | text | code | text | ...
 * </pre>
 */
final class CheckpointCalls {
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private static final int CANCELLED = -1;
    private static final int MAX_FUNCTION_CHARS = 128;

    /** Far beyond any workflow's age, and far from an overflow. */
    private static final long MAX_SLEEP_MILLIS = Duration.ofDays(36_500).toMillis();

    private CheckpointCalls() {}

    /** Returns the size of the results, which the function then takes. It stores the length of each text, since one may have NULs. */
    static long checkpoint(HostState environment, Arguments call) {
        if (environment.isTask()) {
            throw new Failure(Failed.REJECTED, "a task cannot checkpoint, call or sleep");
        }
        Checkpoint checkpoint = parse(environment, call);
        Struct lengths = environment.memory.struct(
                call.u32(3), (long) checkpoint.arguments().size() * Integer.BYTES);
        environment.writeBehind.beforeSdkCall(_ -> true);
        // The version that was mapped may be gone by the time it resumes, so the bytes themselves are saved.
        environment.views.refetch();
        environment.views.forgetWithin(0, environment.memory.size());
        environment.joined.free();
        if (!(perform(environment, checkpoint) instanceof EffectAnswer.Resumed resumed)) {
            throw new Return(environment.endingStep());
        }
        environment.beginStep(resumed);
        if (resumed.isCancelled()) {
            return CANCELLED;
        }
        long at = 0;
        for (EffectAnswer.Resumed.Result result : resumed.results()) {
            lengths.put32(at, result.text().getBytes(UTF_8).length);
            at += Integer.BYTES;
            String code = result.code().replace('\0', ' ');
            environment.joined.write(
                    environment.joined.size(), ByteString.copyFromUtf8(code + '\0' + result.text() + '\0'));
        }
        return environment.joined.size();
    }

    /** A saved continuation may refer only to what is committed, so it takes the bytes of every other version that it has open. */
    private static EffectAnswer perform(HostState environment, Checkpoint checkpoint) {
        while (true) {
            List<OpenVersion> open = environment.descriptors.openVersions().stream()
                    .filter(version -> version.pin().needsStore())
                    .toList();
            EffectAnswer answer = environment.effects.perform(checkpoint.withOpen(open.stream()
                    .map(version -> version.pin().read(0, Long.MAX_VALUE))
                    .toList()));
            if (!(answer instanceof EffectAnswer.Uncommitted(int index, var bytes))) {
                return answer;
            }
            UncommittedVersion.Builder saved = UncommittedVersion.newBuilder();
            bytes.map(environment::saveVersion).ifPresent(saved::setBytes);
            open.get(index).repin().accept(open.get(index).pin().with(saved.build()));
        }
    }

    private static Checkpoint parse(HostState environment, Arguments call) {
        Duration sleep = Duration.ofMillis(Math.clamp(call.i64(0), 0, MAX_SLEEP_MILLIS));
        if (call.u32(2) == 0) {
            return new Checkpoint(sleep, "", List.of());
        }
        requireWithin(call.u32(2), Checkpoint.MAX_BYTES_OF_ALL_CHILDREN, "bytes of arguments for one call");
        List<String> texts = environment
                .memory
                .exactText(call.u32(1), call.u32(2), Checkpoint.MAX_BYTES_OF_ALL_CHILDREN)
                .filter(all -> all.endsWith("\0") && all.indexOf('\0') <= MAX_FUNCTION_CHARS)
                .map(all -> List.of(all.substring(0, all.length() - 1).split("\0", -1)))
                .orElseThrow(
                        () -> GuestMemory.misuse("a call that is not UTF-8, or whose function's name is too long"));
        List<String> arguments = texts.subList(1, texts.size());
        requireWithin(arguments.size(), Checkpoint.MAX_CHILDREN, "children in one call");
        for (String each : arguments) {
            requireWithin(
                    each.getBytes(UTF_8).length, Checkpoint.MAX_BYTES_OF_A_CHILD, "bytes of arguments for a child");
            if (!isJson(each)) {
                throw new Failure(Failed.BAD_ARGUMENTS, "a child's arguments are not JSON, or have a name twice");
            }
        }
        return new Checkpoint(sleep, texts.getFirst(), arguments);
    }

    private static void requireWithin(long count, int most, String what) {
        if (count > most) {
            throw new Failure(Failed.WORKFLOW_LIMIT, "a workflow may have " + most + " " + what + ", not " + count);
        }
    }

    private static boolean isJson(String text) {
        try (JsonParser parser = JSON.createParser(text)) {
            return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
        } catch (IOException _) {
            return false;
        }
    }
}
