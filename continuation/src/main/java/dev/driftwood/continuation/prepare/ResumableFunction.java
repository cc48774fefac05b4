package dev.driftwood.continuation.prepare;

import static dev.driftwood.wasm.binary.Opcodes.BLOCK;
import static dev.driftwood.wasm.binary.Opcodes.BR;
import static dev.driftwood.wasm.binary.Opcodes.BR_IF;
import static dev.driftwood.wasm.binary.Opcodes.BR_TABLE;
import static dev.driftwood.wasm.binary.Opcodes.CALL_INDIRECT;
import static dev.driftwood.wasm.binary.Opcodes.DROP;
import static dev.driftwood.wasm.binary.Opcodes.ELSE;
import static dev.driftwood.wasm.binary.Opcodes.END;
import static dev.driftwood.wasm.binary.Opcodes.GLOBAL_GET;
import static dev.driftwood.wasm.binary.Opcodes.GLOBAL_SET;
import static dev.driftwood.wasm.binary.Opcodes.I32_ADD;
import static dev.driftwood.wasm.binary.Opcodes.I32_EQZ;
import static dev.driftwood.wasm.binary.Opcodes.I32_LT_U;
import static dev.driftwood.wasm.binary.Opcodes.I32_SUB;
import static dev.driftwood.wasm.binary.Opcodes.IF;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_GET;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_SET;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_TEE;
import static dev.driftwood.wasm.binary.Opcodes.LOOP;
import static dev.driftwood.wasm.binary.Opcodes.RETURN;
import static dev.driftwood.wasm.binary.ValueType.I32;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.prepare.UnwindTransform.ControlGlobals;
import dev.driftwood.wasm.binary.ControlBlock;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.FunctionEncoder;
import dev.driftwood.wasm.binary.LiveLocals;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.OperandStack;
import dev.driftwood.wasm.binary.TypedInstruction;
import dev.driftwood.wasm.binary.ValueType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Rewrites one function for the {@link UnwindTransform}, by its {@link ResumePlan}. While nothing pauses, the function
 * only tests the flag at its start, at the start of each loop that has sites, and after each site. Before each site it
 * sets the depth.
 *
 * <p>A branch cannot arrive where operands are waiting, so those are kept in new locals across each place that the plan
 * jumps to. The arguments of a call need not be saved, because the callee restores its own parameters. A frame is:
 *
 * <pre>
 * | site (4) | each local that is live after any site, in order (4 or 8 each) |
 * </pre>
 */
final class ResumableFunction {
    /** The JVM engine cannot split a table of thousands. So a table's last target has another, for the sites after it. */
    private static final int MAX_TABLE_SITES = 128;

    private record Relay(ResumePlan.Region region, int from) {}

    private record Place(int position, ValueType type) {}

    private final DecodedFunction function;
    private final Predicate<TypedInstruction> isSite;
    private final ControlGlobals globals;
    private final ResumePlan plan;
    private final FunctionEncoder out;

    /** A branch to this carries the number of a site, and saves the frame. */
    private final ControlBlock unwind = ControlBlock.label(I32);

    /** The new locals: for operands that wait, by their height, and for arguments, by their position. */
    private final Map<Place, Integer> waiting = new LinkedHashMap<>();

    private final Map<Place, Integer> arguments = new LinkedHashMap<>();
    private final int tableIndex;
    private final int frameAddress;

    /** The size of this frame and its callers'. It is not saved, because winding the stack up works it out again. */
    private final int depth;

    private final Map<ControlBlock, Relay> relays = new HashMap<>();
    private final BitSet saved;
    private int nextSite;

