package dev.driftwood.continuation.prepare;

import static dev.driftwood.wasm.binary.ValueType.I64;
import static dev.driftwood.wasm.binary.ValueType.V128;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.continuation.wire.ProgramImage;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.ModuleAdditions;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.Signature;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.WasmDecoder;
import dev.driftwood.wasm.binary.WasmEncoder;
import dev.driftwood.wasm.engine.BareGuests;
import dev.driftwood.wasm.engine.Guest;
import dev.driftwood.wasm.engine.GuestImports;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import run.endive.wasm.types.SectionId;

/** A module of {@link SpecificationSuite}, with a {@code _start} that calls any export. New globals choose it, and carry its values. */
final class DrivenModule implements GuestImports {
    private static final int MAX_PAGES = 1024;

    /** Only the newest module runs. */
    private static final MemorySegment MEMORY = Arena.global().allocate((long) MAX_PAGES * WASM_PAGE_BYTES);

    /** A vector takes two globals. */
    private record Slot(int global, ValueType type) {}

    private record Export(int choice, List<Slot> arguments, List<Slot> results) {}

    private final Map<String, Export> exports = new HashMap<>();
    private final List<ValueType> newGlobals = new ArrayList<>(List.of(ValueType.I32));
    private final int chooser;
    private final int maximumPages;
    private final Guest guest;
    private int pages;

    DrivenModule(byte[] wasm, String engine) throws InvalidModuleException, IOException {
        var module = BinaryModule.of(ByteString.copyFrom(wasm));
        chooser = ModuleDeclarations.of(module).globalCount();
        var prepared = PreparedModule.parseFrom(
                ModulePreparation.inThisProcess(withStart(module).bytes()));
        pages = prepared.getInitialPages();
        maximumPages = Math.min(MAX_PAGES, prepared.getMaximumPages());
        MEMORY.asSlice(0, (long) pages * WASM_PAGE_BYTES).fill((byte) 0);
        ProgramImage.parseFrom(prepared.getProgramImage())
                .getSegmentsList()
                .forEach(segment -> MEMORY.asSlice(segment.getAddress())
                        .copyFrom(MemorySegment.ofArray(segment.getData().toByteArray())));
        guest = BareGuests.load(engine, prepared.getWasm().toByteArray()).instantiate(MEMORY, this);
        guest.setAccessibleBytes((long) pages * WASM_PAGE_BYTES);
        guest.run();
    }

    static boolean hasImports(byte[] wasm) {
        return BinaryModule.of(ByteString.copyFrom(wasm))
                .section(SectionId.IMPORT)
                .filter(imports -> new WasmDecoder(imports).u32() > 0)
                .isPresent();
    }

    List<BigInteger> invoke(String name, List<BigInteger> arguments) {
        Export export = Objects.requireNonNull(exports.get(name));
        long[] before = guest.globals();
        before[chooser] = export.choice;
        for (int i = 0; i < arguments.size(); i++) {
            Slot slot = export.arguments.get(i);
            for (int half = 0; half < (slot.type == V128 ? 2 : 1); half++) {
                before[slot.global + half] =
                        arguments.get(i).shiftRight(half * Long.SIZE).longValue();
            }
        }
        guest.setGlobals(before);
        guest.run();
        long[] after = guest.globals();
        return export.results.stream()
                .map(slot -> "%x%016x".formatted(slot.type == V128 ? after[slot.global + 1] : 0, after[slot.global]))
                .map(hex -> new BigInteger(hex, 16))
                .toList();
    }

    private BinaryModule withStart(BinaryModule module) {
        var declarations = ModuleDeclarations.of(module);
        var code = new StringBuilder();
        module.section(SectionId.START)
                .ifPresent(start -> code.append(ifChosen(0) + " CALL " + new WasmDecoder(start).u32() + " END"));
        module.section(SectionId.EXPORT).map(WasmDecoder::new).ifPresent(in -> {
            for (int left = in.u32(); left > 0; left--) {
                String name = in.name().toStringUtf8();
                boolean isFunction = in.u8() == 0;
                int index = in.u32();
                if (isFunction) {
                    code.append(callOf(name, index, declarations.signatureOf(index)));
                }
            }
        });
        var additions = new ModuleAdditions(declarations);
        int start = additions.function(
                Signature.giving(List.of()),
                new WasmEncoder().bytes(0).assemble(code + " END").build());
        return additions
                .addTo(module.without(SectionId.START))
                .withMoreGlobals(newGlobals)
                .withMore(
                        SectionId.EXPORT,
                        List.of(new WasmEncoder()
                                .name(Guest.ENTRY_POINT)
                                .bytes(0)
                                .u32(start)
                                .build()));
    }

    private String callOf(String name, int function, Signature type) {
        var export = new Export(exports.size() + 1, slotsFor(type.parameters()), slotsFor(type.results()));
        exports.put(name, export);
        var code = new StringBuilder(ifChosen(export.choice));
        for (Slot slot : export.arguments) {
            code.append(" GLOBAL_GET " + slot.global);
            code.append(
                    slot.type == V128 ? " I64x2_SPLAT GLOBAL_GET " + (slot.global + 1) + " I64x2_REPLACE_LANE 1" : "");
        }
        code.append(" CALL " + function);
        for (Slot slot : export.results.reversed()) {
            if (slot.type == V128) {
                code.append(
                        " GLOBAL_SET %s GLOBAL_GET %1$s I64x2_EXTRACT_LANE 1 GLOBAL_SET %s GLOBAL_GET %1$s I64x2_EXTRACT_LANE 0"
                                .formatted(chooser + newGlobals.size(), slot.global + 1));
                newGlobals.add(V128);
            }
            code.append(" GLOBAL_SET " + slot.global);
        }
        return code + " END";
    }

    private String ifChosen(int choice) {
        return " GLOBAL_GET " + chooser + " I32_CONST " + choice + " I32_EQ IF -64";
    }

    private List<Slot> slotsFor(List<ValueType> types) {
        var slots = new ArrayList<Slot>();
        for (ValueType type : types) {
            slots.add(new Slot(chooser + newGlobals.size(), type));
            newGlobals.addAll(type == V128 ? List.of(I64, I64) : List.of(type));
        }
        return slots;
    }

    @Override
    public long call(int importIndex, long[] arguments) {
        throw new AssertionError("it has no imports");
    }

    @Override
    public int memoryPages() {
        return pages;
    }

    @Override
    public int growMemory(int more) {
        int before = pages;
        if (Integer.compareUnsigned(more, maximumPages - before) > 0) {
            return -1;
        }
        pages += more;
        MEMORY.asSlice((long) before * WASM_PAGE_BYTES, (long) more * WASM_PAGE_BYTES)
                .fill((byte) 0);
        guest.setAccessibleBytes((long) pages * WASM_PAGE_BYTES);
        return before;
    }

    @Override
    public void reserveFrames(long bytes) {}
}
