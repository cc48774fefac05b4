package dev.driftwood.continuation.host;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.HeaderPart;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.host.GuestMemory.Struct;
import dev.driftwood.continuation.host.HostCallInterruption.Failure;
import dev.driftwood.continuation.host.HostFunction.Arguments;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/**
 * The imports {@code driftwood.fetch} and {@code driftwood.setting}. A head is a list of fields, each ending with a NUL.
 *
 * <pre>
 * a request's head:   method, URL, and for each part of a header its name, its text and its secret
 * a reply's head:     each header's name and value
 * without a reply:    the error's code, and its message in place of the body
 * </pre>
 */
final class FetchHostCalls {
    private static final int MAX_HEAD_BYTES = 16 << 10;
    private static final int MAX_BODY_BYTES = 1 << 20;
    private static final int MAX_OBJECT_BYTES = 256 << 20;

    private static final int NO_OBJECT = -1;
    private static final int NO_REPLY = 0;

    private FetchHostCalls() {}

    /** Returns the status, and stores the lengths of the head and the body. Both are then taken as a fork's results are. */
    static long fetch(HostState environment, Arguments call) {
        if (environment.effects.isTask()) {
            throw new Failure(Failed.REJECTED, "a task cannot fetch");
        }
        requireAtMost(MAX_HEAD_BYTES, call.u32(1), "a request's URL and headers");
        List<String> head = environment.memory.fields(call.u32(0), call.u32(1), MAX_HEAD_BYTES);
        if (head.size() % 3 != 2) {
            throw GuestMemory.misuse("a request without a method, a URL or a whole header");
        }
        MemorySegment body = environment.memory.bytes(call.u32(2), call.u32(3));
        requireAtMost(MAX_BODY_BYTES, body.byteSize(), "a body of bytes");
        Struct lengths = environment.memory.struct(call.u32(6), 2 * Integer.BYTES);
        environment.writeBehind.beforeSdkCall(_ -> true);
        Optional<PinnedVersion> sent = objectOf(environment, call.i32(4));
        Optional<Effect.Read> object = sent.filter(PinnedVersion::needsStore).map(pin -> pin.read(0, pin.size()));
        List<HeaderPart> headers = head.stream()
                .skip(2)
                .gather(Gatherers.windowFixed(3))
                .map(part -> new HeaderPart(part.get(0), part.get(1), part.get(2)))
                .toList();
        environment.joined.free();
        EffectAnswer answer = environment.effects.carry(
                body.byteSize(),
                () -> new Effect.Fetch(
                        head.get(0),
                        head.get(1),
                        headers,
                        sent.filter(pin -> !pin.needsStore())
                                .map(PinnedVersion::saved)
                                .orElseGet(() -> ByteString.copyFrom(body.asByteBuffer())),
                        object,
                        call.i32(5) != 0));
        EffectAnswer.Reply reply = answer instanceof EffectAnswer.Declined(var code, var message)
                ? new EffectAnswer.Reply(NO_REPLY, List.of(code), ByteString.copyFromUtf8(message))
                : (EffectAnswer.Reply) answer;
        reply.headers()
                .forEach(field ->
                        environment.joined.write(environment.joined.size(), ByteString.copyFromUtf8(field + "\0")));
        lengths.put32(0, environment.joined.size());
        lengths.put32(Integer.BYTES, reply.body().size());
        environment.joined.write(environment.joined.size(), reply.body());
        return reply.status();
    }

    private static Optional<PinnedVersion> objectOf(HostState environment, int descriptor) {
        if (descriptor == NO_OBJECT) {
            return Optional.empty();
        }
        PinnedVersion pin = environment
                .descriptors
                .objectAt(descriptor)
                .orElseThrow(() -> GuestMemory.misuse("an object that is not open"))
                .pin();
        requireAtMost(MAX_OBJECT_BYTES, pin.size(), "an object that is sent");
        return Optional.of(pin).filter(_ -> pin.size() > 0);
    }

    private static void requireAtMost(int limit, long bytes, String what) {
        if (bytes > limit) {
            throw new Failure(Failed.REJECTED, what + " may have " + limit + " bytes, and this has " + bytes);
        }
    }

    static long setting(HostState environment, Arguments call) {
        String name = SdkCalls.key(environment, call, 0);
        MemorySegment buffer = environment.memory.bytes(call.u32(2), call.u32(3));
        return environment.effects.perform(new Effect.Setting(name)) instanceof EffectAnswer.Text(var value)
                ? SdkCalls.copyWhatFits(ByteString.copyFromUtf8(value), buffer)
                : SdkCalls.MISSING;
    }
}
