package dev.driftwood.wasm.engine.jvm;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Type.LONG_TYPE;
import static org.objectweb.asm.commons.InstructionAdapter.OBJECT_TYPE;

import dev.driftwood.wasm.engine.Trap;
import dev.driftwood.wasm.engine.jvm.split.SplitModule;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.CodeSizeEvaluator;
import org.objectweb.asm.commons.InstructionAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Rewrites one function that Endive compiled. Endive emits a chain of calls for every load, store, comparison and
 * global, and C2 stops inlining long before a codec's inner loop has been flattened. Here each becomes plain bytecode.
 * Polls move from the thread's interrupt flag to {@link GuestState#stopped}, and calls are counted.
 * A function that was {@linkplain SplitModule split} gets its frame, and its pieces get access to that.
 */
final class BytecodeOptimizer {
    static final String TRAP_DESCRIPTOR = Type.getDescriptor(Trap.class);

    private static final String STATE = Type.getInternalName(GuestState.class);
    private static final int MAX_METHOD_BYTES = 60_000;

    /** A function that calls nothing and is no longer than this returns without polling. Every other function polls. */
    private static final int SHORT_INSTRUCTIONS = 500;

    private final List<AbstractInsnNode> original;
    private final MethodNode result;
    private final InstructionAdapter code;
    private final boolean inLine;
    private final boolean makesCalls;
    private final int state;
    private final int scratch;
    private final SplitModule split;

    /** Null unless this function was split. */
    private final @Nullable Integer frameSlots;

    private final boolean isPiece;

    /** Zero for a piece, which is no call to the other engine. */
    private final int weight;

    /** The local variables that hold the current frame, and the one to go back to. */
    private final int frame;

    private final int callersFrame;

