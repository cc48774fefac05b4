package dev.driftwood.continuation.prepare;

import static dev.driftwood.wasm.binary.Opcodes.BLOCK;
import static dev.driftwood.wasm.binary.Opcodes.BR;
import static dev.driftwood.wasm.binary.Opcodes.BR_IF;
import static dev.driftwood.wasm.binary.Opcodes.CATCH;
import static dev.driftwood.wasm.binary.Opcodes.CATCH_ALL;
import static dev.driftwood.wasm.binary.Opcodes.DELEGATE;
import static dev.driftwood.wasm.binary.Opcodes.END;
import static dev.driftwood.wasm.binary.Opcodes.GLOBAL_GET;
import static dev.driftwood.wasm.binary.Opcodes.GLOBAL_SET;
import static dev.driftwood.wasm.binary.Opcodes.I32_NE;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_GET;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_SET;
import static dev.driftwood.wasm.binary.Opcodes.RETHROW;
import static dev.driftwood.wasm.binary.Opcodes.RETURN;
import static dev.driftwood.wasm.binary.Opcodes.THROW;
import static dev.driftwood.wasm.binary.Opcodes.TRY;
import static dev.driftwood.wasm.binary.Opcodes.UNREACHABLE;
import static dev.driftwood.wasm.binary.ValueType.I32;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.ControlBlock;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.FunctionEncoder;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.TypedInstruction;
import dev.driftwood.wasm.engine.Guest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import run.endive.wasm.types.SectionId;

/**
 * Turns WebAssembly's exceptions, which clang makes of {@code setjmp} and {@code longjmp}, into plain branches. Neither
 * the engines nor the {@link UnwindTransform} then know of them, so a handler moves with its function like any other code.
 *
 * <p>Two new globals hold the exception that is being thrown: its tag's index plus one, and the one {@code i32} that it
 * may carry. After each call that may throw, a function branches to its innermost handler if the first is not zero. If it
 * has none, it returns, and {@code _start} traps.
 *
 * <pre>
 * try $t                 block $t
 *   call $f                block $handler   call $f; br_if $handler (thrown); br $t   end
 * catch $tag               block $next      br_if $next (thrown != $tag); take it; a; br $t   end
 *   a                      br $outer_handler
 * end                    end
 * </pre>
 */
final class ExceptionLowering {
    /** The locals in which a {@code catch} keeps its exception, in case it is thrown again. */
    private record Caught(int tag, int payload) {}

    private final DecodedFunction function;
    private final TransitiveCallers throwing;
    private final FunctionEncoder out;
    private final int thrownTag;
    private final int thrownPayload;

    /** Where an exception goes from the part of each block that is being written. */
    private final Map<ControlBlock, ControlBlock> handlers = new HashMap<>();

    private final Map<ControlBlock, Caught> caught = new HashMap<>();

    /** By the number of {@code catch} clauses that are open, since only those that are nested need different locals. */
    private final List<Caught> caughtLocals = new ArrayList<>();

    private ExceptionLowering(DecodedFunction function, TransitiveCallers throwing, int firstNewGlobal) {
        this.function = function;
        this.throwing = throwing;
        this.out = new FunctionEncoder(function);
        this.thrownTag = firstNewGlobal;
        this.thrownPayload = firstNewGlobal + 1;
    }

    /** The module must be valid, and nothing may call {@code _start}. */
    static BinaryModule apply(BinaryModule module) {
        var declarations = ModuleDeclarations.of(module);
        var bodies = new ArrayList<>(module.bodies());
        var throwing = new TransitiveCallers(declarations, bodies, List.of(), each -> each.opcode() == THROW);
        int start = declarations.exportedFunction(Guest.ENTRY_POINT);
        for (int body = 0; body < bodies.size(); body++) {
            int index = declarations.importCount() + body;
            var function = DecodedFunction.of(declarations, index, bodies.get(body));
            var lowering = new ExceptionLowering(function, throwing, declarations.globalCount());
            if (throwing.contains(index) || function.instructions().stream().anyMatch(each -> each.opcode() == TRY)) {
                bodies.set(body, lowering.encode(index == start));
            } else {
                // This drops the code that can never run, which may still have such instructions.
                bodies.set(body, lowering.encodeUnchanged());
            }
        }
        return module.without(SectionId.TAG).withMoreGlobals(List.of(I32, I32)).withBodies(bodies);
    }

