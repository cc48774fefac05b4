package dev.driftwood.store.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.FileDescriptor;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** What the kernel can give of a file without waiting for the disk. */
final class PageCache {
    private static final int RWF_NOWAIT = 8;
    private static final int POSIX_FADV_RANDOM = 1;

    @SuppressWarnings("restricted")
    private static final MethodHandle PREADV2 = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("preadv2"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));

    @SuppressWarnings("restricted")
    private static final MethodHandle FADVISE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("posix_fadvise"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private static final MethodHandle DESCRIPTOR = descriptorOfChannel();

    private PageCache() {}

    /**
     * Reads into a direct buffer as far as the cache goes. That may be nowhere, as on a file system that cannot tell, or
     * after an error, which an ordinary read will meet too.
     */
    static void read(FileChannel file, long position, ByteBuffer into) {
        if (!file.isOpen()) {
            return;
        }
        long count;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment vector =
                    arena.allocateFrom(JAVA_LONG, MemorySegment.ofBuffer(into).address(), into.remaining());
            count = (long) PREADV2.invokeExact((int) DESCRIPTOR.invokeExact(file), vector, 1, position, RWF_NOWAIT);
        } catch (Throwable e) {
            throw new AssertionError("a system call throws nothing", e);
        } finally {
            Reference.reachabilityFence(file);
        }
        into.position(into.position() + (int) Math.max(0, count));
    }

    /** From now on, a read through this channel takes from the disk only what it asks for. */
    static void stopReadingAhead(FileChannel file) {
        try {
            int _ = (int) FADVISE.invokeExact((int) DESCRIPTOR.invokeExact(file), 0L, 0L, POSIX_FADV_RANDOM);
        } catch (Throwable e) {
            throw new AssertionError("a system call throws nothing", e);
        } finally {
            Reference.reachabilityFence(file);
        }
    }

    /** Whether all of the range is there. It takes four system calls. The mapping is asked about, and never touched. */
    static boolean holds(FileChannel file, long position, int length) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            return file.map(FileChannel.MapMode.READ_ONLY, position, length, arena)
                    .isLoaded();
        }
    }

    private static MethodHandle descriptorOfChannel() {
        try {
            Class<?> channel = Class.forName("sun.nio.ch.FileChannelImpl");
            MethodHandle number = MethodHandles.filterReturnValue(
                    getter(channel, FileDescriptor.class), getter(FileDescriptor.class, int.class));
            return number.asType(number.type().changeParameterType(0, FileChannel.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("start the JVM with jvm.options", e);
        }
    }

    private static MethodHandle getter(Class<?> owner, Class<?> type) throws ReflectiveOperationException {
        return MethodHandles.privateLookupIn(owner, MethodHandles.lookup()).findGetter(owner, "fd", type);
    }
}
