package dev.driftwood.wasm.engine.jvm;

import dev.driftwood.wasm.binary.ModuleExcerpt;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/**
 * Links the classes that Endive made of a {@link ModuleExcerpt} into those of the whole module. Endive puts each
 * {@link #SIZE} functions into a class, their <em>group</em>, and names both classes and methods by index.
 */
final class ExcerptLinker {
    /** Few, so that a call pays to load little more than the code that it runs. */
    static final int SIZE = ModuleExcerpt.ALIGNMENT;

    private static final String CLASS_PREFIX = ClassCompiler.MAIN_CLASS.replace('.', '/') + "FuncGroup_";
    private static final Pattern FUNCTION_METHOD = Pattern.compile("(func_|call_)(\\d+)");

    /** Which class has each of the methods that all groups share. That depends on the size of the module. */
    private final Map<String, String> ownersOfSharedMethods = new HashMap<>();

    static OptionalInt groupOf(String className) {
        String name = className.replace('.', '/');
        return name.startsWith(CLASS_PREFIX)
                ? OptionalInt.of(Integer.parseInt(name.substring(CLASS_PREFIX.length())))
                : OptionalInt.empty();
    }

    static String classOf(int group) {
        return CLASS_PREFIX + group;
    }

    Map<String, String> ownersOfSharedMethods() {
        return Map.copyOf(ownersOfSharedMethods);
    }

    /** Takes note of a class of the whole module that is not a group. */
    void addShared(byte[] classFile) {
        var shared = new ClassNode();
        new ClassReader(classFile).accept(shared, ClassReader.SKIP_CODE);
        shared.methods.stream()
                .filter(method -> method.name.matches("call_indirect_\\d+"))
                .forEach(method -> ownersOfSharedMethods.put(method.name, shared.name));
    }

    /** Returns the class as this group of the whole module, without the stubs of functions that belong to others. */
    byte[] link(byte[] classFile, int group, IntUnaryOperator originalOf) {
        var writer = new ClassWriter(0);
        new ClassReader(classFile).accept(new Linker(writer, group, originalOf), 0);
        return writer.toByteArray();
    }

    private record Method(String owner, String name) {}

    private final class Linker extends ClassVisitor {
        private final String className;
        private final IntUnaryOperator originalOf;

        Linker(ClassWriter writer, int group, IntUnaryOperator originalOf) {
            super(Opcodes.ASM9, writer);
            this.className = classOf(group);
            this.originalOf = originalOf;
        }

        @Override
        public void visit(int version, int access, String name, String signature, String parent, String[] interfaces) {
            super.visit(version, access, className, signature, parent, interfaces);
        }

        @Override
        public @Nullable MethodVisitor visitMethod(
                int access, String name, String descriptor, String signature, String[] exceptions) {
            Method declared = resolve(className, name);
            if (!declared.owner.equals(className)) {
                return null;
            }
            return new MethodVisitor(api, super.visitMethod(access, declared.name, descriptor, signature, exceptions)) {
                @Override
                public void visitMethodInsn(int opcode, String owner, String callee, String type, boolean isInterface) {
                    Method called = resolve(owner, callee);
                    super.visitMethodInsn(opcode, called.owner, called.name, type, isInterface);
                }
            };
        }

        private Method resolve(String owner, String name) {
            Matcher function = FUNCTION_METHOD.matcher(name);
            if (!function.matches()) {
                return new Method(ownersOfSharedMethods.getOrDefault(name, owner), name);
            }
            int original = originalOf.applyAsInt(Integer.parseInt(function.group(2)));
            return new Method(classOf(original / SIZE), function.group(1) + original);
        }
    }
}
