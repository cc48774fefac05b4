package dev.driftwood.continuation.prepare;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.memory.AddressRange;
import dev.driftwood.continuation.memory.InitialMemoryImage;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.continuation.wire.ProgramImage;
import dev.driftwood.continuation.wire.Resource;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.ConstantExpression;
import dev.driftwood.wasm.binary.WasmDecoder;
import dev.driftwood.wasm.binary.WasmEncoder;
import dev.driftwood.wasm.engine.GuestImports;
import dev.driftwood.wasm.mapped.InPlaceProtobufFields;
import dev.driftwood.wasm.mapped.MappedBytes;
import dev.driftwood.wasm.mapped.MappedDecoder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import run.endive.wasm.types.SectionId;

/**
 * A module taken apart into its code and its image. Preparing and compiling take up to minutes and depend only on the code,
 * so modules that differ only in their data or their resources, as two scripts on one interpreter do, share that work.
 *
 * <p>This reads untrusted modules inside a node. It takes linear time, and keeps only passive data on the heap.
 */
public final class ModuleParts {
    private static final ByteString RESOURCE_PREFIX = ByteString.copyFromUtf8("driftwood.resource.");
    private static final int HEADER_BYTES = 8;

    private static final int MAX_NAME_BYTES = 1024;
    private static final int MAX_RESOURCES = 256;
    private static final int MAX_DATA_SEGMENTS = 100_000;

    /** Every node that runs the function keeps each page that holds any data, however little. */
    private static final int MAX_DATA_PAGE_BYTES = 64 << 20;

    private static final int ACTIVE_SEGMENT = 0;
    private static final int PASSIVE_SEGMENT = 1;

    /** Passive data becomes code of several times its size. Linkers make it only for threads. */
    private static final int MAX_PASSIVE_BYTES = 1 << 20;

    private static final int MAX_POSITION_BYTES = 256;

    private final MappedBytes image;
    private final MappedBytes code;
    private long initialMemoryBytes = -1;
    private final Set<ByteString> resourceNames = new HashSet<>();
    private int segments;
    private long passiveBytes;

    /** Every data segment as a passive one, with what is left of it once the program has started. */
    private final WasmEncoder segmentsForCode = new WasmEncoder();

    private long dataBytes;
    private int lastRank = -1;
    private OptionalInt declaredSegments = OptionalInt.empty();

    private ModuleParts(MappedBytes wasm) throws IOException {
        var kept = new ArrayList<>(List.of(wasm.slice(0, HEADER_BYTES)));
        image = MappedBytes.writtenBy(out -> {
            var in = new MappedDecoder(wasm);
            in.bytes(HEADER_BYTES);
            while (in.hasMore()) {
                int start = in.position();
                int id = in.u8();
                requireInOrder(id);
                if (!moveToImage(id, new MappedDecoder(in.sized()), out)) {
                    kept.add(wasm.slice(start, in.position() - start));
                }
            }
        });
        WasmDecoder.require(
                declaredSegments.orElse(segments) == segments, "it has not as many data segments as it declares");
        code = MappedBytes.writtenBy(out -> {
            for (MappedBytes section : kept) {
                section.writeTo(out);
            }
            // Code may name a segment only if the module declares their count.
            if (declaredSegments.isPresent()) {
                ByteString data = new WasmEncoder()
                        .u32(segments)
                        .bytes(segmentsForCode.build())
                        .build();
                new WasmEncoder().bytes(SectionId.DATA).sized(data).build().writeTo(out);
            }
        });
    }

