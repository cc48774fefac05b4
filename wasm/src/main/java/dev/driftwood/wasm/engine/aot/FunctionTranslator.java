package dev.driftwood.wasm.engine.aot;

import static java.util.stream.Collectors.joining;

import dev.driftwood.wasm.binary.ControlBlock;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.TypedInstruction;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.engine.StackFrameCost;
import dev.driftwood.wasm.engine.aot.CStatement.Assignment;
import dev.driftwood.wasm.engine.aot.CStatement.Jump;
import dev.driftwood.wasm.engine.aot.CStatement.Other;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import run.endive.wasm.types.OpCode;

/**
 * Translates one function, whose decoder has checked every operand, to C, in the terms of {@code binding.h}. Blocks become labels, and nothing nests.
 *
 * <p>Code can run for ever only by jumping backwards or by calling, so there is a poll at the start of every loop, and on
 * entering every function that calls. It can also run for hours without either, so there is one after each copy or fill,
 * and on leaving any function that is long or that calls.
 */
final class FunctionTranslator {
    /** The most instructions that may run, for each instruction of a caller, without a poll. */
    private static final int SHORT_INSTRUCTIONS = 500;

    private final ModuleDeclarations module;
    private final CPrototypes prototypes;
    private final DecodedFunction function;
    private final List<CStatement> statements = new ArrayList<>();
    private final COperandStack stack = new COperandStack(statements);

    /** Only the blocks that something jumps to have labels. */
    private final Map<ControlBlock, String> labels = new HashMap<>();

    private final Map<ControlBlock, String> elseLabels = new HashMap<>();

    FunctionTranslator(ModuleDeclarations module, CPrototypes prototypes, DecodedFunction function) {
        this.module = module;
        this.prototypes = prototypes;
        this.function = function;
    }

    /** Returns its definition. */
    String translate(int index) {
        function.instructions().forEach(instruction -> instruction.targets().forEach(this::labelOf));
        var nanChecks = new NanChecks(function);
        for (int place = 0; place < function.instructions().size(); place++) {
            ValueType format = nanChecks.formatAt(place);
            if (format == null) {
                translateControl(function.instructions().get(place));
            } else {
                makeCanonical(function.instructions().get(place), format, nanChecks.isResultExposed(place, format));
            }
        }
        int weight = StackFrameCost.of(function);
        boolean calls = weight > 0;
        String kind = calls ? "" : "_LEAF";
        String lastPoll = calls || function.instructions().size() > SHORT_INSTRUCTIONS ? "DW_POLL; " : "";
        List<ValueType> results = function.signature().results();
        String returned = CPrototypes.pack(results, stack.pop(results.size()));
        statements.add(new Other(lastPoll + "DW_LEAVE" + kind + "; return " + returned + "; DW_TRAPS;"));
        BoundsCheckOptimizer.combine(statements);

        var c = new StringBuilder(prototypes.headOf(index)).append(" {\n");
        IntStream.range(0, function.signature().parameters().size())
                .forEach(parameter -> stack.variables().remove(local(parameter)));
        stack.variables().forEach((name, type) -> c.append(COperandStack.cType(type) + " " + name + " = {0}; "));
        c.append("DW_ENTER" + kind + "(" + index + ", " + weight + ");\n");
        statements.forEach(statement -> c.append(statement.c()).append('\n'));
        return c.append("}\n").toString();
    }

    /** The comparison has been translated already, and clang drops it. */
    private void makeCanonical(TypedInstruction choice, ValueType format, boolean isNeeded) {
        String value = stack.pop(choice.operands()).getFirst();
        ValueType type = choice.results().getFirst();
        String macro = "DW_CANONICAL_" + format + (type == ValueType.V128 ? "_LANES" : "");
        statements.add(Assignment.of(stack.pushSlot(type), isNeeded ? macro + "(" + value + ")" : value));
    }

