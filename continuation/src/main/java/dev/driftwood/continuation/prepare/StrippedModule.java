package dev.driftwood.continuation.prepare;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.WasmDecoder;
import dev.driftwood.wasm.binary.WasmEncoder;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestInputStream;
import java.util.Arrays;
import run.endive.wasm.types.SectionId;

/**
 * A module without its debug information, which is often most of it. That is dropped as the module arrives, so it takes no
 * memory and does not count against {@link ModulePreparation#MAX_MODULE_BYTES}.
 *
 * @param sha256 of the module as it arrived
 */
public record StrippedModule(MappedBytes wasm, ByteString sha256) {
    private static final byte[] MODULE_HEADER = {0, 'a', 's', 'm', 1, 0, 0, 0};
    private static final byte[] COMPONENT_HEADER = {0, 'a', 's', 'm', 0x0D, 0, 1, 0};
    private static final ByteString DEBUG_PREFIX = ByteString.copyFromUtf8(".debug_");

    /** Enough of a custom section to hold the name of any debug section. */
    private static final int PEEKED_BYTES = 128;

    private static final int MAX_LENGTH_BYTES = 5;
    private static final int MAX_SECTIONS = 1000;

    /** Carries the reason out of the code that writes. */
    static final class Refusal extends IOException {
        Refusal(String reason) {
            super(reason);
        }
    }

    /** Reads to the end of the stream, unless the module is refused. */
    public static StrippedModule read(InputStream source) throws InvalidModuleException, IOException {
        var in = new DigestInputStream(source, ModulePreparation.newSha256());
        try {
            MappedBytes wasm = MappedBytes.writtenBy(out -> copyWithoutDebugSections(in, out));
            return new StrippedModule(
                    wasm, ByteString.copyFrom(in.getMessageDigest().digest()));
        } catch (Refusal refusal) {
            throw new InvalidModuleException(String.valueOf(refusal.getMessage()));
        } catch (EOFException | IllegalArgumentException _) {
            throw new InvalidModuleException("it is not valid WebAssembly: a section is cut short");
        }
    }

    private static void copyWithoutDebugSections(InputStream in, OutputStream out) throws IOException {
        byte[] header = in.readNBytes(MODULE_HEADER.length);
        if (!Arrays.equals(header, MODULE_HEADER)) {
            throw new Refusal(
                    Arrays.equals(header, COMPONENT_HEADER)
                            ? "it is a component; build it for wasm32-wasip1, and not for wasm32-wasip2"
                            : "it is not valid WebAssembly: it does not begin as a module of version 1 does");
        }
        out.write(header);
        long keptBytes = header.length;
        for (int id = in.read(), sections = 1; id >= 0; id = in.read(), sections++) {
            if (sections > MAX_SECTIONS) {
                throw new Refusal("it has more than " + MAX_SECTIONS + " sections");
            }
            int length = readLength(in);
            ByteString start = ByteString.copyFrom(in.readNBytes(Math.min(length, PEEKED_BYTES)));
            if (id == SectionId.CUSTOM && isDebugSection(start)) {
                copy(in, OutputStream.nullOutputStream(), length - start.size());
                continue;
            }
            ByteString head = new WasmEncoder().bytes(id).u32(length).build();
            keptBytes += head.size() + (long) length;
            if (keptBytes > ModulePreparation.MAX_MODULE_BYTES) {
                throw new Refusal("it is larger than " + (ModulePreparation.MAX_MODULE_BYTES >> 20)
                        + " MiB, even without its debug sections");
            }
            head.concat(start).writeTo(out);
            copy(in, out, length - start.size());
        }
    }

    private static boolean isDebugSection(ByteString start) {
        var in = new WasmDecoder(start);
        int length = in.u32();
        if (length > start.size() - in.position()) {
            return false;
        }
        ByteString name = in.bytes(length);
        return name.startsWith(DEBUG_PREFIX) && name.isValidUtf8();
    }

    private static int readLength(InputStream in) throws IOException {
        var number = new WasmEncoder();
        for (int i = 0, next = 0x80; i < MAX_LENGTH_BYTES && next >= 0x80; i++) {
            next = in.read();
            if (next < 0) {
                throw new EOFException();
            }
            number.bytes(next);
        }
        return new WasmDecoder(number.build()).u32();
    }

    private static void copy(InputStream in, OutputStream out, int length) throws IOException {
        byte[] buffer = new byte[Math.min(length, 64 << 10)];
        for (int left = length; left > 0; ) {
            int count = in.read(buffer, 0, Math.min(left, buffer.length));
            if (count < 0) {
                throw new EOFException();
            }
            out.write(buffer, 0, count);
            left -= count;
        }
    }
}
