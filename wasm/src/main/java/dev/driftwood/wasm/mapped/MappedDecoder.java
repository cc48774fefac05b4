package dev.driftwood.wasm.mapped;

import dev.driftwood.wasm.binary.WasmDecoder;
import java.util.function.Function;

/** A {@link WasmDecoder} for bytes that stay in their file. */
public final class MappedDecoder {
    private static final int MAX_NUMBER_BYTES = 10;

    private final MappedBytes input;
    private int position;

    public MappedDecoder(MappedBytes input) {
        this.input = input;
    }

    public boolean hasMore() {
        return position < input.size();
    }

    public int position() {
        return position;
    }

    public int u8() {
        return read(MAX_NUMBER_BYTES, WasmDecoder::u8);
    }

    public int u32() {
        return read(MAX_NUMBER_BYTES, WasmDecoder::u32);
    }

    public MappedBytes bytes(int length) {
        WasmDecoder.require(length <= input.size() - position, "it ends too early");
        position += length;
        return input.slice(position - length, length);
    }

    public MappedBytes sized() {
        return bytes(u32());
    }

    public MappedBytes rest() {
        return bytes(input.size() - position);
    }

    /** Reads something that takes at most so many bytes. */
    public <T> T read(int mostBytes, Function<WasmDecoder, T> reader) {
        var next = new WasmDecoder(input.slice(position, Math.min(mostBytes, input.size() - position))
                .toByteString());
        T value = reader.apply(next);
        position += next.position();
        return value;
    }
}
