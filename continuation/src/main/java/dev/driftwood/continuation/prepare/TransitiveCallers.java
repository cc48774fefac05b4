package dev.driftwood.continuation.prepare;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.Signature;
import dev.driftwood.wasm.binary.TypedInstruction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The functions that may do something, such as pause or throw, either themselves or through any chain of calls. An
 * indirect call is taken to reach every function in the table that has its signature. That misses nothing, because the
 * table never changes and a call with another signature traps.
 */
final class TransitiveCallers {
    private final ModuleDeclarations module;
    private final BitSet functions = new BitSet();
    private final Set<Signature> indirectlyCalled = new HashSet<>();

    /**
     * @param imports the imported functions that do it
     * @param doesIt tells the instructions that do it
     */
    TransitiveCallers(
            ModuleDeclarations module,
            List<ByteString> bodies,
            List<Integer> imports,
            Predicate<TypedInstruction> doesIt) {
        this.module = module;
        var found = new ArrayDeque<>(imports);
        var direct = new HashMap<Integer, List<Integer>>();
        var indirect = new HashMap<Signature, List<Integer>>();
        for (int body = 0; body < bodies.size(); body++) {
            Integer caller = module.importCount() + body;
            for (var instruction :
                    DecodedFunction.of(module, caller, bodies.get(body)).instructions()) {
                if (instruction.opcode() == Opcodes.CALL) {
                    addCaller(direct, instruction.index(), caller);
                } else if (instruction.opcode() == Opcodes.CALL_INDIRECT) {
                    addCaller(indirect, module.types().get(instruction.index()), caller);
                } else if (doesIt.test(instruction)) {
                    found.add(caller);
                }
            }
        }
        Set<Integer> inTable = new HashSet<>(module.table().values());
        while (!found.isEmpty()) {
            int function = found.remove();
            if (!functions.get(function)) {
                functions.set(function);
                found.addAll(direct.getOrDefault(function, List.of()));
                if (inTable.contains(function) && indirectlyCalled.add(module.signatureOf(function))) {
                    found.addAll(indirect.getOrDefault(module.signatureOf(function), List.of()));
                }
            }
        }
    }

    boolean contains(int function) {
        return functions.get(function);
    }

    /** Whether the instruction is a call that may reach one of them. */
    boolean areCalledBy(TypedInstruction instruction) {
        return switch (instruction.opcode()) {
            case Opcodes.CALL -> contains(instruction.index());
            case Opcodes.CALL_INDIRECT ->
                indirectlyCalled.contains(module.types().get(instruction.index()));
            default -> false;
        };
    }

    private static <K> void addCaller(Map<K, List<Integer>> callersOf, K callee, Integer caller) {
        List<Integer> callers = callersOf.computeIfAbsent(callee, _ -> new ArrayList<>(1));
        if (callers.isEmpty() || !callers.getLast().equals(caller)) {
            callers.add(caller);
        }
    }
}
