package dev.driftwood.wasm.engine.jvm;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.V11;
import static org.objectweb.asm.Type.INT_TYPE;
import static org.objectweb.asm.Type.LONG_TYPE;
import static org.objectweb.asm.Type.VOID_TYPE;
import static org.objectweb.asm.commons.InstructionAdapter.OBJECT_TYPE;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.InstructionAdapter;

/**
 * The bytecode of one kind of load or store.
 *
 * <p>This is the sandbox's wall. The address is widened to 64 bits before its offset and size are added, so the sum
 * cannot wrap, and the raw access is reached only if the sum is within {@link EndiveMemory#limit}, which never passes
 * the end of the mapping.
 */
record MemoryAccess(String name, Type type, int bytes, boolean isStore) {
    static final String OUT_OF_LINE_CLASS = "guest.MemoryAccess";
    static final int SCRATCH_SLOTS = 4;

    private static final String OUT_OF_LINE = OUT_OF_LINE_CLASS.replace('.', '/');
    private static final Type STATE = Type.getType(GuestState.class);
    private static final Type UNSAFE = Type.getObjectType("jdk/internal/misc/Unsafe");
    private static final Map<String, MemoryAccess> BY_ENDIVE_METHOD = new LinkedHashMap<>();

    static {
        add("Byte", Type.BYTE_TYPE, Byte.BYTES);
        add("Short", Type.SHORT_TYPE, Short.BYTES);
        add("Int", INT_TYPE, Integer.BYTES);
        add("Long", LONG_TYPE, Long.BYTES);
        add("Float", Type.FLOAT_TYPE, Float.BYTES);
        add("Double", Type.DOUBLE_TYPE, Double.BYTES);
    }

    private static void add(String name, Type type, int bytes) {
        BY_ENDIVE_METHOD.put("memoryRead" + name, new MemoryAccess("get" + name, type, bytes, false));
        BY_ENDIVE_METHOD.put("memoryWrite" + name, new MemoryAccess("put" + name, type, bytes, true));
    }

    static @Nullable MemoryAccess replacing(String endiveMethod) {
        return BY_ENDIVE_METHOD.get(endiveMethod);
    }

    /**
     * Replaces the address on the stack, and the value above it if this is a store, with the access's result.
     *
     * @param scratch the first of {@link #SCRATCH_SLOTS} free local slots
     */
    void emitInLine(InstructionAdapter code, int offset, int state, int scratch) {
        emit(code, () -> code.lconst((long) offset + bytes), state, scratch);
    }

    /** The same in a fifth of the bytes, for a function that would otherwise not fit in a method. */
    void emitCall(InstructionAdapter code, int offset, int state) {
        code.iconst(offset);
        code.load(state, OBJECT_TYPE);
        code.invokestatic(OUT_OF_LINE, name, callDescriptor(), false);
    }

    private void emit(InstructionAdapter code, Runnable pushOffsetAndSize, int state, int scratch) {
        int end = scratch;
        int value = scratch + 2;
        if (isStore) {
            code.store(value, type);
        }
        ArithmeticIntrinsics.emitZeroExtension(code);
        pushOffsetAndSize.run();
        code.add(LONG_TYPE);
        code.dup2();
        code.store(end, LONG_TYPE);

        var within = new Label();
        code.load(state, OBJECT_TYPE);
        code.getfield(STATE.getInternalName(), "limit", "J");
        code.lcmp();
        code.ifle(within);
        code.invokestatic(STATE.getInternalName(), "outOfBounds", "()" + BytecodeOptimizer.TRAP_DESCRIPTOR, false);
        code.athrow();

        code.mark(within);
        code.getstatic(OUT_OF_LINE, "UNSAFE", UNSAFE.getDescriptor());
        code.aconst(null);
        code.load(state, OBJECT_TYPE);
        code.getfield(STATE.getInternalName(), "base", "J");
        code.load(end, LONG_TYPE);
        code.add(LONG_TYPE);
        code.lconst(-bytes);
        code.add(LONG_TYPE);
        if (isStore) {
            code.load(value, type);
        }
        String descriptor = isStore
                ? Type.getMethodDescriptor(VOID_TYPE, OBJECT_TYPE, LONG_TYPE, type)
                : Type.getMethodDescriptor(type, OBJECT_TYPE, LONG_TYPE);
        code.invokevirtual(UNSAFE.getInternalName(), name, descriptor, false);
    }

    private String callDescriptor() {
        return isStore
                ? Type.getMethodDescriptor(VOID_TYPE, INT_TYPE, type, INT_TYPE, STATE)
                : Type.getMethodDescriptor(type, INT_TYPE, INT_TYPE, STATE);
    }

    /** The class that {@link #emitCall} calls, which also holds the {@code Unsafe} as a constant. */
    static byte[] outOfLineClass() {
        var writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);
        writer.visit(V11, ACC_PUBLIC | ACC_FINAL, OUT_OF_LINE, null, OBJECT_TYPE.getInternalName(), null);
        writer.visitField(ACC_STATIC | ACC_FINAL, "UNSAFE", UNSAFE.getDescriptor(), null, null);

        var initializer = new InstructionAdapter(writer.visitMethod(ACC_STATIC, "<clinit>", "()V", null, null));
        initializer.invokestatic(UNSAFE.getInternalName(), "getUnsafe", Type.getMethodDescriptor(UNSAFE), false);
        initializer.putstatic(OUT_OF_LINE, "UNSAFE", UNSAFE.getDescriptor());
        initializer.areturn(VOID_TYPE);
        initializer.visitMaxs(0, 0);

        BY_ENDIVE_METHOD.values().forEach(access -> access.writeMethod(writer));
        return writer.toByteArray();
    }

    private void writeMethod(ClassWriter writer) {
        var code = new InstructionAdapter(writer.visitMethod(ACC_STATIC, name, callDescriptor(), null, null));
        int offset = isStore ? 1 + type.getSize() : 1;
        code.load(0, INT_TYPE);
        if (isStore) {
            code.load(1, type);
        }
        Runnable pushOffsetAndSize = () -> {
            code.load(offset, INT_TYPE);
            code.cast(INT_TYPE, LONG_TYPE);
            code.lconst(bytes);
            code.add(LONG_TYPE);
        };
        emit(code, pushOffsetAndSize, offset + 1, offset + 2);
        code.areturn(isStore ? VOID_TYPE : type);
        code.visitMaxs(0, 0);
    }
}
