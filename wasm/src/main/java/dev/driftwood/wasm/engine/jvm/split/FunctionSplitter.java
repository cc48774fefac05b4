package dev.driftwood.wasm.engine.jvm.split;

import static dev.driftwood.wasm.binary.Opcodes.BLOCK;
import static dev.driftwood.wasm.binary.Opcodes.BR;
import static dev.driftwood.wasm.binary.Opcodes.BR_IF;
import static dev.driftwood.wasm.binary.Opcodes.BR_TABLE;
import static dev.driftwood.wasm.binary.Opcodes.CALL;
import static dev.driftwood.wasm.binary.Opcodes.CALL_INDIRECT;
import static dev.driftwood.wasm.binary.Opcodes.DROP;
import static dev.driftwood.wasm.binary.Opcodes.ELSE;
import static dev.driftwood.wasm.binary.Opcodes.END;
import static dev.driftwood.wasm.binary.Opcodes.GLOBAL_GET;
import static dev.driftwood.wasm.binary.Opcodes.GLOBAL_SET;
import static dev.driftwood.wasm.binary.Opcodes.IF;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_GET;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_SET;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_TEE;
import static dev.driftwood.wasm.binary.Opcodes.LOOP;
import static dev.driftwood.wasm.binary.Opcodes.NOP;
import static dev.driftwood.wasm.binary.Opcodes.NO_RESULT;
import static dev.driftwood.wasm.binary.Opcodes.RETURN;
import static dev.driftwood.wasm.binary.Opcodes.SELECT;
import static dev.driftwood.wasm.binary.Opcodes.SELECT_TYPED;
import static dev.driftwood.wasm.binary.Opcodes.UNREACHABLE;
import static dev.driftwood.wasm.binary.Opcodes.readRest;
import static dev.driftwood.wasm.binary.Opcodes.skipRest;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.WasmDecoder;
import dev.driftwood.wasm.binary.WasmEncoder;
import dev.driftwood.wasm.engine.jvm.split.InstructionTree.Label;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToIntFunction;
import run.endive.wasm.WasmModule;
import run.endive.wasm.types.FunctionImport;
import run.endive.wasm.types.FunctionType;
import run.endive.wasm.types.OpCode;

/**
 * Reads one valid function, and rewrites it so that any run of its instructions can be outlined: its locals move to the
 * {@link SplitFunctionFrame}, and so do the values that branches carry. Each sequence is shortened as soon as it has been read, so
 * the inner blocks are outlined before those around them.
 */
final class FunctionSplitter {
    private static final int INSTRUCTION_COST = 8;
    private static final int MEMORY_ACCESS_COST = 48;

    /** Of a call or of a global's access, and once more for each result. */
    private static final int CALL_COST = 16;

    private final WasmModule module;
    private final FunctionType type;
    private final WasmDecoder in;
    private final SplitFunctionFrame frame;
    private final Outliner outliner;

    /** The types on the operand stack and the enclosing blocks, each with the innermost last. */
    private final List<ValueType> operands = new ArrayList<>();

    private final List<Label> labels = new ArrayList<>();

    /** Whether the sequence that was read last ended with an {@code else}. */
    private boolean endedWithElse;

    FunctionSplitter(
            WasmModule module,
            int function,
            ByteString body,
            int maxSequenceCost,
            ToIntFunction<ByteString> addFunction) {
        this.module = module;
        this.type = typeOf(function);
        this.in = new WasmDecoder(body);
        var locals = new ArrayList<>(ValueType.of(type.params()));
        for (int groups = in.u32(); groups > 0; groups--) {
            locals.addAll(Collections.nCopies(in.u32(), ValueType.ofCode(in.u8())));
        }
        this.frame = new SplitFunctionFrame(module.globalSection().globalCount(), locals);
        this.outliner = new Outliner(frame, maxSequenceCost, addFunction);
    }

    /** Returns the body that is left. */
    ByteString split() {
        var code = new ArrayList<InstructionTree>();
        for (int parameter = 0; parameter < type.params().size(); parameter++) {
            code.add(InstructionTree.of(new WasmEncoder().bytes(LOCAL_GET).u32(parameter)));
            code.add(frame.store(parameter).code());
        }
        code.add(readBlock(BLOCK, ValueType.of(type.returns())).code());
        return new InstructionTree.Sequence(code).asBody();
    }

    int frameSlots() {
        return frame.slots();
    }

    private CodeFragment readBlock(int opcode, List<ValueType> results) {
        List<ValueType> condition = pop(opcode == IF ? 1 : 0);
        var label = new Label(opcode == LOOP, opcode == LOOP ? List.of() : results);
        labels.add(label);
        CodeFragment first = readSequence(results);
        InstructionTree body = first.code();
        long cost = first.cost();
        if (endedWithElse) {
            CodeFragment second = readSequence(results);
            body = InstructionTree.of(body, InstructionTree.instruction(ELSE), second.code());
            cost += second.cost();
        }
        labels.removeLast();
        CodeFragment reload = frame.reload(results);
        InstructionTree code = InstructionTree.of(new InstructionTree.Block(opcode, label, body), reload.code());
        return new CodeFragment(
                code, condition, results, cost + reload.cost() + (opcode == IF ? INSTRUCTION_COST : 0), true);
    }