    private void translateControl(TypedInstruction instruction) {
        ControlBlock block = instruction.block();
        switch (instruction.opcode()) {
            case Opcodes.BLOCK, Opcodes.LOOP -> {
                stack.moveAllToSlots();
                if (block.isLoop() && labels.containsKey(block)) {
                    statements.add(new CStatement.Label(labelOf(block), true));
                }
            }
            case Opcodes.IF -> {
                String condition = stack.pop();
                stack.moveAllToSlots();
                String otherwise = block.hasElse()
                        ? elseLabels.computeIfAbsent(block, _ -> "E" + elseLabels.size())
                        : labelOf(block);
                statements.add(new Jump("if (!" + condition + ") goto " + otherwise + ";", List.of(otherwise), null));
            }
            case Opcodes.ELSE -> {
                if (!instruction.followsExit()) {
                    jump(block);
                }
                stack.dropTo(block.base().height());
                statements.add(new CStatement.Label(String.valueOf(elseLabels.get(block)), false));
            }
            case Opcodes.END -> end(block, instruction.followsExit());
            case Opcodes.BR -> jump(instruction.targets().getFirst());
            case Opcodes.RETURN -> jump(function.body());
            case Opcodes.BR_IF -> jumpIf(stack.pop(), instruction.targets().getFirst());
            case Opcodes.BR_TABLE -> jumpByTable(stack.pop(), instruction.targets());
            case Opcodes.UNREACHABLE -> statements.add(new Other("DW_TRAP(UNREACHABLE);"));
            case Opcodes.CALL, Opcodes.CALL_INDIRECT -> call(instruction);
            default -> translateData(instruction);
        }
    }

    private void end(ControlBlock block, boolean followsExit) {
        if (!followsExit) {
            statements.addAll(movesTo(block, block.results()));
        }
        if (!block.isLoop() && labels.containsKey(block)) {
            statements.add(new CStatement.Label(labelOf(block), false));
        }
        stack.dropTo(block.base().height());
        block.results().forEach(stack::pushSlot);
    }

    private void jump(ControlBlock target) {
        statements.addAll(movesTo(target, target.carried()));
        statements.add(new Jump("goto " + labelOf(target) + ";", List.of(labelOf(target)), null));
    }

    private void jumpIf(String condition, ControlBlock target) {
        String c = "if (" + condition + ") " + carryingTo(target);
        statements.add(target.carried().isEmpty() ? new Jump(c, List.of(labelOf(target)), condition) : new Other(c));
    }

    private void jumpByTable(String index, List<ControlBlock> targets) {
        var cases = new LinkedHashMap<ControlBlock, StringBuilder>();
        cases.put(targets.getLast(), new StringBuilder("default: "));
        for (int i = 0; i < targets.size() - 1; i++) {
            if (!targets.get(i).equals(targets.getLast())) {
                cases.computeIfAbsent(targets.get(i), _ -> new StringBuilder()).append("case " + i + ": ");
            }
        }
        var c = new StringBuilder("switch (" + index + ") {\n");
        cases.forEach((target, numbers) ->
                c.append(numbers).append(carryingTo(target)).append('\n'));
        List<String> names = cases.keySet().stream().map(this::labelOf).toList();
        statements.add(targets.getLast().carried().isEmpty() ? new Jump(c + "}", names, null) : new Other(c + "}"));
    }

    private String carryingTo(ControlBlock target) {
        String jump = "goto " + labelOf(target) + ";";
        List<CStatement> moves = movesTo(target, target.carried());
        return moves.isEmpty()
                ? jump
                : moves.stream().map(CStatement::c).collect(joining(" ", "{ ", " " + jump + " }"));
    }

    /** Each value goes to a slot that is no higher than its own, so none is overwritten before it has been read. */
    private List<CStatement> movesTo(ControlBlock block, List<ValueType> types) {
        var moves = new ArrayList<CStatement>();
        List<String> values = stack.peek(types.size());
        for (int i = 0; i < types.size(); i++) {
            String slot = stack.slot(block.base().height() + i, types.get(i));
            if (!slot.equals(values.get(i))) {
                moves.add(Assignment.copy(slot, values.get(i)));
            }
        }
        return moves;
    }

