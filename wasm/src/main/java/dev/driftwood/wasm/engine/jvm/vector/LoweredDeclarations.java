package dev.driftwood.wasm.engine.jvm.vector;

import static dev.driftwood.wasm.binary.ValueType.I32;
import static dev.driftwood.wasm.binary.ValueType.I64;
import static dev.driftwood.wasm.binary.ValueType.V128;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.ModuleAdditions;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.Signature;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.VectorOpcode;
import dev.driftwood.wasm.binary.WasmDecoder;
import dev.driftwood.wasm.binary.WasmEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import run.endive.wasm.types.SectionId;

/** The types of a module without its vectors, and the functions that it gains to compute their halves. */
final class LoweredDeclarations {
    /** Code of at most this length is written where it is needed, since a call would be no shorter as bytecode. */
    private static final int MAX_IN_LINE_BYTES = 12;

    /** Endive miscompiles an indirect call whose arguments do not fit in the 255 slots of a method. */
    private static final int MAX_PARAMETERS = 120;

    private static final int IN_LINE = -1;

    /** A function whose parameters are the code's inputs. */
    record Routine(ScalarCode code, List<Integer> inputs, int function) {
        boolean isInLine() {
            return function == IN_LINE;
        }
    }

    private record Use(int opcode, ByteString lanes, int half) {}

    private final ModuleDeclarations module;
    private final ModuleAdditions additions;
    private final Map<Signature, Signature> signatures = new HashMap<>();
    private final Map<Use, Routine> routines = new HashMap<>();

    /**
     * An indirect call must tell a vector from two integers. So a type that would become another one gets more parameters,
     * which mean nothing.
     */
    LoweredDeclarations(ModuleDeclarations module) {
        this.module = module;
        this.additions = new ModuleAdditions(module);
        var taken = new HashSet<>(module.types());
        for (Signature type : module.types()) {
            var parameters = new ArrayList<>(inHalves(type.parameters()));
            var lowered = new Signature(List.copyOf(parameters), inHalves(type.results()));
            if (!lowered.equals(type) && !signatures.containsKey(type)) {
                while (!taken.add(lowered)) {
                    WasmDecoder.require(
                            parameters.size() < MAX_PARAMETERS, "too many types differ only in their vectors");
                    parameters.add(I32);
                    lowered = new Signature(List.copyOf(parameters), lowered.results());
                }
                signatures.put(type, lowered);
            }
        }
    }

    static List<ValueType> inHalves(List<ValueType> types) {
        return types.stream()
                .flatMap(type -> type == V128 ? Stream.of(I64, I64) : Stream.of(type))
                .toList();
    }

    Signature lowered(Signature type) {
        return signatures.getOrDefault(type, type);
    }

    /** The parameters that mean nothing. */
    List<ValueType> paddingOf(Signature type) {
        List<ValueType> parameters = lowered(type).parameters();
        return parameters.subList(inHalves(type.parameters()).size(), parameters.size());
    }

    int typeOfBlock(List<ValueType> results) {
        return additions.type(Signature.giving(inHalves(results)));
    }

    Routine routine(VectorOpcode opcode, Signature operation, ByteString lanes, int half) {
        return routines.computeIfAbsent(new Use(opcode.number(), lanes, half), _ -> {
            var code = new ScalarCode(opcode, operation.parameters(), lanes, half);
            List<Integer> inputs = code.inputs();
            ByteString instructions = code.encode(inputs::indexOf, inputs.size());
            if (instructions.size() <= MAX_IN_LINE_BYTES) {
                return new Routine(code, inputs, IN_LINE);
            }
            List<ValueType> parameters = inputs.stream()
                    .map(input -> operation.parameters().get(input / 2))
                    .map(type -> type == V128 ? I64 : type)
                    .toList();
            var type = new Signature(parameters, inHalves(operation.results()).subList(0, 1));
            var body = new WasmEncoder().bytes(1, 1, I64.code()).bytes(instructions);
            return new Routine(
                    code,
                    inputs,
                    additions.function(type, body.bytes(Opcodes.END).build()));
        });
    }

    BinaryModule applyTo(BinaryModule binary) {
        List<ByteString> types =
                module.types().stream().map(type -> lowered(type).encode()).toList();
        return additions.addTo(
                binary.with(SectionId.TYPE, new WasmEncoder().vector(types).build()));
    }
}
