package dev.driftwood.replication.state;

import static dev.driftwood.replication.state.ParityFile.PAGE_BYTES;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.wire.Parity;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Computes what a {@link ParityFile} holds, as the bytes come. One thread owns it. */
public final class RunningParity {
    private static final int PAGES_PER_STRIPE = 64;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final byte[][] stripes;
    private final Parity.Builder fullPages = Parity.newBuilder();
    private final CRC32C lastPage = new CRC32C();
    private long length;

    public RunningParity(long expectedLength) {
        this(expectedLength, PAGES_PER_STRIPE);
    }

    /** Each page has a stripe to itself, so this restores any damage. */
    static RunningParity wholeCopyOf(long length) {
        return new RunningParity(length + PAGE_BYTES, 1);
    }

    private RunningParity(long expectedLength, int pagesPerStripe) {
        int count = Math.toIntExact(expectedLength / PAGE_BYTES / pagesPerStripe);
        stripes = new byte[Math.max(ParityFile.LEAST_STRIPES, count)][PAGE_BYTES];
    }

    public long length() {
        return length;
    }

    public void add(byte[] bytes, int from, int to) {
        for (int at = from; at < to; ) {
            int inPage = (int) (length % PAGE_BYTES);
            int count = Math.min(to - at, PAGE_BYTES - inPage);
            xor(bytes, at, stripes[fullPages.getSumsCount() % stripes.length], inPage, count);
            lastPage.update(bytes, at, count);
            at += count;
            length += count;
            if (length % PAGE_BYTES == 0) {
                fullPages.addSums((int) lastPage.getValue());
                lastPage.reset();
            }
        }
    }

    Parity soFar() {
        Parity.Builder parity = fullPages.clone().setLength(length);
        if (length % PAGE_BYTES != 0) {
            parity.addSums((int) lastPage.getValue());
        }
        for (int stripe = 0; stripe < Math.min(stripes.length, parity.getSumsCount()); stripe++) {
            parity.addStripes(ByteString.copyFrom(stripes[stripe], 0, (int) Math.min(length, PAGE_BYTES)));
        }
        return parity.build();
    }

    static void xor(byte[] source, int from, byte[] target, int to, int count) {
        int i = 0;
        // The JIT does not vectorise a loop over two arrays that may overlap.
        for (; i + Long.BYTES <= count; i += Long.BYTES) {
            WORDS.set(target, to + i, (long) WORDS.get(target, to + i) ^ (long) WORDS.get(source, from + i));
        }
        for (; i < count; i++) {
            target[to + i] ^= source[from + i];
        }
    }
}
