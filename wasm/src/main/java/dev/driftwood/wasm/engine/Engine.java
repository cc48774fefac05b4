package dev.driftwood.wasm.engine;

import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.lang.foreign.MemorySegment;
import java.util.function.IntConsumer;

/** A way to execute prepared modules. */
public interface Engine {
    /** Changes whenever code that an earlier release compiled would no longer load. */
    String name();

    /** About how many times the CPU time of native code its guests need, once it is warm. */
    default int slowness() {
        return 1;
    }

    /**
     * The slow part, done once for each version of a function. The module has been validated.
     *
     * @param progress is told now and then what percentage of the work is done
     */
    MappedBytes compile(MappedBytes wasm, IntConsumer progress) throws InvalidModuleException;

    /** The quick part, done by every node that runs the function. It may throw {@link StalledDiskException}. */
    Code load(MappedBytes compiled) throws InvalidModuleException;

    /** A module's code, shared by all its guests. */
    interface Code {
        /** Code is in files, or is loaded as it is called, so very long code counts only for this much. */
        long MOST_COUNTED_BYTES = 32 << 20;

        /** Leaves the memory alone: the caller lays out the initial image. */
        Guest instantiate(MemorySegment memory, GuestImports host);

        /** About how much memory the loaded code keeps, on and off the heap. */
        long footprintBytes();

        /** The part of that which is on the JVM's heap from the start. */
        default long heapBytes() {
            return 0;
        }

        /** About how much of the JVM's heap each guest keeps. */
        long heapBytesPerGuest();

        /** Frees at once what would otherwise wait for the garbage collector. No guest may be used afterwards. */
        void close();
    }
}
