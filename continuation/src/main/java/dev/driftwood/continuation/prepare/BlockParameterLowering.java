package dev.driftwood.continuation.prepare;

import static dev.driftwood.wasm.binary.Opcodes.BLOCK;
import static dev.driftwood.wasm.binary.Opcodes.BR;
import static dev.driftwood.wasm.binary.Opcodes.ELSE;
import static dev.driftwood.wasm.binary.Opcodes.END;
import static dev.driftwood.wasm.binary.Opcodes.IF;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_GET;
import static dev.driftwood.wasm.binary.Opcodes.LOCAL_SET;
import static dev.driftwood.wasm.binary.Opcodes.LOOP;
import static dev.driftwood.wasm.binary.Opcodes.TRY;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.ControlBlock;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.FunctionEncoder;
import dev.driftwood.wasm.binary.ModuleAdditions;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.Signature;
import dev.driftwood.wasm.binary.TypedInstruction;
import dev.driftwood.wasm.binary.ValueType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Passes the parameters of blocks through locals, which are set just before a block is entered and are read just after. A branch
 * to a loop still carries its values, since a {@code br_table} may name other blocks too. It goes to a new block:
 *
 * <pre>
 * loop $l (param P) (result R)      set P; block $exit (result R)  loop $again
 *   body                              block $l (result P)  get P; body; br $exit  end
 * end                                 set P; br $again
 *                                   end  unreachable  end
 * </pre>
 */
final class BlockParameterLowering {
    private record Place(int position, ValueType type) {}

    private static final Place CONDITION = new Place(-1, ValueType.I32);

    private final ModuleAdditions additions;
    private final FunctionEncoder out;
    private final Map<Place, Integer> locals = new HashMap<>();
    private final Map<ControlBlock, ControlBlock> exits = new HashMap<>();

    private BlockParameterLowering(ModuleAdditions additions, DecodedFunction function) {
        this.additions = additions;
        this.out = new FunctionEncoder(function);
    }

    static BinaryModule apply(BinaryModule module) {
        var declarations = ModuleDeclarations.of(module);
        var additions = new ModuleAdditions(declarations);
        var bodies = new ArrayList<ByteString>();
        for (ByteString body : module.bodies()) {
            var function = DecodedFunction.of(declarations, declarations.importCount() + bodies.size(), body);
            var lowering = new BlockParameterLowering(additions, function);
            function.beforeItsEnd().forEach(lowering::lower);
            bodies.add(lowering.out.finish());
        }
        return additions.addTo(module.withBodies(bodies));
    }

    private void lower(TypedInstruction instruction) {
        ControlBlock block = instruction.block();
        switch (block.parameters().isEmpty() ? Opcodes.NOP : instruction.opcode()) {
            case BLOCK, TRY, IF, LOOP -> open(instruction.opcode(), block);
            case ELSE -> beginElse(block);
            case END -> close(block);
            default -> out.copy(instruction);
        }
    }

    private void open(int opcode, ControlBlock block) {
        if (opcode == IF) {
            out.op(LOCAL_SET, localFor(CONDITION));
        }
        setParameters(block);
        if (opcode == IF) {
            out.op(LOCAL_GET, localFor(CONDITION));
        }
        if (opcode == LOOP) {
            out.open(BLOCK, exits.computeIfAbsent(block, _ -> ControlBlock.label()), typeGiving(block.results()));
            out.open(LOOP, ControlBlock.label()).open(BLOCK, block, typeGiving(block.parameters()));
        } else {
            out.open(opcode, block, typeGiving(block.results()));
        }
        getParameters(block);
    }

    private void beginElse(ControlBlock block) {
        out.op(ELSE);
        getParameters(block);
    }

    private void close(ControlBlock block) {
        if (block.isLoop()) {
            out.branch(BR, Objects.requireNonNull(exits.get(block))).end();
            setParameters(block);
            out.branch(BR, out.innermost()).end().op(Opcodes.UNREACHABLE);
        } else if (block.isIf() && !block.hasElse()) {
            beginElse(block);
        }
        out.end();
    }

    private void setParameters(ControlBlock block) {
        for (int i = block.parameters().size() - 1; i >= 0; i--) {
            out.op(LOCAL_SET, localFor(new Place(i, block.parameters().get(i))));
        }
    }

    private void getParameters(ControlBlock block) {
        for (int i = 0; i < block.parameters().size(); i++) {
            out.op(LOCAL_GET, localFor(new Place(i, block.parameters().get(i))));
        }
    }

    private int localFor(Place place) {
        return locals.computeIfAbsent(place, _ -> out.addLocal(place.type));
    }

    private int typeGiving(List<ValueType> results) {
        return additions.type(Signature.giving(results));
    }
}