    ResumableFunction(DecodedFunction function, Predicate<TypedInstruction> isSite, ControlGlobals globals) {
        this.function = function;
        this.isSite = isSite;
        this.globals = globals;
        this.plan = new ResumePlan(function, isSite);
        this.out = new FunctionEncoder(function);
        this.tableIndex = out.addLocal(I32);
        this.frameAddress = out.addLocal(I32);
        this.depth = out.addLocal(I32);
        this.saved = LiveLocals.afterAny(function, isSite);
        for (TypedInstruction instruction : function.instructions()) {
            if (isSite.test(instruction)) {
                localsForOperandsOf(instruction, instruction.block());
                saved.set(tableIndex, saved.get(tableIndex) || instruction.opcode() == CALL_INDIRECT);
            } else if (Opcodes.opensBlock(instruction.opcode()) && plan.hasSites(instruction.block())) {
                localsForOperandsOf(instruction, instruction.block().parent());
            }
        }
        waiting.values().forEach(saved::set);
    }

    ByteString encode() {
        out.op(GLOBAL_GET, globals.depth()).constant(frameBytes()).op(I32_ADD).op(LOCAL_SET, depth);
        out.open(BLOCK, unwind);
        openRegion(function.body());
        for (TypedInstruction instruction : function.instructions()) {
            if (isSite.test(instruction)) {
                encodeSite(instruction);
            } else if (plan.hasSites(instruction.block())) {
                encodeAroundSites(instruction);
            } else {
                out.copy(instruction);
            }
        }
        out.end();
        saveFrame();
        return out.zeros(function.signature().results()).finish();
    }

    private void encodeSite(TypedInstruction call) {
        List<Integer> operands = localsForOperandsOf(call, call.block());
        popInto(operands);
        arrive();
        out.op(LOCAL_GET, depth).op(GLOBAL_SET, globals.depth());
        push(operands);
        out.copy(call);
        out.constant(nextSite++)
                .op(GLOBAL_GET, globals.flag())
                .branch(BR_IF, unwind)
                .op(DROP);
    }

    private void encodeAroundSites(TypedInstruction instruction) {
        ControlBlock block = instruction.block();
        switch (instruction.opcode()) {
            case BLOCK -> popInto(localsWaitingFor(block));
            case LOOP -> {
                popInto(localsWaitingFor(block));
                arrive();
                out.open(LOOP, block);
                openRegion(block);
            }
            case IF -> {
                if (!localsWaitingFor(block).isEmpty()) {
                    List<Integer> operands = localsForOperandsOf(instruction, block.parent());
                    popInto(operands);
                    out.op(LOCAL_GET, operands.getLast());
                }
                out.op(I32_EQZ).branch(BR_IF, plan.firstArmOf(block));
            }
            case ELSE -> out.branch(BR, block).end();
            case END -> {
                if (block.equals(function.body())) {
                    out.op(RETURN);
                } else {
                    closeBlock(block);
                }
            }
            default -> out.copy(instruction);
        }
    }

    /** Puts the operands that waited for the block back beneath its results. */
    private void closeBlock(ControlBlock block) {
        out.end();
        List<Integer> beneath = localsWaitingFor(block);
        if (!beneath.isEmpty()) {
            List<Integer> results = localsFor(arguments, 0, block.results());
            popInto(results);
            push(beneath);
            push(results);
        }
    }

    private void openRegion(ControlBlock block) {
        ResumePlan.Region region = plan.regionOf(block);
        region.blocks().reversed().forEach(inner -> out.open(BLOCK, inner));
        out.op(GLOBAL_GET, globals.flag()).open(IF, ControlBlock.label());
        if (block.isLoop()) {
            // Otherwise a compiler would keep the arguments of each turn's last call for the next turn.
            arguments.forEach((place, local) -> out.zeros(List.of(place.type())).op(LOCAL_SET, local));
        } else {
            restoreFrame();
        }
        dispatch(region, 0);
        out.end();
    }

    /** Branches to the site that was saved, which is not before this one of the region. */
    private void dispatch(ResumePlan.Region region, int from) {
        List<ControlBlock> all = region.targets();
        List<ControlBlock> table = all.subList(from, Math.min(all.size(), from + MAX_TABLE_SITES));
        int rest = from + table.size();
        while (rest < all.size() && all.get(rest).equals(table.getLast())) {
            rest++;
        }
        if (rest < all.size()) {
            relays.put(table.getLast(), new Relay(region, rest));
        }
        if (table.size() == 1) {
            out.branch(BR, table.getFirst());
        } else {
            pushSavedSite();
            out.constant(region.firstSite() + from).op(I32_SUB).branch(BR_TABLE, table);
        }
    }

