package dev.driftwood.wasm.binary;

import com.google.protobuf.ByteString;
import java.util.List;
import run.endive.wasm.types.OpCode;

/** Writes the values of WebAssembly's binary format, one after another. */
public final class WasmEncoder {
    private final ByteString.Output out = ByteString.newOutput(16);

    public WasmEncoder bytes(int... values) {
        for (int value : values) {
            out.write(value);
        }
        return this;
    }

    public WasmEncoder bytes(ByteString value) {
        out.write(value.toByteArray(), 0, value.size());
        return this;
    }

    /** An unsigned number, in LEB128. */
    public WasmEncoder u32(int value) {
        int rest = value;
        for (; (rest & ~0x7F) != 0; rest >>>= 7) {
            out.write((rest & 0x7F) | 0x80);
        }
        return bytes(rest);
    }

    /** A signed number, in LEB128. */
    public WasmEncoder s32(int value) {
        return s64(value);
    }

    public WasmEncoder s64(long value) {
        long rest = value;
        for (; rest < -0x40 || rest >= 0x40; rest >>= 7) {
            out.write(((int) rest & 0x7F) | 0x80);
        }
        return bytes((int) rest & 0x7F);
    }

    /**
     * Instructions, written as the names of their {@link OpCode} and as numbers, with spaces between. Each number is encoded as a
     * signed one, which also reads as an unsigned one. So -64 is the type of a block without results.
     */
    public WasmEncoder assemble(String code) {
        for (String word : code.strip().split("\\s+", -1)) {
            if (Character.isLetter(word.charAt(0))) {
                opcode(OpCode.valueOf(word));
            } else {
                s64(Long.parseLong(word));
            }
        }
        return this;
    }

    public WasmEncoder opcode(OpCode instruction) {
        int opcode = instruction.opcode();
        return opcode >> Byte.SIZE == 0
                ? bytes(opcode)
                : bytes(opcode >> Byte.SIZE).u32(opcode & 0xFF);
    }

    public WasmEncoder opcode(VectorOpcode instruction) {
        return bytes(Opcodes.VECTOR_PREFIX).u32(instruction.number());
    }

    /** A length, and then that many bytes. */
    public WasmEncoder sized(ByteString value) {
        return u32(value.size()).bytes(value);
    }

    public WasmEncoder name(String name) {
        return sized(ByteString.copyFromUtf8(name));
    }

    /** A count, and then that many items, each of which is already encoded. */
    public WasmEncoder vector(List<ByteString> items) {
        u32(items.size());
        items.forEach(this::bytes);
        return this;
    }

    public ByteString build() {
        return out.toByteString();
    }
}