    private ByteString encodeUnchanged() {
        function.beforeItsEnd().forEach(out::copy);
        return out.finish();
    }

    private ByteString encode(boolean isOutermost) {
        openHandlerFor(function.body());
        function.beforeItsEnd().forEach(this::lower);
        out.op(RETURN).end();
        return (isOutermost
                        ? out.op(UNREACHABLE)
                        : out.zeros(function.signature().results()))
                .finish();
    }

    private void lower(TypedInstruction instruction) {
        ControlBlock block = instruction.block();
        switch (instruction.opcode()) {
            case TRY -> {
                out.open(BLOCK, block);
                openHandlerFor(block);
            }
            case CATCH, CATCH_ALL -> beginCatch(instruction);
            case DELEGATE -> endTry(block, handlerIn(instruction.targets().getFirst()));
            case END -> {
                boolean isTry =
                        caught.remove(block) != null || !handlerIn(block).equals(handlerIn(block.parent()));
                if (isTry) {
                    endTry(block, handlerIn(block.parent()));
                } else {
                    out.end();
                }
            }
            case THROW -> {
                if (instruction.operands() > 0) {
                    out.op(GLOBAL_SET, thrownPayload);
                }
                out.constant(instruction.index() + 1).op(GLOBAL_SET, thrownTag).branch(BR, handlerIn(block));
            }
            case RETHROW -> {
                Caught again =
                        Objects.requireNonNull(caught.get(instruction.targets().getFirst()));
                out.op(LOCAL_GET, again.payload).op(GLOBAL_SET, thrownPayload);
                out.op(LOCAL_GET, again.tag).op(GLOBAL_SET, thrownTag).branch(BR, handlerIn(block));
            }
            default -> {
                out.copy(instruction);
                if (Opcodes.opensBlock(instruction.opcode())) {
                    handlers.put(block, handlerIn(block.parent()));
                } else if (throwing.areCalledBy(instruction)) {
                    out.op(GLOBAL_GET, thrownTag).branch(BR_IF, handlerIn(block));
                }
            }
        }
    }

    private void openHandlerFor(ControlBlock block) {
        var handler = ControlBlock.label();
        handlers.put(block, handler);
        out.open(BLOCK, handler);
    }

    private void beginCatch(TypedInstruction clause) {
        ControlBlock block = clause.block();
        handlers.put(block, handlerIn(block.parent()));
        var next = ControlBlock.label();
        out.branch(BR, block).end().open(BLOCK, next);
        if (clause.opcode() == CATCH) {
            out.op(GLOBAL_GET, thrownTag)
                    .constant(clause.index() + 1)
                    .op(I32_NE)
                    .branch(BR_IF, next);
        }
        caught.remove(block);
        if (caughtLocals.size() == caught.size()) {
            caughtLocals.add(new Caught(out.addLocal(I32), out.addLocal(I32)));
        }
        Caught locals = caughtLocals.get(caught.size());
        caught.put(block, locals);
        out.op(GLOBAL_GET, thrownTag).op(LOCAL_SET, locals.tag).constant(0).op(GLOBAL_SET, thrownTag);
        out.op(GLOBAL_GET, thrownPayload).op(LOCAL_SET, locals.payload);
        if (!clause.results().isEmpty()) {
            out.op(LOCAL_GET, locals.payload);
        }
    }

    private void endTry(ControlBlock block, ControlBlock handlerOfTheRest) {
        out.branch(BR, block).end().branch(BR, handlerOfTheRest).end();
    }

    private ControlBlock handlerIn(ControlBlock block) {
        return Objects.requireNonNull(handlers.get(block));
    }
}
