package dev.driftwood.continuation.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.stream.Stream;

/** Finds the ways in which this kernel tells truly which pages were written. */
final class PagemapProbe {
    private static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final MethodHandle OPEN = AnonymousMapping.libc(
            "open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));

    /** The quickest comes first. */
    static final List<WrittenPages> WORKING = probe();

    private PagemapProbe() {}

    private static List<WrittenPages> probe() {
        int pagemap = open();
        return Stream.<WrittenPages>of(new PagemapScan(pagemap), new PagemapEntries(pagemap))
                .filter(PagemapProbe::works)
                .toList();
    }

    /** It must find exactly the pages that were written, and no page of a file that was only read. */
    private static boolean works(WrittenPages way) {
        long half = AnonymousMapping.KERNEL_PAGE_BYTES;
        try (var mapping = new AnonymousMapping(2 * half);
                var file = new MemoryFile(2 * half)) {
            mapping.copyOnWrite(file, new AddressRange(half, 2 * half));
            byte one = (byte)
                    (1 + mapping.bytes().get(JAVA_BYTE, half) + mapping.bytes().get(JAVA_BYTE, 2 * half - 1));
            mapping.bytes().set(JAVA_BYTE, 0, one);
            mapping.bytes().set(JAVA_BYTE, half, one);
            var written = List.of(
                    new AddressRange(0, AddressRange.PAGE_BYTES),
                    new AddressRange(half, half + AddressRange.PAGE_BYTES));
            return way.candidates(mapping.bytes(), 2 * half).equals(written);
        }
    }

    private static int open() {
        try (var arena = Arena.ofConfined()) {
            return (int) OPEN.invokeExact(arena.allocateFrom("/proc/self/pagemap"), O_RDONLY_CLOEXEC);
        } catch (Throwable e) {
            throw new LinkageError("open", e);
        }
    }
}
