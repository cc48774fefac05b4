package dev.driftwood.continuation.prepare;

import static dev.driftwood.wasm.binary.Opcodes.LOCAL_GET;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_SET;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_TEE;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.ControlBlock;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.FunctionEncoder;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.TypedInstruction;
import dev.driftwood.wasm.binary.ValueType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Lets locals that are never needed at the same time be one. A compiler that does not optimise makes a local of each intermediate
 * value, and the JVM's interpreter would keep all those in every frame of a recursion.
 *
 * <h2>Why no value changes</h2>
 *
 * A local is shared only if its first access sets it, and no branch from before that arrives between there and its last access.
 * So every path to a read passes that set. Its span runs from there to its last access, or to the end of any loop that begins
 * after the set and has an access. A path that leaves the span then comes back to a read only through the set. So nothing
 * that happens outside the span matters, and locals whose spans do not overlap can be one.
 */
final class LocalCoalescing {
    /** A function with no more than these already nests as deeply as any. */
    private static final int FEW_LOCALS = 32;

    private static final int NEVER = -1;

    private final DecodedFunction function;
    private final List<TypedInstruction> instructions;

    /** Each local's span, as places among the instructions. */
    private final int[] first;

    private final int[] last;
    private final BitSet unshared = new BitSet();

    /** The locals that are set on every path to the current place, with the one that was first set latest on top. */
    private final Deque<Integer> surelySet = new ArrayDeque<>();

    private final BitSet bypassed = new BitSet();

    /** Where each loop around the current place ends, by where it begins. */
    private final NavigableMap<Integer, Integer> openLoops = new TreeMap<>();

    private LocalCoalescing(DecodedFunction function) {
        this.function = function;
        this.instructions = function.instructions();
        first = new int[function.locals().size()];
        last = new int[first.length];
        Arrays.fill(first, NEVER);
        unshared.set(0, function.signature().parameters().size());
    }

    /** The module must not use exceptions. */
    static BinaryModule apply(BinaryModule module) {
        var declarations = ModuleDeclarations.of(module);
        var bodies = new ArrayList<>(module.bodies());
        for (int body = 0; body < bodies.size(); body++) {
            var function = DecodedFunction.of(declarations, declarations.importCount() + body, bodies.get(body));
            if (function.locals().size() > FEW_LOCALS
                    && function.instructions().stream().anyMatch(TypedInstruction::isCall)) {
                bodies.set(body, new LocalCoalescing(function).rewrite().orElse(bodies.get(body)));
            }
        }
        return module.withBodies(bodies);
    }

    /** Empty unless a quarter of the locals go, since an optimiser has then done this already. */
    private Optional<ByteString> rewrite() {
        findSpans();
        int parameters = function.signature().parameters().size();
        var locals = new ArrayList<>(function.locals().subList(0, parameters));
        int[] renamed = new int[first.length];
        Arrays.setAll(renamed, local -> local < parameters ? local : NEVER);
        // The locals that have a new name to hand on, with the one whose span ends first at the head.
        Map<ValueType, Queue<Integer>> holders = new EnumMap<>(ValueType.class);
        for (TypedInstruction instruction : instructions) {
            int local = instruction.index();
            if (namesLocal(instruction) && renamed[local] == NEVER) {
                ValueType type = function.locals().get(local);
                Queue<Integer> queue = holders.computeIfAbsent(
                        type, _ -> new PriorityQueue<>(Comparator.comparingInt(it -> last[it])));
                if (!unshared.get(local) && !queue.isEmpty() && last[queue.element()] < first[local]) {
                    renamed[local] = renamed[queue.remove()];
                } else {
                    renamed[local] = locals.size();
                    locals.add(type);
                }
                if (!unshared.get(local)) {
                    queue.add(local);
                }
            }
        }
        return 4 * locals.size() > 3 * first.length ? Optional.empty() : Optional.of(encode(locals, renamed));
    }

    private void findSpans() {
        var ends = new HashMap<ControlBlock, Integer>();
        for (int at = 0; at < instructions.size(); at++) {
            if (instructions.get(at).opcode() == Opcodes.END) {
                ends.put(instructions.get(at).block(), at);
            }
        }
        // An if counts as a branch to its else and to its end.
        var earliestBranchTo = new HashMap<ControlBlock, Integer>();
        for (int at = 0; at < instructions.size(); at++) {
            TypedInstruction instruction = instructions.get(at);
            ControlBlock block = instruction.block();
            for (ControlBlock target : instruction.targets()) {
                earliestBranchTo.putIfAbsent(target, at);
            }
            switch (instruction.opcode()) {
                case LOCAL_GET, LOCAL_SET, LOCAL_TEE -> access(instruction, at);
                case Opcodes.IF -> earliestBranchTo.put(block, at);
                case Opcodes.LOOP -> openLoops.put(at, Objects.requireNonNull(ends.get(block)));
                case Opcodes.ELSE, Opcodes.END -> {
                    if (block.isLoop()) {
                        openLoops.pollLastEntry();
                    } else {
                        arriveFrom(earliestBranchTo.getOrDefault(block, at));
                    }
                }
                default -> {}
            }
        }
    }

    private void access(TypedInstruction instruction, int at) {
        int local = instruction.index();
        if (first[local] == NEVER) {
            first[local] = at;
            surelySet.push(local);
        }
        if (bypassed.get(local) || (first[local] == at && instruction.opcode() == LOCAL_GET)) {
            unshared.set(local);
        }
        Map.Entry<Integer, Integer> loop = openLoops.higherEntry(first[local]);
        last[local] = loop == null ? at : loop.getValue();
    }

    private void arriveFrom(int branch) {
        while (!surelySet.isEmpty() && first[surelySet.element()] > branch) {
            bypassed.set(surelySet.pop());
        }
    }

    private ByteString encode(List<ValueType> locals, int[] renamed) {
        var out = new FunctionEncoder(
                new DecodedFunction(function.signature(), locals, function.body(), instructions, false));
        for (TypedInstruction instruction : instructions.subList(0, instructions.size() - 1)) {
            if (namesLocal(instruction)) {
                out.op(instruction.opcode(), renamed[instruction.index()]);
            } else {
                out.copy(instruction);
            }
        }
        return out.finish();
    }

    private static boolean namesLocal(TypedInstruction instruction) {
        return instruction.opcode() >= LOCAL_GET && instruction.opcode() <= LOCAL_TEE;
    }
}
