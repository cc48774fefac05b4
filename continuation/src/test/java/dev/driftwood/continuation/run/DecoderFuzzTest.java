package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.ContinuationBytes;
import dev.driftwood.continuation.CountingSupervisor;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.wire.PausedRun;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Real continuations, damaged by accident and forged on purpose. A failure prints the seed that repeats it. */
class DecoderFuzzTest {
    private static final Limits LIMITS = new Limits(64 << 20, Duration.ofMillis(500), 1 << 20, 4 << 20, 100);
    private static final long[] AWKWARD = {
        0,
        1,
        -1,
        2,
        4,
        255,
        4096,
        65_536,
        1 << 20,
        1 << 29,
        Integer.MAX_VALUE,
        Integer.MIN_VALUE,
        Long.MAX_VALUE,
        Long.MIN_VALUE
    };
    private static final int HEADER_BYTES = 48;

    @SuppressWarnings("ArrayRecordComponent")
    private record Sample(LoadedProgram program, byte[] encoded) {}

    private static final List<Sample> SAMPLES = new ArrayList<>();

    static {
        collect(Guests.c("sdk"), Runs.sdk("views"));
        collect(Guests.c("sdk"), Runs.sdk("changes"));
        collect(Guests.c("plain"), Runs.plain("files"));
        collect(Guests.c("plain"), Runs.plain("folders"));
        for (String name :
                List.of("rename_temporary", "fail_after_closing", "scratch", "prefixes", "unlink_while_open")) {
            collect(Guests.c("files"), Runs.inputs("{\"argv\": [\"files\", \"" + name + "\"]}"));
        }
    }

    @Property(tries = 3_000)
    void damageIsRejectedBeforeAnythingIsReserved(@ForAll Random random) {
        Sample sample = SAMPLES.get(random.nextInt(SAMPLES.size()));
        byte[] damaged = sample.encoded.clone();
        int at = random.nextInt(random.nextBoolean() ? HEADER_BYTES + 200 : damaged.length) % damaged.length;
        switch (random.nextInt(3)) {
            case 0 -> damaged[at] ^= (byte) (1 + random.nextInt(255));
            case 1 -> damaged = Arrays.copyOf(damaged, at);
            default -> damaged = Arrays.copyOf(damaged, damaged.length + at + 1);
        }
        var bytes = MemorySegment.ofArray(damaged);

        assertThatExceptionOfType(InvalidContinuationException.class)
                .isThrownBy(() -> sample.program.restore(bytes, new CountingSupervisor(0)));
    }

    @Property(tries = 4_000, shrinking = ShrinkingMode.OFF)
    void aForgeryWithARightChecksumIsRejectedOrEndsLikeAnyFunction(@ForAll Random random)
            throws InvalidContinuationException {
        Sample sample = SAMPLES.get(random.nextInt(SAMPLES.size()));
        MemorySegment frame = MemorySegment.ofArray(sample.encoded);
        var genuine = EncodedContinuation.decode(ContinuationBytes.of(frame), sample.program.hash, _ -> {});
        Message forged = genuine.run();
        for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
            forged = mutate(forged, random);
        }
        // Whatever else is forged, a run that loops must end soon.
        var run = ((PausedRun) forged).toBuilder();
        run.getLimitsBuilder()
                .setCpuNanos(
                        Math.min(run.getLimits().getCpuNanos(), LIMITS.cpu().toNanos()));
        var budget = new CountingSupervisor(128 << 20);

        try {
            Step restored = sample.program.restore(
                    reframe(sample.encoded, run.build(), frame.asSlice(genuine.pagesAt())), budget);
            LocalRunner.onGuestThread(() -> answerWithZeros(restored));
        } catch (InvalidContinuationException rejected) {
            assertThat(rejected).hasMessageStartingWith("its checksum is right, but ");
        }

