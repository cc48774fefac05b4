package dev.driftwood.continuation.run;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.continuation.ContinuationBytes;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.wire.ChangedRange;
import dev.driftwood.continuation.wire.PausedRun;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;

/**
 * The frame around a continuation, version 2. Numbers are little-endian.
 *
 * <pre>
 * 0       4         8         12             44              48          48 + n
 * | DWCN  | version | CRC-32C | module's hash | n            | PausedRun | the changed pages, in order |
 *                              \_______________________ covered by the CRC ______________________________/
 * </pre>
 *
 * The pages stay outside the message so that they are copied once each way, straight from and to the guest's memory.
 */
record EncodedContinuation(PausedRun run, ContinuationBytes frame, long pagesAt) {
    private static final int MAGIC = 0x4E43_5744;
    private static final int VERSION = 2;
    private static final int VERSION_AT = 4;
    private static final int CRC_AT = 8;
    private static final int HASH_AT = 12;
    private static final int LENGTH_AT = 44;
    private static final int RUN_AT = 48;

    /** Unsaved files, scratch files, both outputs, the call stack, and room for the arguments and the bookkeeping. */
    private static final int MAX_RUN_BYTES = Limits.MAX_WRITTEN_BYTES
            + Limits.MAX_SCRATCH_BYTES
            + 2 * Limits.MAX_OUTPUT_BYTES
            + Sandbox.MAX_STACK_BYTES
            + (24 << 20);

    private static final long MAX_BYTES = RUN_AT + MAX_RUN_BYTES + Limits.MAX_MEMORY_BYTES;
    private static final ValueLayout.OfInt WORD = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    static int sizeOf(PausedRun run) {
        long pages = run.getPages().getChangedList().stream()
                .mapToLong(ChangedRange::getLength)
                .sum();
        return Math.toIntExact(pages + RUN_AT + run.getSerializedSize());
    }

    static void encode(PausedRun run, ByteString moduleHash, MemorySegment memory, MemorySegment target) {
        MemorySegment frame = target.asSlice(0, sizeOf(run));
        byte[] message = run.toByteArray();
        frame.set(WORD, 0, MAGIC);
        frame.set(WORD, VERSION_AT, VERSION);
        MemorySegment.copy(moduleHash.toByteArray(), 0, frame, JAVA_BYTE, HASH_AT, LENGTH_AT - HASH_AT);
        frame.set(WORD, LENGTH_AT, message.length);
        MemorySegment.copy(message, 0, frame, JAVA_BYTE, RUN_AT, message.length);
        long at = (long) RUN_AT + message.length;
        for (ChangedRange range : run.getPages().getChangedList()) {
            MemorySegment.copy(memory, range.getAddress(), frame, at, range.getLength());
            at += range.getLength();
        }
        frame.set(WORD, CRC_AT, checksum(ContinuationBytes.of(frame)));
    }

    /**
     * Checks the frame. Whether the contents make sense is for {@link CapturedRun#restore} to say.
     *
     * @param payForHeap is told how much of a sound frame is about to be copied to the heap
     */
    static EncodedContinuation decode(ContinuationBytes frame, ByteString moduleHash, LongConsumer payForHeap)
            throws InvalidContinuationException {
        require(frame.size() >= RUN_AT, "it is not a continuation");
        MemorySegment header = MemorySegment.ofArray(new byte[RUN_AT]);
        frame.copy(0, header);
        require(header.get(WORD, 0) == MAGIC, "it is not a continuation");
        require(frame.size() <= MAX_BYTES, "it is larger than any continuation can be");
        int version = header.get(WORD, VERSION_AT);
        require(version == VERSION, "it has version " + version + ", and this release reads " + VERSION);
        require(header.get(WORD, CRC_AT) == checksum(frame), "it is corrupt or cut short: its checksum is wrong");
        var hash =
                ByteString.copyFrom(header.asSlice(HASH_AT, LENGTH_AT - HASH_AT).toArray(JAVA_BYTE));
        require(hash.equals(moduleHash), "it belongs to another module");
        int length = header.get(WORD, LENGTH_AT);
        require(length >= 0 && length <= Math.min(MAX_RUN_BYTES, frame.size() - RUN_AT), "its length is wrong");
        payForHeap.accept(length);
        byte[] message = new byte[length];
        frame.copy(RUN_AT, MemorySegment.ofArray(message));
        try {
            return new EncodedContinuation(PausedRun.parseFrom(message), frame, (long) RUN_AT + length);
        } catch (InvalidProtocolBufferException e) {
            throw new InvalidContinuationException("its state does not parse", e);
        }
    }

    private static int checksum(ContinuationBytes frame) {
        var crc = new CRC32C();
        for (long at = HASH_AT; at < frame.size(); ) {
            MemorySegment piece = frame.pieceAt(at);
            crc.update(piece.asByteBuffer());
            at += piece.byteSize();
        }
        return (int) crc.getValue();
    }

    private static void require(boolean condition, String otherwise) throws InvalidContinuationException {
        if (!condition) {
            throw new InvalidContinuationException(otherwise);
        }
    }
}
