package dev.driftwood.continuation.prepare;

import static dev.driftwood.continuation.prepare.UnsupportedFeature.EXCEPTION_REFERENCES;
import static dev.driftwood.continuation.prepare.UnsupportedFeature.EXCEPTION_VALUES;
import static dev.driftwood.continuation.prepare.UnsupportedFeature.GARBAGE_COLLECTION;
import static dev.driftwood.continuation.prepare.UnsupportedFeature.MEMORY_64;
import static dev.driftwood.continuation.prepare.UnsupportedFeature.SEVERAL_MEMORIES;
import static dev.driftwood.continuation.prepare.UnsupportedFeature.TAIL_CALLS;
import static dev.driftwood.continuation.prepare.UnsupportedFeature.THREADS;
import static dev.driftwood.continuation.prepare.UnsupportedFeature.TYPED_REFERENCES;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.WasmDecoder;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import run.endive.wasm.types.SectionId;

/**
 * Finds which optional parts of WebAssembly a module uses. It runs before the validator, which calls a module invalid if
 * it has an instruction that the validator does not know. It cannot read past such an instruction either, so it reports
 * the first of each function.
 */
final class FeatureScan {
    private static final int FUNCTION_TYPE = 0x60;
    private static final int TYPED_REFERENCE = 0x64;
    private static final int NULLABLE_TYPED_REFERENCE = 0x63;
    private static final int EXNREF = 0x69;
    private static final int SHARED_FLAG = 2;
    private static final int WIDE_FLAG = 4;

    /** Ends the reading of one section or one function. */
    private static final class Found extends RuntimeException {
        final UnsupportedFeature feature;

        Found(UnsupportedFeature feature) {
            super(null, null, false, false);
            this.feature = feature;
        }
    }

    private final Set<UnsupportedFeature> unsupported = EnumSet.noneOf(UnsupportedFeature.class);
    private final List<List<ValueType>> parametersOfTypes = new ArrayList<>();
    private boolean usesExceptions;
    private boolean usesBlockParameters;
    private boolean usesReferencesOrSegments;

    private FeatureScan() {}

    /** Throws a {@link RuntimeException} if the module is malformed. */
    static FeatureScan requireSupported(BinaryModule module) throws InvalidModuleException {
        var scan = new FeatureScan();
        module.section(SectionId.TYPE).ifPresent(types -> scan.read(types, scan::readTypes));
        module.section(SectionId.MEMORY).ifPresent(memories -> scan.read(memories, scan::readMemories));
        module.section(SectionId.TAG).ifPresent(tags -> scan.read(tags, scan::readTags));
        module.bodies().forEach(body -> scan.read(body, scan::readBody));
        if (!scan.unsupported.isEmpty()) {
            throw new InvalidModuleException("it uses what a function cannot have: "
                    + scan.unsupported.stream()
                            .map(UnsupportedFeature::explanation)
                            .collect(joining("; ")));
        }
        return scan;
    }

    boolean usesExceptions() {
        return usesExceptions;
    }

    boolean usesBlockParameters() {
        return usesBlockParameters;
    }

    /** In its code or its types. */
    boolean usesReferencesOrSegments() {
        return usesReferencesOrSegments;
    }

    private void read(ByteString bytes, Consumer<WasmDecoder> reader) {
        try {
            reader.accept(new WasmDecoder(bytes));
        } catch (Found found) {
            unsupported.add(found.feature);
        }
    }

    private void readTypes(WasmDecoder in) {
        for (int left = in.u32(); left > 0; left--) {
            refuseIf(in.u8() != FUNCTION_TYPE, GARBAGE_COLLECTION);
            parametersOfTypes.add(readValueTypes(in));
            readValueTypes(in);
        }
    }

    private List<ValueType> readValueTypes(WasmDecoder in) {
        var types = new ArrayList<ValueType>();
        for (int left = in.u32(); left > 0; left--) {
            types.add(valueType(in.u8()));
        }
        return types;
    }

    private ValueType valueType(int code) {
        refuseIf(code == EXNREF, EXCEPTION_REFERENCES);
        refuseIf(code == TYPED_REFERENCE || code == NULLABLE_TYPED_REFERENCE, TYPED_REFERENCES);
        refuseIf(code < ValueType.V128.code() && !ValueType.isCode(code), GARBAGE_COLLECTION);
        usesReferencesOrSegments |= ValueType.ofCode(code).isReference();
        return ValueType.ofCode(code);
    }

    private void readMemories(WasmDecoder in) {
        int count = in.u32();
        refuseIf(count > 1, SEVERAL_MEMORIES);
        int flags = count == 0 ? 0 : in.u8();
        refuseIf((flags & WIDE_FLAG) != 0, MEMORY_64);
        refuseIf((flags & SHARED_FLAG) != 0, THREADS);
    }

    private void readTags(WasmDecoder in) {
        usesExceptions = true;
        for (int left = in.u32(); left > 0; left--) {
            in.u8();
            List<ValueType> carried = parametersOf(in.u32());
            refuseIf(!carried.isEmpty() && !carried.equals(List.of(ValueType.I32)), EXCEPTION_VALUES);
        }
    }

    private void readBody(WasmDecoder in) {
        for (int groups = in.u32(); groups > 0; groups--) {
            in.u32();
            valueType(in.u8());
        }
        while (in.hasMore()) {
            int opcode = in.u8();
            usesExceptions |= opcode == Opcodes.TRY;
            if (Opcodes.opensBlock(opcode)) {
                readBlockType((int) in.s64());
            } else {
                refuseIfForeign(opcode);
                usesReferencesOrSegments |= Opcodes.isOnTableOrSegment(Opcodes.skipRest(opcode, in))
                        || (opcode >= Opcodes.REF_NULL && opcode <= Opcodes.REF_FUNC);
            }
        }
    }

    /** A type's index, or else one byte that reads as a negative number. */
    private void readBlockType(int type) {
        if (type >= 0) {
            usesBlockParameters |= !parametersOf(type).isEmpty();
        } else if ((type & 0x7F) != Opcodes.NO_RESULT) {
            valueType(type & 0x7F);
        }
    }

    private static void refuseIfForeign(int opcode) {
        switch (opcode) {
            case 0x0A, 0x1F -> throw new Found(EXCEPTION_REFERENCES);
            case 0x12, 0x13, 0x15 -> throw new Found(TAIL_CALLS);
            case 0x14, 0xD4, 0xD5, 0xD6 -> throw new Found(TYPED_REFERENCES);
            case 0xD3, 0xFB -> throw new Found(GARBAGE_COLLECTION);
            case 0xFE -> throw new Found(THREADS);
            default -> {}
        }
    }

    /** Empty for a type that could not be read, since the module is refused for that already or is not valid. */
    private List<ValueType> parametersOf(int type) {
        return type < parametersOfTypes.size() ? parametersOfTypes.get(type) : List.of();
    }

    private static void refuseIf(boolean isUsed, UnsupportedFeature feature) {
        if (isUsed) {
            throw new Found(feature);
        }
    }
}
