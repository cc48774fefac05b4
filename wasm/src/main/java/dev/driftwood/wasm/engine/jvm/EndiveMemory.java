package dev.driftwood.wasm.engine.jvm;

import dev.driftwood.wasm.engine.GuestImports;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import run.endive.runtime.Instance;
import run.endive.runtime.Memory;
import run.endive.wasm.types.DataSegment;

/** The platform's memory as Endive expects to see it: compiled code calls it to grow, to copy and to fill. */
@SuppressWarnings("removal")
public abstract sealed class EndiveMemory implements Memory permits GuestState {
    /** Compiled code accesses {@code base + address} unchecked, once it has compared the address with the limit. */
    public final long base;

    public long limit;

    private final MemorySegment memory;
    final GuestImports host;

    EndiveMemory(MemorySegment memory, GuestImports host) {
        this.base = memory.address();
        this.memory = memory;
        this.host = host;
    }

    /** Throws if the guest is to stop. One copy or fill can take as long as a whole loop. */
    public abstract void poll();

    void setLimit(long bytes) {
        limit = Objects.checkIndex(bytes, memory.byteSize() + 1);
    }

    private long checked(int address, long bytes) {
        long start = Integer.toUnsignedLong(address);
        if (start + bytes > limit) {
            throw GuestState.outOfBounds();
        }
        return start;
    }

    private MemorySegment range(int address, int length) {
        long bytes = Integer.toUnsignedLong(length);
        return memory.asSlice(checked(address, bytes), bytes);
    }

    @Override
    public int pages() {
        return host.memoryPages();
    }

    @Override
    public int grow(int pages) {
        return host.growMemory(pages);
    }

    @Override
    public void fill(byte value, int from, int to) {
        range(from, to - from).fill(value);
        poll();
    }

    @Override
    public void copy(int to, int from, int length) {
        long bytes = Integer.toUnsignedLong(length);
        MemorySegment.copy(memory, checked(from, bytes), memory, checked(to, bytes), bytes);
        poll();
    }

    @Override
    public boolean shared() {
        return false;
    }

    // The platform lays out the image, so Endive's own initialisation does nothing.

    @Override
    public void zero() {}

    @Override
    public void initialize(Instance instance, DataSegment[] segments) {}

    @Override
    public void initialize(Instance instance, DataSegment[] segments, int memoryIndex) {}

    // Loads and stores are compiled to plain bytecode. The rest serves imported memories, passive segments and threads.

    @Override
    public byte read(int address) {
        throw unused();
    }

    @Override
    public short readShort(int address) {
        throw unused();
    }

    @Override
    public long readU16(int address) {
        throw unused();
    }

    @Override
    public int readInt(int address) {
        throw unused();
    }

    @Override
    public long readLong(int address) {
        throw unused();
    }

    @Override
    public long readF32(int address) {
        throw unused();
    }

    @Override
    public long readF64(int address) {
        throw unused();
    }

    @Override
    public float readFloat(int address) {
        throw unused();
    }

    @Override
    public double readDouble(int address) {
        throw unused();
    }

    @Override
    public byte[] readBytes(int address, int length) {
        throw unused();
    }

    @Override
    public void writeByte(int address, byte value) {
        throw unused();
    }

    @Override
    public void writeShort(int address, short value) {
        throw unused();
    }

    @Override
    public void writeI32(int address, int value) {
        throw unused();
    }

    @Override
    public void writeLong(int address, long value) {
        throw unused();
    }

    @Override
    public void writeF32(int address, float value) {
        throw unused();
    }

    @Override
    public void writeF64(int address, double value) {
        throw unused();
    }

    @Override
    public void write(int address, byte[] bytes, int offset, int length) {
        throw unused();
    }

    @Override
    public int initialPages() {
        throw unused();
    }

    @Override
    public int maximumPages() {
        throw unused();
    }

    @Override
    public void initPassiveSegment(int segment, int to, int from, int length) {
        throw unused();
    }

    @Override
    public void drop(int segment) {
        throw unused();
    }

    @Override
    public Object lock(int address) {
        throw unused();
    }

    @Override
    public int waitOn(int address, int expected, long timeout) {
        throw unused();
    }

    @Override
    public int waitOn(int address, long expected, long timeout) {
        throw unused();
    }

    @Override
    public int notify(int address, int threads) {
        throw unused();
    }

    private static UnsupportedOperationException unused() {
        return new UnsupportedOperationException("no prepared module needs this");
    }
}