        assertThat(budget.held()).isZero();
    }

    @Example
    void aFolderOutsideTheScratchFolderIsRejected() throws InvalidContinuationException {
        Sample sample = SAMPLES.getFirst();
        MemorySegment frame = MemorySegment.ofArray(sample.encoded);
        var genuine = EncodedContinuation.decode(ContinuationBytes.of(frame), sample.program.hash, _ -> {});
        PausedRun.Builder run = genuine.run().toBuilder();
        run.getOwnedBuilder().addInodesBuilder().setName("box/key").setFolder(true);
        MemorySegment forged = reframe(sample.encoded, run.build(), frame.asSlice(genuine.pagesAt()));

        assertThatExceptionOfType(InvalidContinuationException.class)
                .isThrownBy(() -> sample.program.restore(forged, RunSupervisor.UNBOUNDED))
                .withMessageContaining("a file is impossible");
    }

    @Example
    void aContinuationOfAnotherModuleIsRejected() {
        var bytes = MemorySegment.ofArray(SAMPLES.getFirst().encoded);

        assertThatExceptionOfType(InvalidContinuationException.class)
                .isThrownBy(() -> Guests.c("plain").restore(bytes, RunSupervisor.UNBOUNDED))
                .withMessageContaining("another module");
    }

    @Example
    void anOversizedContinuationIsRejectedUnread() {
        Sample sample = SAMPLES.getFirst();
        // Only its beginning exists, so reading on would crash.
        MemorySegment beginning =
                Arena.global().allocate(sample.encoded.length).copyFrom(MemorySegment.ofArray(sample.encoded));

        assertThatExceptionOfType(InvalidContinuationException.class)
                .isThrownBy(() -> sample.program.restore(beginning.reinterpret(1L << 30), RunSupervisor.UNBOUNDED))
                .withMessageContaining("larger than");
    }

    private static void collect(BothEngines function, RunInputs inputs) {
        for (byte[] encoded : Runs.encodedAtEachEffect(function, inputs, LIMITS)) {
            function.each().forEach(engine -> SAMPLES.add(new Sample((LoadedProgram) engine, encoded)));
        }
    }

    private static Step answerWithZeros(Step first) {
        Step step = first;
        while (step instanceof Step.Yielded(var effect, var rest)) {
            assertThat(rest.encodedBytes()).isPositive();
            step = rest.resume(
                    switch (effect instanceof Effect.Refetch(var read) ? read : effect) {
                        case Effect.Read read -> new EffectAnswer.Bytes(MemorySegment.ofArray(new byte[read.length()]));
                        case Effect.List _ -> new EffectAnswer.Listing(List.of());
                        case Effect.Mutation _ -> new EffectAnswer.Written(9, 10);
                        default -> new EffectAnswer.Found(9, 10);
                    });
        }
        return step;
    }

    /** Changes, drops or repeats one value anywhere in the message. */
    private static Message mutate(Message message, Random random) {
        List<FieldDescriptor> fields = message.getDescriptorForType().getFields();
        FieldDescriptor field = fields.get(random.nextInt(fields.size()));
        Message.Builder changed = message.toBuilder();
        if (random.nextInt(20) == 0 || (field.isRepeated() && message.getRepeatedFieldCount(field) == 0)) {
            return changed.clearField(field).build();
        }
        if (!field.isRepeated()) {
            return changed.setField(field, mutateValue(message.getField(field), random))
                    .build();
        }
        int index = random.nextInt(message.getRepeatedFieldCount(field));
        Object value = mutateValue(message.getRepeatedField(field, index), random);
        return (random.nextInt(5) == 0
                        ? changed.addRepeatedField(field, value)
                        : changed.setRepeatedField(field, index, value))
                .build();
    }

    private static Object mutateValue(Object value, Random random) {
        long awkward = AWKWARD[random.nextInt(AWKWARD.length)];
        return switch (value) {
            case Message inner -> mutate(inner, random);
            case Long number -> random.nextBoolean() ? awkward : number + awkward;
            case Integer number -> (int) (random.nextBoolean() ? awkward : number + awkward);
            case Boolean flag -> !flag;
            case String text -> text.substring(random.nextInt(text.length() + 1));
            case ByteString bytes -> {
                byte[] changed =
                        Arrays.copyOf(bytes.toByteArray(), Math.max(1, bytes.size() + 4 * (random.nextInt(3) - 1)));
                changed[random.nextInt(changed.length)] = (byte) random.nextInt();
                yield ByteString.copyFrom(changed);
            }
            case EnumValueDescriptor choice ->
                choice.getType()
                        .getValues()
                        .get(random.nextInt(choice.getType().getValues().size()));
            default -> throw new AssertionError(value);
        };
    }

    private static MemorySegment reframe(byte[] genuine, PausedRun run, MemorySegment pages) {
        ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + run.getSerializedSize() + (int) pages.byteSize())
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(genuine, 0, HEADER_BYTES - Integer.BYTES)
                .putInt(run.getSerializedSize())
                .put(run.toByteArray())
                .put(pages.asByteBuffer());
        var crc = new CRC32C();
        crc.update(frame.position(12));
        return MemorySegment.ofBuffer(frame.putInt(8, (int) crc.getValue()).clear());
    }
}
