package dev.driftwood.wasm.binary;

import static dev.driftwood.wasm.binary.Opcodes.BLOCK;
import static dev.driftwood.wasm.binary.Opcodes.BR;
import static dev.driftwood.wasm.binary.Opcodes.BR_IF;
import static dev.driftwood.wasm.binary.Opcodes.BR_TABLE;
import static dev.driftwood.wasm.binary.Opcodes.CALL;
import static dev.driftwood.wasm.binary.Opcodes.CALL_INDIRECT;
import static dev.driftwood.wasm.binary.Opcodes.CATCH;
import static dev.driftwood.wasm.binary.Opcodes.CATCH_ALL;
import static dev.driftwood.wasm.binary.Opcodes.DELEGATE;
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
import static dev.driftwood.wasm.binary.Opcodes.RETHROW;
import static dev.driftwood.wasm.binary.Opcodes.RETURN;
import static dev.driftwood.wasm.binary.Opcodes.SELECT;
import static dev.driftwood.wasm.binary.Opcodes.SELECT_TYPED;
import static dev.driftwood.wasm.binary.Opcodes.THROW;
import static dev.driftwood.wasm.binary.Opcodes.TRY;
import static dev.driftwood.wasm.binary.Opcodes.UNREACHABLE;
import static dev.driftwood.wasm.binary.WasmDecoder.require;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import run.endive.wasm.types.OpCode;

/**
 * Validates one function, and makes its {@link DecodedFunction}. It does not recurse, since a {@code switch} nests a block
 * for each of its cases.
 *
 * <p>This is part of the sandbox's wall. One reading of the bytes both checks an instruction and yields it, so whoever
 * translates a decoded function translates exactly what was checked, and trusts no other validator.
 */
final class FunctionDecoder {
    /** The limits that browsers have agreed on. */
    private static final int MAX_LOCALS = 50_000;

    private static final int MAX_TABLE_TARGETS = 65_520;

    private static final List<ValueType> NONE = List.of();
    private static final List<ValueType> ONE_I32 = List.of(ValueType.I32);

    private final ModuleDeclarations module;
    private final Signature signature;
    private final WasmDecoder in;
    private final List<ValueType> locals;
    private final List<TypedInstruction> instructions = new ArrayList<>();
    private final ControlBlock body;
    private final TypeChecker types;
    private boolean hasDeadCode;

    /** Of the instruction that is being read: its first byte, its position, and the operands that it finds. */
    private int opcode;

    private int start;
    private OperandStack before = OperandStack.EMPTY;

    FunctionDecoder(ModuleDeclarations module, Signature signature, ByteString code) {
        this.module = module;
        this.signature = signature;
        this.in = new WasmDecoder(UnsafeByteOperations.unsafeWrap(code.toByteArray()));
        this.locals = new ArrayList<>(signature.parameters());
        this.body = new ControlBlock(
                BLOCK, ControlBlock.NO_RESULT, Signature.giving(signature.results()), OperandStack.EMPTY, null);
        this.types = new TypeChecker(body);
    }

    DecodedFunction decode() {
        for (int groups = in.u32(); groups > 0; groups--) {
            int count = in.u32();
            require(count <= MAX_LOCALS - locals.size(), "a function has over " + MAX_LOCALS + " locals");
            locals.addAll(Collections.nCopies(count, ValueType.ofCode(in.u8())));
        }
        while (types.isInFunction()) {
            start = in.position();
            opcode = in.u8();
            before = types.stack();
            readControl();
        }
        require(!in.hasMore(), "a function has bytes after its end");
        return new DecodedFunction(signature, locals, body, instructions, hasDeadCode);
    }

