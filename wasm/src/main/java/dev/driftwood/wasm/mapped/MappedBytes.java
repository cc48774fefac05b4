package dev.driftwood.wasm.mapped;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Immutable bytes that are on the heap if they are few, and are otherwise a view of a file. The kernel takes the pages of
 * such a file back when it needs them. A deleted file's space is freed once its views have been garbage collected.
 */
public final class MappedBytes {
    private static final int MAX_HEAP_BYTES = 64 << 10;

    /** A smaller view counts for this much, since a process may have only so many mappings. */
    private static final long LEAST_COUNTED_BYTES = 1 << 20;

    /** Views take almost no heap, so the collector is asked to look for unused ones each time that this much is mapped. */
    private static final long BYTES_BETWEEN_COLLECTIONS = 4L << 30;

    private static final Cleaner CLEANER = Cleaner.create();
    private static final AtomicLong MAPPED_BYTES = new AtomicLong();

    public interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    private final MemorySegment bytes;

    private MappedBytes(MemorySegment bytes) {
        this.bytes = bytes;
    }

    /** The array is kept, and must not change. */
    public static MappedBytes of(byte[] array) {
        return new MappedBytes(MemorySegment.ofArray(array));
    }

    /** The memory is kept, and must not change. */
    public static MappedBytes of(MemorySegment memory) {
        return new MappedBytes(memory);
    }

    /** The file may be deleted afterwards, but must never change. */
    public static MappedBytes of(Path file) throws IOException {
        try (var channel = FileChannel.open(file)) {
            return of(channel);
        }
    }

    public static MappedBytes writtenBy(Content content) throws IOException {
        try (var spool = new Spool()) {
            content.writeTo(spool);
            return spool.finish();
        }
    }

    public int size() {
        return (int) bytes.byteSize();
    }

    public boolean isMapped() {
        return bytes.isMapped();
    }

    public MappedBytes slice(int from, int length) {
        return new MappedBytes(bytes.asSlice(from, length));
    }

    public byte[] toByteArray() {
        return bytes.toArray(JAVA_BYTE);
    }

    /** To its beginning. */
    public void copyTo(MemorySegment target) {
        target.copyFrom(bytes);
    }

    /** A copy on the heap. */
    public ByteString toByteString() {
        return UnsafeByteOperations.unsafeWrap(toByteArray());
    }

    public void writeTo(OutputStream out) throws IOException {
        if (size() <= MAX_HEAP_BYTES) {
            out.write(toByteArray());
        } else {
            newInput().transferTo(out);
        }
    }

    public InputStream newInput() {
        return new InputStream() {
            private long position;

            @Override
            public int read() {
                return position < size() ? bytes.get(JAVA_BYTE, position++) & 0xFF : -1;
            }

            @Override
            public int read(byte[] into, int offset, int most) {
                int count = (int) skip(most);
                MemorySegment.copy(bytes, JAVA_BYTE, position - count, into, offset, count);
                return count == 0 && most > 0 ? -1 : count;
            }

            @Override
            public long skip(long most) {
                long count = Math.clamp(most, 0, size() - position);
                position += count;
                return count;
            }
        };
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof MappedBytes those && bytes.mismatch(those.bytes) < 0;
    }

    /** It does not read them. */
    @Override
    public int hashCode() {
        return size();
    }

    private static MappedBytes of(FileChannel channel) throws IOException {
        long size = channel.size();
        if (size <= MAX_HEAP_BYTES) {
            return of(Channels.newInputStream(channel).readAllBytes());
        }
        long counted = Math.max(size, LEAST_COUNTED_BYTES);
        long before = MAPPED_BYTES.getAndAdd(counted);
        if (before / BYTES_BETWEEN_COLLECTIONS < (before + counted) / BYTES_BETWEEN_COLLECTIONS) {
            System.gc();
        }
        MemorySegment view = channel.map(FileChannel.MapMode.READ_ONLY, 0, size, Arena.ofAuto());
        CLEANER.register(view.scope(), () -> MAPPED_BYTES.addAndGet(-counted));
        return new MappedBytes(view);
    }

    /** Collects bytes on the heap, and moves to a file once they are many. */
    private static final class Spool extends OutputStream {
        private final ByteString.Output start = ByteString.newOutput();
        private OutputStream out = start;
        private @Nullable FileChannel file;

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] from, int offset, int length) throws IOException {
            if (file == null && start.size() + length > MAX_HEAP_BYTES) {
                // On Linux that option removes the name at once, so not even a killed process leaves the file behind.
                file = FileChannel.open(
                        Files.createTempFile("driftwood-module", ""),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
                out = new BufferedOutputStream(Channels.newOutputStream(file), MAX_HEAP_BYTES);
                start.writeTo(out);
            }
            out.write(from, offset, length);
        }

        MappedBytes finish() throws IOException {
            out.flush();
            return file == null ? of(start.toByteString().toByteArray()) : of(file);
        }

        @Override
        public void close() throws IOException {
            if (file != null) {
                file.close();
            }
        }
    }
}
