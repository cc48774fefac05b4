package dev.driftwood.continuation.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.driftwood.wasm.MemoryRefused;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Cleaner;

/** Private, zeroed address space that costs memory only where it is written. Unmapped when closed or unreachable. */
public final class AnonymousMapping implements AutoCloseable {
    /** A multiple of every page size that Linux uses. */
    static final long KERNEL_PAGE_BYTES = 64 << 10;

    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = 0x2 | 0x20 | 0x4000;
    private static final int MAP_SHARED_FIXED = 0x1 | 0x10;
    private static final int MAP_PRIVATE_FIXED_NORESERVE = 0x2 | 0x10 | 0x4000;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_NOHUGEPAGE = 15;

    private static final MethodHandle MMAP = libc(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MUNMAP = libc("munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle MADVISE =
            libc("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle MEMCMP =
            libc("memcmp", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_LONG), Linker.Option.critical(false));
    private static final MethodHandle MEMSET = libc("memset", FunctionDescriptor.ofVoid(ADDRESS, JAVA_INT, JAVA_LONG));
    static final Cleaner CLEANER = Cleaner.create();

    private final MemorySegment bytes;
    private final Cleaner.Cleanable unmapping;

    public AnonymousMapping(long length) {
        long address = map(0, length, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0);
        bytes = MemorySegment.ofAddress(address).reinterpret(length, Arena.ofAuto(), null);
        unmapping = CLEANER.register(bytes.scope(), () -> unmap(address, length));
        // Where huge pages are the default, each small guest would otherwise cost megabytes.
        advise(new AddressRange(0, length), MADV_NOHUGEPAGE);
    }

    /** For segments of a page or so. The C library compares them in under half the time that {@code mismatch} takes. */
    static boolean areEqual(MemorySegment one, MemorySegment other) {
        try {
            return one.byteSize() == other.byteSize() && (int) MEMCMP.invokeExact(one, other, one.byteSize()) == 0;
        } catch (Throwable e) {
            throw new LinkageError("memcmp", e);
        }
    }

    /** The C library overwrites whole cache lines without reading them first, which {@code fill} does not. */
    static void fillWithZeros(MemorySegment range) {
        try {
            MEMSET.invokeExact(range, 0, range.byteSize());
        } catch (Throwable e) {
            throw new LinkageError("memset", e);
        }
    }

    public MemorySegment bytes() {
        return bytes;
    }

    /** Replaces a range with the same range of the file, so that writing to it writes to the file. */
    void share(MemoryFile file, AddressRange range) {
        mapOver(file, range, MAP_SHARED_FIXED);
    }

    /** As {@link #share}, but a page is copied when it is first written, and the file never changes. */
    void copyOnWrite(MemoryFile file, AddressRange range) {
        mapOver(file, range, MAP_PRIVATE_FIXED_NORESERVE);
    }

    /**
     * Gives the pages back to the kernel. They read as zeros afterwards, or as the file that they were copied from. The
     * range must be on the kernel's page boundaries.
     */
    void release(AddressRange range) {
        releaseAt(bytes.asSlice(range.start(), range.length()).address(), range.length());
    }

    static void releaseAt(long address, long length) {
        if (!adviseAt(address, length, MADV_DONTNEED)) {
            throw new IllegalStateException("the kernel did not release " + length + " bytes at " + address);
        }
    }

    /** A hint, which a kernel without huge pages refuses. */
    void preferHugePages(AddressRange range) {
        advise(range, MADV_HUGEPAGE);
    }

    @Override
    public void close() {
        unmapping.clean();
    }

    static MethodHandle libc(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }

    private boolean advise(AddressRange range, int advice) {
        return adviseAt(bytes.asSlice(range.start(), range.length()).address(), range.length(), advice);
    }

    private static boolean adviseAt(long address, long length, int advice) {
        try {
            return (int) MADVISE.invokeExact(address, length, advice) == 0;
        } catch (Throwable e) {
            throw new LinkageError("madvise", e);
        }
    }

    private void mapOver(MemoryFile file, AddressRange range, int flags) {
        long address = bytes.asSlice(range.start(), range.length()).address();
        map(address, range.length(), flags, file.descriptor, range.start());
        advise(range, MADV_NOHUGEPAGE);
    }

    private static long map(long at, long length, int flags, int descriptor, long offset) {
        long address;
        try {
            address = (long) MMAP.invokeExact(at, length, PROT_READ_WRITE, flags, descriptor, offset);
        } catch (Throwable e) {
            throw new LinkageError("mmap", e);
        }
        if (address == -1) {
            throw new MemoryRefused();
        }
        return address;
    }

    private static void unmap(long address, long length) {
        try {
            var _ = (int) MUNMAP.invokeExact(address, length);
        } catch (Throwable e) {
            throw new LinkageError("munmap", e);
        }
    }
}