    private void readControl() {
        switch (opcode) {
            case BLOCK, LOOP, IF, TRY -> open();
            case ELSE, CATCH, CATCH_ALL -> divide();
            case END, DELEGATE -> close();
            case BR -> jump(List.of(types.blockAt(in.u32())), NONE);
            case BR_IF -> {
                ControlBlock target = types.blockAt(in.u32());
                types.pop(ONE_I32);
                types.pop(target.carried());
                types.push(target.carried());
                add(0, List.of(target), 1, NONE);
            }
            case BR_TABLE -> jump(readTable(), ONE_I32);
            case RETURN -> {
                types.pop(signature.results());
                exit(0, List.of(), 0);
            }
            case UNREACHABLE -> exit(0, List.of(), 0);
            case THROW -> {
                int tag = in.u32();
                types.pop(module.tag(tag));
                exit(tag, List.of(), module.tag(tag).size());
            }
            case RETHROW -> {
                int depth = in.u32();
                require(types.partAt(depth) == CATCH || types.partAt(depth) == CATCH_ALL, "a rethrow names no catch");
                exit(0, List.of(types.blockAt(depth)), 0);
            }
            default -> readPlain();
        }
    }

    private void readPlain() {
        switch (opcode) {
            case CALL -> {
                int function = in.u32();
                Signature callee = module.signatureOf(function);
                plain(function, callee.parameters(), callee.results());
            }
            case CALL_INDIRECT -> {
                int type = in.u32();
                int table = in.u32();
                require(module.typeOfTable(table) == ValueType.FUNCREF, "a call names no table of functions");
                var taken = new ArrayList<>(module.type(type).parameters());
                taken.add(ValueType.I32);
                plain(
                        TypedInstruction.indices(type, table),
                        taken,
                        module.type(type).results());
            }
            case LOCAL_GET, LOCAL_SET, LOCAL_TEE -> {
                int index = in.u32();
                require(index < locals.size(), "it names a local that does not exist");
                List<ValueType> type = List.of(locals.get(index));
                plain(index, opcode == LOCAL_GET ? NONE : type, opcode == LOCAL_SET ? NONE : type);
            }
            case GLOBAL_GET, GLOBAL_SET -> {
                int index = in.u32();
                List<ValueType> type = List.of(module.typeOfGlobal(index));
                require(opcode == GLOBAL_GET || module.isMutable(index), "it sets a constant global");
                plain(index, opcode == GLOBAL_GET ? NONE : type, opcode == GLOBAL_SET ? NONE : type);
            }
            case NOP -> plain(0, NONE, NONE);
            case DROP -> {
                types.popAny();
                add(0, List.of(), 1, NONE);
            }
            case SELECT -> select();
            case SELECT_TYPED -> {
                require(
                        in.u32() == 1 && ValueType.isCode(in.peek()),
                        "it uses an unsupported form of the instruction SELECT_T");
                ValueType type = ValueType.ofCode(in.u8());
                plain(0, List.of(type, type, ValueType.I32), List.of(type));
            }
            case Opcodes.VECTOR_PREFIX -> {
                VectorOpcode vector = VectorOpcodes.numbered(in.u32());
                require(!vector.accessesMemory() || module.hasMemory(), "it uses a memory that does not exist");
                opcode = vector.opcode();
                plain(vector.readImmediate(in), vector.parameters(), vector.results());
            }
            case Opcodes.REF_IS_NULL -> {
                ValueType type = types.popAny();
                require(type == null || type.isReference(), "an operand has the wrong type");
                types.push(ONE_I32);
                add(0, List.of(), 1, ONE_I32);
            }
            default -> readShaped();
        }
    }

    private void readShaped() {
        opcode = Opcodes.readOpcode(opcode, in);
        if (opcode == Opcodes.REF_NULL || opcode == Opcodes.REF_FUNC || Opcodes.isOnTableOrSegment(opcode)) {
            var instruction = ReferenceInstruction.read(OpCode.byOpCode(opcode), in, module);
            plain(instruction.indices(), instruction.parameters(), instruction.results());
        } else {
            Opcodes.Shape shape = Opcodes.shapeOf(opcode);
            require(!shape.needsMemory() || module.hasMemory(), "it uses a memory that does not exist");
            plain(shape.readImmediate(in), shape.parameters(), shape.results());
        }
    }

