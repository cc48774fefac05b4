package dev.driftwood.continuation.prepare;

import static dev.driftwood.wasm.binary.Opcodes.GLOBAL_GET;
import static dev.driftwood.wasm.binary.Opcodes.GLOBAL_SET;
import static dev.driftwood.wasm.binary.ValueType.I32;
import static dev.driftwood.wasm.binary.ValueType.V128;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.FunctionEncoder;
import dev.driftwood.wasm.binary.InitialState;
import dev.driftwood.wasm.binary.ModuleAdditions;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.Signature;
import dev.driftwood.wasm.binary.TypedInstruction;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.WasmEncoder;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import run.endive.wasm.types.OpCode;
import run.endive.wasm.types.SectionId;

/**
 * Leaves a module with only the state that the engines and continuations know: one table that never changes, and globals that are
 * numbers and start as plain constants. References become the integers of {@link FunctionReferences}, and the rest becomes
 * {@link StateInGlobals}. An external reference is always null, since no import gives one.
 */
final class StateLowering {
    private final ModuleDeclarations module;
    private final ModuleAdditions additions;
    private final FunctionReferences references;
    private final StateInGlobals state;

    /** Of the function that is being written. */
    private final Map<ValueType, Integer> scratch = new EnumMap<>(ValueType.class);

    private StateLowering(BinaryModule binary, InitialState initial) {
        module = ModuleDeclarations.of(binary);
        additions = new ModuleAdditions(module);
        references = new FunctionReferences(module);
        state = new StateInGlobals(
                binary, initial, references, new GlobalArrayAccessors(additions, module.hasMemory()));
    }

    /** The module must be valid. Its functions and globals keep their indices. */
    static BinaryModule apply(BinaryModule binary, InitialState initial) throws InvalidModuleException {
        return new StateLowering(binary, initial)
                .lowerModule(binary, initial.tables().size());
    }

    private BinaryModule lowerModule(BinaryModule binary, int tables) throws InvalidModuleException {
        List<EnumSet<OpCode>> changes = Stream.generate(() -> EnumSet.noneOf(OpCode.class))
                .limit(tables)
                .toList();
        functionsOf(binary)
                .flatMap(function -> function.instructions().stream())
                .filter(each -> Opcodes.isOnTableOrSegment(each.opcode()))
                .forEach(each -> {
                    OpCode opcode = OpCode.byOpCode(each.opcode());
                    switch (opcode) {
                        case TABLE_SET, TABLE_FILL, TABLE_GROW, TABLE_COPY ->
                            changes.get(each.index()).add(opcode);
                        case TABLE_INIT -> changes.get(each.secondIndex()).add(opcode);
                        default -> {}
                    }
                });
        for (EnumSet<OpCode> ofTable : changes) {
            state.addTable(ofTable);
        }
        List<ByteString> types =
                module.types().stream().map(type -> lowered(type).encode()).toList();
        BinaryModule lowered = binary.withBodies(
                        functionsOf(binary).map(this::lowerFunction).toList())
                .with(SectionId.TYPE, new WasmEncoder().vector(types).build());
        return additions.addTo(state.applyTo(references.applyTo(lowered)));
    }

    private Stream<DecodedFunction> functionsOf(BinaryModule binary) {
        List<ByteString> bodies = binary.bodies();
        return IntStream.range(0, bodies.size())
                .mapToObj(body -> DecodedFunction.of(module, module.importCount() + body, bodies.get(body)));
    }

    private ByteString lowerFunction(DecodedFunction function) {
        var out = new FunctionEncoder(new DecodedFunction(
                function.signature(), lowered(function.locals()), function.body(), List.of(), false));
        scratch.clear();
        function.beforeItsEnd().forEach(instruction -> lower(instruction, out));
        return out.finish();
    }

    private void lower(TypedInstruction instruction, FunctionEncoder out) {
        int opcode = instruction.opcode();
        switch (opcode) {
            case Opcodes.REF_NULL -> out.constant(0);
            case Opcodes.REF_IS_NULL -> out.op(Opcodes.I32_EQZ);
            case Opcodes.REF_FUNC -> out.constant(references.to(instruction.index()));
            case Opcodes.SELECT_TYPED -> out.op(Opcodes.SELECT);
            case Opcodes.CALL_INDIRECT -> callIndirectly(instruction, out);
            case GLOBAL_GET, GLOBAL_SET -> accessGlobal(opcode, instruction.index(), out);
            default -> {
                List<ValueType> results = instruction.block().results();
                if (Opcodes.isOnTableOrSegment(opcode)) {
                    out.instructions(
                            new WasmEncoder().assemble(codeFor(instruction)).build());
                } else if (Opcodes.opensBlock(opcode) && results.stream().anyMatch(ValueType::isReference)) {
                    out.open(opcode, instruction.block(), additions.type(Signature.giving(lowered(results))));
                } else {
                    out.copy(instruction);
                }
            }
        }
    }

    /** A function of another type is called as if it were null. */
    private void callIndirectly(TypedInstruction call, FunctionEncoder out) {
        FunctionReferences.Range range = references.ofType(module.types().get(call.index()));
        String code = """
                %s LOCAL_TEE %s I32_CONST 0 LOCAL_GET %2$s I32_CONST %s I32_SUB I32_CONST %s I32_LT_U SELECT
                CALL_INDIRECT %s 0""".formatted(
                codeFor(call), scratch.computeIfAbsent(I32, out::addLocal), range.first(), range.count(), call.index());
        out.instructions(new WasmEncoder().assemble(code).build());
    }

    private void accessGlobal(int opcode, int global, FunctionEncoder out) {
        if (module.typeOfGlobal(global) != V128) {
            out.op(opcode, global);
        } else if (opcode == GLOBAL_GET) {
            out.op(opcode, global).vectorOp("i64x2.splat");
            out.op(opcode, state.highHalfOf(global)).vectorOp("i64x2.replace_lane", 1);
        } else {
            int vector = scratch.computeIfAbsent(V128, out::addLocal);
            out.op(Opcodes.LOCAL_TEE, vector).vectorOp("i64x2.extract_lane", 0).op(opcode, global);
            out.op(Opcodes.LOCAL_GET, vector).vectorOp("i64x2.extract_lane", 1).op(opcode, state.highHalfOf(global));
        }
    }

    private String codeFor(TypedInstruction instruction) {
        return state.codeFor(OpCode.byOpCode(instruction.opcode()), instruction.index(), instruction.secondIndex());
    }

    private static Signature lowered(Signature type) {
        return new Signature(lowered(type.parameters()), lowered(type.results()));
    }

    private static List<ValueType> lowered(List<ValueType> types) {
        return types.stream().map(type -> type.isReference() ? I32 : type).toList();
    }
}