    /** The class is that of an excerpt, whose functions have other indices in the module. */
    static byte[] apply(byte[] classFile, SplitModule split, int[] weights, IntUnaryOperator originalOf) {
        var functions = new ClassNode();
        new ClassReader(classFile).accept(functions, ClassReader.SKIP_FRAMES);
        functions.methods.replaceAll(
                method -> method.name.startsWith("func_") ? tighten(method, split, weights, originalOf) : method);
        var writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES) {
            @Override
            protected String getCommonSuperClass(String one, String other) {
                return OBJECT_TYPE.getInternalName();
            }
        };
        functions.accept(writer);
        return writer.toByteArray();
    }

    private static MethodNode tighten(
            MethodNode function, SplitModule split, int[] weights, IntUnaryOperator originalOf) {
        int index = originalOf.applyAsInt(Integer.parseInt(function.name.substring("func_".length())));
        int weight = index < weights.length ? weights[index] : 0;
        MethodNode inLine = new BytecodeOptimizer(function, index, weight, split, true).rewrite();
        var size = new CodeSizeEvaluator(null);
        inLine.accept(size);
        return size.getMaxSize() <= MAX_METHOD_BYTES
                ? inLine
                : new BytecodeOptimizer(function, index, weight, split, false).rewrite();
    }

    private BytecodeOptimizer(MethodNode function, int index, int weight, SplitModule split, boolean inLine) {
        function.instructions.resetLabels();
        this.original = Arrays.asList(function.instructions.toArray());
        this.result = new MethodNode(function.access, function.name, function.desc, null, null);
        this.code = new InstructionAdapter(result);
        this.inLine = inLine;
        // A function of no weight calls only the routines of its vectors, or else its pieces.
        this.makesCalls =
                (weight > 0 || index >= split.firstPiece() || split.frameSlots().containsKey(index))
                        && original.stream()
                                .anyMatch(instruction -> instruction instanceof MethodInsnNode call
                                        && (call.name.startsWith("func_") || call.name.startsWith("call_indirect_")));
        // Every function's last two parameters are the memory and the instance.
        this.state = Arrays.stream(Type.getArgumentTypes(function.desc))
                        .mapToInt(Type::getSize)
                        .sum()
                - 2;
        this.scratch = function.maxLocals;
        this.frame = scratch + MemoryAccess.SCRATCH_SLOTS;
        this.callersFrame = frame + 1;
        this.split = split;
        this.weight = weight;
        this.frameSlots = split.frameSlots().get(index);
        this.isPiece = index >= split.firstPiece();
    }

    private MethodNode rewrite() {
        code.load(state, OBJECT_TYPE);
        code.checkcast(Type.getObjectType(STATE));
        code.store(state, OBJECT_TYPE);
        if (makesCalls) {
            count("enter");
        }
        if (frameSlots != null) {
            code.load(state, OBJECT_TYPE);
            code.iconst(frameSlots);
            code.invokevirtual(STATE, "pushFrame", "(I)[J", false);
            code.store(callersFrame, OBJECT_TYPE);
        }
        if (frameSlots != null || isPiece) {
            code.load(state, OBJECT_TYPE);
            code.getfield(STATE, "frame", "[J");
            code.store(frame, OBJECT_TYPE);
        }
        for (int at = 0; at < original.size(); ) {
            at += rewriteAt(at);
        }
        return result;
    }

    /** Returns how many of the original instructions it replaced. */
    private int rewriteAt(int at) {
        // Endive's accesses all read: a constant, the memory or the instance, a call.
        String access = opcodeAt(at + 1) == ALOAD ? supportMethodAt(at + 2) : "";
        MemoryAccess memory = MemoryAccess.replacing(access);
        if (memory != null) {
            if (inLine) {
                memory.emitInLine(code, constantAt(at), state, scratch);
            } else {
                memory.emitCall(code, constantAt(at), state);
            }
            return 3;
        }
        if (access.equals("readGlobal") || access.equals("writeGlobal")) {
            accessGlobal(constantAt(at), access.equals("writeGlobal"));
            return 3;
        }

        String method = supportMethodAt(at);
        ComparisonBranch comparison = ComparisonBranch.replacing(method);
        if (comparison != null) {
            return compare(comparison, at);
        }
        if (method.equals("checkInterruption")) {
            // One that is followed by a load precedes a call, and a callee that can recurse polls as it is entered.
            if (opcodeAt(at + 1) != ALOAD) {
                poll();
            }
        } else if (!ArithmeticIntrinsics.emitInPlaceOf(method, code)) {
            if (opcodeAt(at) >= IRETURN && opcodeAt(at) <= RETURN) {
                beforeReturning();
            }
            original.get(at).accept(result);
        }
        return 1;
    }

    private void beforeReturning() {
        if (frameSlots != null) {
            code.load(state, OBJECT_TYPE);
            code.load(callersFrame, OBJECT_TYPE);
            code.invokevirtual(STATE, "popFrame", "([J)V", false);
        }
        if (makesCalls) {
            count("leave");
        } else if (isPiece || original.size() > SHORT_INSTRUCTIONS) {
            callOnState("poll");
        }
    }

    private int compare(ComparisonBranch comparison, int at) {
        boolean negated = supportMethodAt(at + 1).equals("I32_EQZ");
        int next = negated ? at + 2 : at + 1;
        if (opcodeAt(next) == IFEQ || opcodeAt(next) == IFNE) {
            Label target = ((JumpInsnNode) original.get(next)).label.getLabel();
            comparison.emitJump(code, (opcodeAt(next) == IFNE) != negated, target);
            return next - at + 1;
        }
        if (!inLine) {
            original.get(at).accept(result);
            return 1;
        }
        var holds = new Label();
        var done = new Label();
        comparison.emitJump(code, !negated, holds);
        code.iconst(0);
        code.goTo(done);
        code.mark(holds);
        code.iconst(1);
        code.mark(done);
        return next - at;
    }

    private void accessGlobal(int index, boolean write) {
        if (split.slotOf(index) >= 0) {
            accessFrame(split.slotOf(index), write);
        } else if (write) {
            code.iconst(index);
            code.load(state, OBJECT_TYPE);
            code.invokestatic(STATE, "writeGlobal", "(JIL" + STATE + ";)V", false);
        } else {
            code.load(state, OBJECT_TYPE);
            code.getfield(STATE, "globals", "[J");
            code.iconst(index);
            code.aload(LONG_TYPE);
        }
    }

    private void accessFrame(int slot, boolean write) {
        if (write) {
            code.store(scratch, LONG_TYPE);
        }
        code.load(frame, OBJECT_TYPE);
        code.iconst(slot);
        if (write) {
            code.load(scratch, LONG_TYPE);
            code.astore(LONG_TYPE);
        } else {
            code.aload(LONG_TYPE);
        }
    }

    private void poll() {
        if (!inLine) {
            callOnState("poll");
            return;
        }
        var running = new Label();
        code.load(state, OBJECT_TYPE);
        code.getfield(STATE, "stopped", "Z");
        code.ifeq(running);
        code.getstatic(STATE, "STOPPED", TRAP_DESCRIPTOR);
        code.athrow();
        code.mark(running);
    }

    private void count(String method) {
        code.load(state, OBJECT_TYPE);
        code.iconst(weight);
        code.invokevirtual(STATE, method, "(I)V", false);
    }

    private void callOnState(String method) {
        code.load(state, OBJECT_TYPE);
        code.invokevirtual(STATE, method, "()V", false);
    }

    private int opcodeAt(int at) {
        return at < original.size() ? original.get(at).getOpcode() : -1;
    }

    /** The name of the method of Endive's that is called here, or else nothing. */
    private String supportMethodAt(int at) {
        return at < original.size()
                        && original.get(at) instanceof MethodInsnNode call
                        && (call.owner.endsWith("Shaded") || call.owner.endsWith("OpcodeImpl"))
                ? call.name
                : "";
    }

    private int constantAt(int at) {
        int constant = switch (original.get(at)) {
            case IntInsnNode small -> small.operand;
            case LdcInsnNode large -> (Integer) large.cst;
            case AbstractInsnNode tiny when tiny.getOpcode() - ICONST_0 <= 5 -> tiny.getOpcode() - ICONST_0;
            default -> -1;
        };
        if (constant < 0) {
            throw new IllegalStateException("Endive emitted an access in an unknown form in " + result.name);
        }
        return constant;
    }
}