    private void select() {
        types.pop(ONE_I32);
        ValueType second = types.popAny();
        ValueType first = types.popAny();
        require(first == null || second == null || first == second, "a select's operands have different types");
        ValueType type = first == null ? second : first;
        if (type == null) {
            types.pushUnknown();
            hasDeadCode = true;
        } else {
            require(!type.isReference(), "a select of references names no type");
            types.push(List.of(type));
            add(0, List.of(), 3, List.of(type));
        }
    }

    private void open() {
        boolean isShort = in.peek() == Opcodes.NO_RESULT || ValueType.isCode(in.peek());
        int type = isShort ? in.u8() - 0x80 : in.s32();
        Signature blockType = !isShort
                ? module.type(type)
                : Signature.giving(type == ControlBlock.NO_RESULT ? NONE : List.of(ValueType.ofCode(type + 0x80)));
        List<ValueType> taken = opcode == IF ? ONE_I32 : NONE;
        types.pop(taken);
        types.pop(blockType.parameters());
        types.open(opcode, new ControlBlock(opcode, type, blockType, types.stack(), types.blockAt(0)));
        types.push(blockType.parameters());
        add(0, List.of(), taken.size(), NONE);
    }

    private void divide() {
        int part = types.partAt(0);
        require(opcode == ELSE ? part == IF : part == TRY || part == CATCH, "an else or a catch is out of place");
        int tag = opcode == CATCH ? in.u32() : 0;
        List<ValueType> caught = opcode == CATCH ? module.tag(tag) : NONE;
        types.blockAt(0).hasElse |= opcode == ELSE;
        addBoundary(tag, List.of(), caught);
        types.divide(opcode);
        types.push(opcode == ELSE ? types.blockAt(0).parameters() : caught);
    }

    private void close() {
        require(opcode == END || types.partAt(0) == TRY, "a delegate is out of place");
        require(
                types.partAt(0) != IF
                        || types.blockAt(0).results().equals(types.blockAt(0).parameters()),
                "an if with a result has no else");
        addBoundary(0, opcode == END ? List.of() : List.of(types.blockAt(Math.incrementExact(in.u32()))), NONE);
        types.close();
    }

    private List<ControlBlock> readTable() {
        int count = in.u32();
        require(count <= MAX_TABLE_TARGETS, "a br_table has over " + MAX_TABLE_TARGETS + " targets");
        var targets = new ArrayList<ControlBlock>();
        for (int i = 0; i <= count; i++) {
            targets.add(types.blockAt(in.u32()));
        }
        return targets;
    }

    private void jump(List<ControlBlock> targets, List<ValueType> taken) {
        types.pop(taken);
        for (ControlBlock target : targets) {
            require(
                    target.carried().size() == targets.getLast().carried().size(),
                    "the targets of a br_table take different numbers of values");
            types.peek(target.carried());
        }
        exit(0, targets, taken.size());
    }

    private void exit(int immediate, List<ControlBlock> targets, int operands) {
        add(immediate, targets, operands, NONE);
        types.exit();
    }

    private void plain(long immediate, List<ValueType> taken, List<ValueType> results) {
        types.pop(taken);
        types.push(results);
        add(immediate, List.of(), taken.size(), results);
    }

    private void add(long immediate, List<ControlBlock> targets, int operands, List<ValueType> results) {
        if (types.isInDeadBlock() || types.hasExited()) {
            hasDeadCode = true;
        } else {
            instructions.add(new TypedInstruction(
                    opcode, immediate, types.blockAt(0), targets, before, operands, results, false, in.since(start)));
        }
    }

    /** For an instruction that divides or closes the innermost block, which is kept even if it follows a jump. */
    private void addBoundary(int immediate, List<ControlBlock> targets, List<ValueType> results) {
        if (!types.isInDeadBlock()) {
            ControlBlock block = types.blockAt(0);
            OperandStack stack = types.hasExited() ? block.base() : before;
            instructions.add(new TypedInstruction(
                    opcode, immediate, block, targets, stack, 0, results, types.hasExited(), in.since(start)));
        }
    }
}