    private void call(TypedInstruction instruction) {
        String guard = "";
        String callee;
        if (instruction.opcode() == Opcodes.CALL) {
            callee = prototypes.use(instruction.index());
        } else {
            String place = stack.pop();
            guard = "DW_CHECK_CALLEE(" + place + ", " + prototypes.signatureId(instruction.index()) + "); ";
            callee = "((" + prototypes.pointerType(instruction.index()) + ")dw_table[" + place + "].function)";
        }
        int count = instruction.operands() - (guard.isEmpty() ? 0 : 1);
        String call =
                stack.pop(count).stream().map(each -> ", " + each).collect(joining("", callee + "(instance", ")"));
        List<String> slots = instruction.results().stream().map(stack::pushSlot).toList();
        statements.add(new Other(guard + CPrototypes.unpack(instruction.results(), slots, call) + " DW_AFTER_CALL;"));
    }

    private void translateData(TypedInstruction instruction) {
        switch (instruction.opcode()) {
            case Opcodes.NOP, Opcodes.DROP -> stack.pop(instruction.operands());
            case Opcodes.LOCAL_GET -> stack.push(instruction.results().getFirst(), local(instruction.index()));
            case Opcodes.LOCAL_SET, Opcodes.LOCAL_TEE -> {
                String local = local(instruction.index());
                String value = stack.pop();
                stack.beforeChanging(local);
                statements.add(Assignment.copy(local, value));
                instruction.results().forEach(type -> stack.push(type, local));
            }
            case Opcodes.GLOBAL_GET -> {
                String slot = stack.pushSlot(instruction.results().getFirst());
                statements.add(Assignment.of(slot, global(instruction.index())));
            }
            case Opcodes.GLOBAL_SET -> statements.add(Assignment.of(global(instruction.index()), stack.pop()));
            case Opcodes.SELECT, Opcodes.SELECT_TYPED -> {
                List<String> of = stack.pop(3);
                String slot = stack.pushSlot(instruction.results().getFirst());
                statements.add(Assignment.of(slot, of.get(2) + " ? " + of.get(0) + " : " + of.get(1)));
            }
            default -> {
                if (instruction.isVector()) {
                    statements.addAll(CVectorOperators.apply(instruction, stack));
                } else {
                    translateShaped(instruction, Opcodes.shapeOf(instruction.opcode()));
                }
            }
        }
    }

    private void translateShaped(TypedInstruction instruction, Opcodes.Shape shape) {
        OpCode opcode = shape.opcode();
        List<String> operands = stack.pop(instruction.operands());
        if (operands.isEmpty() && opcode != OpCode.MEMORY_SIZE) {
            ValueType type = shape.results().getFirst();
            stack.push(type, COperandStack.constant(type, instruction.immediate()));
            return;
        }
        String result =
                shape.results().isEmpty() ? "" : stack.pushSlot(shape.results().getFirst());
        statements.add(
                switch (opcode) {
                    case MEMORY_SIZE -> Assignment.of(result, "instance->pages");
                    case MEMORY_GROW -> new Other(result + " = DW_GROW(" + operands.getFirst() + "); DW_AFTER_CALL;");
                    case MEMORY_COPY -> new Other("DW_COPY(" + String.join(", ", operands) + "); DW_POLL;");
                    case MEMORY_FILL -> new Other("DW_FILL(" + String.join(", ", operands) + "); DW_POLL;");
                    default ->
                        shape.accessesMemory()
                                ? access(opcode.name(), result, operands, instruction.immediate())
                                : COperators.apply(opcode, result, operands);
                });
    }

    /** The name is such as {@code F64_STORE} or {@code I64_LOAD16_S}. */
    private static CStatement access(String name, String result, List<String> operands, long offset) {
        boolean isLoad = !result.isEmpty();
        String narrowed = name.substring((isLoad ? "I32_LOAD" : "I32_STORE").length());
        String bits = narrowed.isEmpty() ? name.substring(1, 3) : narrowed.split("_", 2)[0];
        char kind = name.startsWith("F") ? 'f' : name.endsWith("_S") ? 's' : 'u';
        String value = isLoad ? result : operands.getLast();
        return new CStatement.Access(isLoad, value, kind, Integer.parseInt(bits), operands.getFirst(), offset);
    }

    private String labelOf(ControlBlock block) {
        return labels.computeIfAbsent(block, _ -> "B" + labels.size());
    }

    private String local(int index) {
        return stack.local(index, function.locals().get(index));
    }

    private String global(int index) {
        return "instance->globals[" + index + "].as_" + COperandStack.cType(module.typeOfGlobal(index));
    }
}