    public static ModuleParts of(byte[] wasm) throws InvalidModuleException {
        try {
            return of(StrippedModule.read(new ByteArrayInputStream(wasm)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static ModuleParts of(StrippedModule module) throws InvalidModuleException {
        try {
            return new ModuleParts(module.wasm());
        } catch (StrippedModule.Refusal refusal) {
            throw new InvalidModuleException(String.valueOf(refusal.getMessage()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (IllegalArgumentException e) {
            throw new InvalidModuleException("it is not valid WebAssembly: " + e.getMessage(), e);
        }
    }

    /** The module without its active data and its resources. It has not been validated. */
    public MappedBytes code() {
        return code;
    }

    /** Of the pages that its data is on. */
    public long dataBytes() {
        return dataBytes;
    }

    /** A serialized {@link ProgramImage}. */
    public MappedBytes image() {
        return image;
    }

    /** Makes the whole prepared module from the prepared {@link #code}. Messages merge when they are concatenated. */
    public byte[] joinTo(MappedBytes preparedCode) {
        ByteString rest = PreparedModule.newBuilder()
                .setProgramImage(image.toByteString())
                .build()
                .toByteString();
        return preparedCode.toByteString().concat(rest).toByteArray();
    }

    private void requireInOrder(int id) {
        if (id != SectionId.CUSTOM) {
            int rank = BinaryModule.SECTION_ORDER.indexOf(id);
            WasmDecoder.require(rank > lastRank, "a section is unknown, repeated or out of order");
            lastRank = rank;
        }
    }

    /** Returns false for a section that belongs to the code. */
    private boolean moveToImage(int id, MappedDecoder section, OutputStream out) throws IOException {
        switch (id) {
            case SectionId.DATA -> readData(section, out);
            case SectionId.DATA_COUNT -> {
                declaredSegments = OptionalInt.of(section.u32());
                WasmDecoder.require(!section.hasMore(), "its count of data segments is malformed");
                return false;
            }
            case SectionId.CUSTOM -> {
                return readResource(section, out);
            }
            case SectionId.MEMORY -> {
                if (section.u32() > 0) {
                    section.u8();
                    initialMemoryBytes = (long) section.u32() * GuestImports.WASM_PAGE_BYTES;
                }
                return false;
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    private boolean readResource(MappedDecoder section, OutputStream out) throws IOException {
        MappedBytes storedName = section.sized();
        require(
                storedName.size() <= MAX_NAME_BYTES,
                "the name of one of its sections has over " + MAX_NAME_BYTES + " bytes");
        ByteString fullName = storedName.toByteString();
        WasmDecoder.require(fullName.isValidUtf8(), "a name is not UTF-8");
        if (!fullName.startsWith(RESOURCE_PREFIX)) {
            return false;
        }
        ByteString name = fullName.substring(RESOURCE_PREFIX.size());
        require(resourceNames.size() < MAX_RESOURCES, "it has more than " + MAX_RESOURCES + " resources");
        require(resourceNames.add(name), "two of its resources have the same name");
        InPlaceProtobufFields.appendMessage(
                out,
                ProgramImage.RESOURCES_FIELD_NUMBER,
                Resource.newBuilder().setName(name).build().toByteString(),
                Resource.DATA_FIELD_NUMBER,
                section.rest());
        return true;
    }

    private void readData(MappedDecoder section, OutputStream out) throws IOException {
        segments = section.u32();
        require(segments <= MAX_DATA_SEGMENTS, "it has more than " + MAX_DATA_SEGMENTS + " data segments");
        var pagesWithData = new BitSet();
        for (int i = 0; i < segments; i++) {
            int kind = section.u32();
            segmentsForCode
                    .bytes(PASSIVE_SEGMENT)
                    .sized(kind == PASSIVE_SEGMENT ? readPassive(section) : ByteString.EMPTY);
            if (kind == PASSIVE_SEGMENT) {
                continue;
            }
            require(kind == ACTIVE_SEGMENT || (kind == 2 && section.u32() == 0), "it has data for a second memory");
            long address = section.read(MAX_POSITION_BYTES, ConstantExpression::readPosition);
            MappedBytes data = section.sized();
            long end = address + data.size();
            require(
                    initialMemoryBytes >= 0,
                    "it has data but no memory of its own; a function may not import its memory");
            require(end <= Math.min(initialMemoryBytes, Integer.MAX_VALUE), "a data segment lies outside its memory");
            pagesWithData.set(
                    (int) (address / AddressRange.PAGE_BYTES), (int) Math.ceilDiv(end, AddressRange.PAGE_BYTES));
            new InitialMemoryImage.Segment((int) address, data).appendTo(out);
        }
        require(!section.hasMore(), "it is not valid WebAssembly: its data section is longer than its segments");
        dataBytes = (long) pagesWithData.cardinality() * AddressRange.PAGE_BYTES;
        require(
                dataBytes <= MAX_DATA_PAGE_BYTES,
                "its data is scattered over more than " + (MAX_DATA_PAGE_BYTES >> 20) + " MiB of pages");
    }

    private ByteString readPassive(MappedDecoder section) throws IOException {
        MappedBytes data = section.sized();
        passiveBytes += data.size();
        require(
                passiveBytes <= MAX_PASSIVE_BYTES,
                "it has over " + (MAX_PASSIVE_BYTES >> 20) + " MiB of passive data; build it without threads");
        return data.toByteString();
    }

    private static void require(boolean condition, String otherwise) throws IOException {
        if (!condition) {
            throw new StrippedModule.Refusal(otherwise);
        }
    }
}