    /** Reads through the next {@code else} or {@code end}, and leaves the operand stack as it found it. */
    private CodeFragment readSequence(List<ValueType> results) {
        int height = operands.size();
        var sequence = new ArrayList<CodeFragment>();
        int opcode = in.u8();
        while (opcode != END && opcode != ELSE) {
            CodeFragment next = read(opcode);
            sequence.add(next);
            operands.addAll(next.leaves());
            opcode = next.fallsThrough() ? in.u8() : Opcodes.skipUnreachable(in);
        }
        if (sequence.isEmpty() || sequence.getLast().fallsThrough()) {
            sequence.add(frame.spill(results));
        }
        pop(operands.size() - height);
        endedWithElse = opcode == ELSE;
        return outliner.shorten(sequence);
    }

    /** Takes the instruction's operands from the stack. The caller pushes its results. */
    private CodeFragment read(int opcode) {
        int start = in.position() - 1;
        return switch (opcode) {
            case BLOCK, LOOP, IF -> readBlock(opcode, readBlockResults());
            case BR, BR_IF -> branch(opcode, readLabels(1));
            case BR_TABLE -> branch(opcode, readLabels(in.u32() + 1));
            case RETURN -> branch(BR, List.of(labels.getFirst()));
            case UNREACHABLE ->
                new CodeFragment(InstructionTree.instruction(opcode), List.of(), List.of(), INSTRUCTION_COST, false);
            case LOCAL_GET -> frame.load(in.u32());
            case LOCAL_SET, LOCAL_TEE -> {
                int local = in.u32();
                pop(1);
                yield opcode == LOCAL_SET
                        ? frame.store(local)
                        : CodeFragment.join(List.of(frame.store(local), frame.load(local)));
            }
            case GLOBAL_GET, GLOBAL_SET -> {
                var global = ValueType.of(
                        List.of(module.globalSection().getGlobal(in.u32()).valueType()));
                yield opcode == GLOBAL_GET
                        ? unchanged(start, 0, global, CALL_COST)
                        : unchanged(start, 1, List.of(), CALL_COST);
            }
            case CALL -> call(start, typeOf(in.u32()), 0);
            case CALL_INDIRECT -> {
                FunctionType callee = module.typeSection().getType(in.u32());
                in.u32();
                yield call(start, callee, 1);
            }
            case NOP, DROP -> unchanged(start, opcode == DROP ? 1 : 0, List.of(), INSTRUCTION_COST);
            case SELECT, SELECT_TYPED -> {
                skipRest(opcode, in);
                yield unchanged(start, 3, List.of(operands.get(operands.size() - 2)), CALL_COST);
            }
            default -> {
                Opcodes.Shape shape = readRest(opcode, in);
                int cost = shape.accessesMemory() || shape.opcode() == OpCode.MEMORY_COPY
                        ? MEMORY_ACCESS_COST
                        : INSTRUCTION_COST;
                yield unchanged(start, shape.parameters().size(), shape.results(), cost);
            }
        };
    }

    private CodeFragment call(int start, FunctionType callee, int moreOperands) {
        List<ValueType> results = ValueType.of(callee.returns());
        return unchanged(start, callee.params().size() + moreOperands, results, CALL_COST * (1L + results.size()));
    }

    private CodeFragment unchanged(int start, int operandCount, List<ValueType> results, long cost) {
        return new CodeFragment(new InstructionTree.Verbatim(in.since(start)), pop(operandCount), results, cost, true);
    }

    /** The values that it carries are copied to the transfer slots. A branch drops whatever else is on the stack. */
    private CodeFragment branch(int opcode, List<Label> targets) {
        List<ValueType> carried = targets.getLast().carried;
        List<ValueType> taken = pop(carried.size() + (opcode == BR ? 0 : 1));
        List<ValueType> copied = carried.isEmpty() ? List.of() : taken;
        CodeFragment copy = CodeFragment.join(List.of(frame.spill(copied), frame.reload(copied)));
        long cost =
                copy.cost() + INSTRUCTION_COST + operands.size() + taken.size() + Outliner.costOfBranchingTo(targets);
        InstructionTree code = InstructionTree.of(copy.code(), new InstructionTree.Branch(opcode, targets));
        return new CodeFragment(code, taken, opcode == BR_IF ? carried : List.of(), cost, opcode == BR_IF);
    }

    private List<Label> readLabels(int count) {
        var targets = new ArrayList<Label>();
        for (int i = 0; i < count; i++) {
            targets.add(labels.get(labels.size() - 1 - in.u32()));
        }
        return targets;
    }

    /** A block's type is a type's index, or else one byte that reads as a negative number. */
    private List<ValueType> readBlockResults() {
        int encoded = (int) in.s64();
        if (encoded < 0) {
            int code = encoded & 0x7F;
            return code == NO_RESULT ? List.of() : List.of(ValueType.ofCode(code));
        }
        FunctionType blockType = module.typeSection().getType(encoded);
        if (!blockType.params().isEmpty()) {
            throw new IllegalArgumentException("no prepared module has a block with parameters");
        }
        return ValueType.of(blockType.returns());
    }

    private List<ValueType> pop(int count) {
        List<ValueType> top = operands.subList(operands.size() - count, operands.size());
        List<ValueType> popped = List.copyOf(top);
        top.clear();
        return popped;
    }

    private FunctionType typeOf(int function) {
        int imports = module.importSection().importCount();
        return function < imports
                ? module.typeSection()
                        .getType(((FunctionImport) module.importSection().getImport(function)).typeIndex())
                : module.functionSection().getFunctionType(function - imports, module.typeSection());
    }
}