    /** Closes the block that ends before a site or a loop. */
    private void arrive() {
        Relay relay = relays.remove(out.innermost());
        out.end();
        if (relay != null) {
            var here = ControlBlock.label();
            out.op(GLOBAL_GET, globals.flag()).open(IF, here);
            pushSavedSite();
            out.constant(relay.region.firstSite() + relay.from).op(I32_LT_U).branch(BR_IF, here);
            dispatch(relay.region, relay.from);
            out.end();
        }
    }

    /** The top stays at this function's frame until the callee takes its own. */
    private void pushSavedSite() {
        out.op(GLOBAL_GET, globals.top()).load(I32, 0);
    }

    /** The number of the site is on the stack. */
    private void saveFrame() {
        out.op(LOCAL_SET, frameAddress).op(GLOBAL_GET, globals.top()).op(LOCAL_GET, frameAddress);
        out.store(I32, 0).op(GLOBAL_GET, globals.top()).op(LOCAL_TEE, frameAddress);
        int offset = I32.bytes();
        for (int local : saved.stream().toArray()) {
            out.op(LOCAL_GET, frameAddress).op(LOCAL_GET, local).store(out.typeOfLocal(local), offset);
            offset += out.typeOfLocal(local).bytes();
        }
        out.constant(offset).op(I32_ADD).op(GLOBAL_SET, globals.top());
    }

    private int frameBytes() {
        return I32.bytes()
                + saved.stream().map(local -> out.typeOfLocal(local).bytes()).sum();
    }

    private void restoreFrame() {
        out.op(GLOBAL_GET, globals.top()).constant(frameBytes()).op(I32_SUB);
        out.op(LOCAL_TEE, frameAddress).op(GLOBAL_SET, globals.top());
        int offset = I32.bytes();
        for (int local : saved.stream().toArray()) {
            out.op(LOCAL_GET, frameAddress).load(out.typeOfLocal(local), offset).op(LOCAL_SET, local);
            offset += out.typeOfLocal(local).bytes();
        }
    }

    /** One for each operand of the enclosing block at this instruction, from the bottom up. */
    private List<Integer> localsForOperandsOf(TypedInstruction instruction, ControlBlock enclosing) {
        boolean isIndirect = instruction.opcode() == CALL_INDIRECT;
        List<ValueType> taken = instruction.stack().top(instruction.operands());
        var locals =
                new ArrayList<>(localsWaitingIn(enclosing, instruction.stack().pop(taken.size())));
        locals.addAll(localsFor(arguments, 0, isIndirect ? taken.subList(0, taken.size() - 1) : taken));
        if (isIndirect) {
            locals.add(tableIndex);
        }
        return locals;
    }

    private List<Integer> localsWaitingFor(ControlBlock block) {
        return localsWaitingIn(block.parent(), block.base());
    }

    private List<Integer> localsWaitingIn(ControlBlock block, OperandStack stack) {
        int bottom = block.base().height();
        return localsFor(waiting, bottom, stack.top(stack.height() - bottom));
    }

    private List<Integer> localsFor(Map<Place, Integer> pool, int firstPosition, List<ValueType> types) {
        var locals = new ArrayList<Integer>();
        for (ValueType type : types) {
            locals.add(pool.computeIfAbsent(new Place(firstPosition + locals.size(), type), _ -> out.addLocal(type)));
        }
        return locals;
    }

    private void popInto(List<Integer> locals) {
        locals.reversed().forEach(local -> out.op(LOCAL_SET, local));
    }

    private void push(List<Integer> locals) {
        locals.forEach(local -> out.op(LOCAL_GET, local));
    }
}
