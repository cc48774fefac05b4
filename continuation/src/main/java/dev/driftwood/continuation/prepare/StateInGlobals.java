package dev.driftwood.continuation.prepare;

import static dev.driftwood.wasm.binary.ValueType.I32;
import static dev.driftwood.wasm.binary.ValueType.I64;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.prepare.GlobalArrayAccessors.Array;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.ConstantExpression;
import dev.driftwood.wasm.binary.InitialState;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.WasmDecoder;
import dev.driftwood.wasm.binary.WasmEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import run.endive.wasm.types.OpCode;
import run.endive.wasm.types.SectionId;

/**
 * Lays a module's vector globals, tables and passive segments out as constants and as globals that are numbers. So a continuation
 * carries them like any other globals. A table that changes has a global for each entry, and a segment has one for its size.
 */
final class StateInGlobals {
    /** Each entry that a table may gain is in every continuation. WebAssembly lets {@code table.grow} fail at any size. */
    private static final int MAX_GROWTH = 1024;

    private static final Array MEMORY = new Array("MEMORY_SIZE 0 I32_CONST 16 I32_SHL", "", "I32_STORE8 0 0");

    /** @param sizeGlobal a segment is dropped by making this zero */
    private record Cells(Array array, int sizeGlobal, int capacity) {}

    private final InitialState initial;
    private final FunctionReferences references;
    private final GlobalArrayAccessors arrays;
    private final List<ByteString> globals = new ArrayList<>();
    private final List<Cells> tables = new ArrayList<>();
    private final List<ByteString> data = new ArrayList<>();

    /** These are laid out when an instruction first names them. */
    private final Map<Integer, Integer> highHalves = new HashMap<>();

    private final Map<Integer, Cells> elementSegments = new HashMap<>();
    private final Map<Integer, Cells> dataSegments = new HashMap<>();

    /** @param module its data segments must all be passive, as {@link ModuleParts} leaves them */
    StateInGlobals(
            BinaryModule module, InitialState initial, FunctionReferences references, GlobalArrayAccessors arrays) {
        this.initial = initial;
        this.references = references;
        this.arrays = arrays;
        for (ConstantExpression global : initial.globals()) {
            if (global.type().isReference()) {
                addGlobal(I32, references.to((int) global.bits()));
            } else {
                addGlobal(global.type() == ValueType.V128 ? I64 : global.type(), global.bits());
            }
        }
        module.section(SectionId.DATA).map(WasmDecoder::new).ifPresent(in -> {
            for (int left = in.u32(); left > 0; left--) {
                in.u32();
                data.add(in.sized());
            }
        });
    }

    /** @param changes the instructions that may write to it */
    void addTable(Set<OpCode> changes) throws InvalidModuleException {
        InitialState.Table table = initial.tables().get(tables.size());
        int capacity =
                (int) Math.min(table.maximum(), table.size() + (changes.contains(OpCode.TABLE_GROW) ? MAX_GROWTH : 0));
        var entries = new ArrayList<>(Collections.nCopies(capacity, 0));
        for (InitialState.Elements segment : initial.segments()) {
            segment.place()
                    .filter(place -> place.table() == tables.size())
                    .ifPresent(place ->
                            Collections.copy(entries.subList((int) place.position(), capacity), referencesIn(segment)));
        }
        if (changes.isEmpty()) {
            tables.add(constants(entries, capacity));
            return;
        }
        if (globals.size() + capacity > ModuleInspection.MAX_GLOBALS) {
            throw new InvalidModuleException("its globals and the entries of the tables that it changes are more than "
                    + ModuleInspection.MAX_GLOBALS);
        }
        int size = addGlobal(I32, table.size());
        List<Integer> cells =
                entries.stream().map(entry -> addGlobal(I32, entry)).toList();
        String read =
                arrays.reader(cells.stream().map(cell -> "GLOBAL_GET " + cell).toList());
        tables.add(new Cells(new Array("GLOBAL_GET " + size, read, arrays.writer(cells)), size, capacity));
    }

    int highHalfOf(int vectorGlobal) {
        return highHalves.computeIfAbsent(
                vectorGlobal,
                _ -> addGlobal(I64, initial.globals().get(vectorGlobal).highBits()));
    }

    /** The code that does what an instruction does. For an indirect call it only finds the reference. */
    String codeFor(OpCode instruction, int first, int second) {
        return switch (instruction) {
            case CALL_INDIRECT -> arrays.getOrZero(tables.get(second).array);
            case TABLE_SIZE -> tables.get(first).array.size();
            case TABLE_GET -> arrays.get(tables.get(first).array);
            case TABLE_SET -> "I32_CONST 1 " + arrays.fill(tables.get(first).array);
            case TABLE_FILL -> arrays.fill(tables.get(first).array);
            case TABLE_GROW ->
                arrays.grow(tables.get(first).array, tables.get(first).sizeGlobal, tables.get(first).capacity);
            case TABLE_COPY -> arrays.copy(tables.get(first).array, tables.get(second).array);
            case TABLE_INIT -> arrays.copy(tables.get(second).array, elementSegment(first).array);
            case MEMORY_INIT -> arrays.copy(MEMORY, arrays.bytesOf(dataSegment(first).array));
            case ELEM_DROP -> "I32_CONST 0 GLOBAL_SET " + elementSegment(first).sizeGlobal;
            case DATA_DROP -> "I32_CONST 0 GLOBAL_SET " + dataSegment(first).sizeGlobal;
            default -> throw new AssertionError(instruction);
        };
    }

    BinaryModule applyTo(BinaryModule module) {
        return module.with(SectionId.GLOBAL, new WasmEncoder().vector(globals).build());
    }

    private Cells elementSegment(int index) {
        return elementSegments.computeIfAbsent(index, _ -> {
            InitialState.Elements segment = initial.segments().get(index);
            List<Integer> left = segment.place().isPresent() ? List.of() : referencesIn(segment);
            return constants(left, left.size());
        });
    }

    /** Four bytes are one constant, but its size counts bytes. */
    private Cells dataSegment(int index) {
        return dataSegments.computeIfAbsent(index, _ -> {
            byte[] bytes = data.get(index).toByteArray();
            int words = Math.ceilDiv(bytes.length, Integer.BYTES);
            ByteBuffer padded =
                    ByteBuffer.wrap(Arrays.copyOf(bytes, words * Integer.BYTES)).order(ByteOrder.LITTLE_ENDIAN);
            return constants(Stream.generate(padded::getInt).limit(words).toList(), bytes.length);
        });
    }

    private Cells constants(List<Integer> values, int size) {
        int sizeGlobal = addGlobal(I32, size);
        String read =
                arrays.reader(values.stream().map(value -> "I32_CONST " + value).toList());
        return new Cells(new Array("GLOBAL_GET " + sizeGlobal, read, ""), sizeGlobal, size);
    }

    private List<Integer> referencesIn(InitialState.Elements segment) {
        return segment.functions().stream().map(references::to).toList();
    }

    private int addGlobal(ValueType type, long bits) {
        globals.add(BinaryModule.mutableGlobal(type, type.constant(bits)));
        return globals.size() - 1;
    }
}
