package dev.driftwood.lab.sabotage;

import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A change to one class's bytecode.
 *
 * @param target the class's internal name
 */
record Edit(String target, ClassTransform change) {
    byte[] applyTo(byte[] original) {
        var hierarchy = ClassHierarchyResolver.ofResourceParsing(ClassLoader.getSystemClassLoader());
        var files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(hierarchy));
        return files.transformClass(files.parse(original), change);
    }

    /** In the method and its lambdas. A call that returns something gives its receiver instead, as a builder's setter does. */
    static Edit skipCalls(String target, String method, String callee) {
        Predicate<MethodModel> named = candidate -> candidate.methodName().equalsString(method)
                || candidate.methodName().stringValue().startsWith("lambda$" + method + "$");
        return new Edit(target, ClassTransform.transformingMethodBodies(named, (code, instruction) -> {
            if (instruction instanceof InvokeInstruction call && call.name().equalsString(callee)) {
                dropOperands(call, code);
            } else {
                code.with(instruction);
            }
        }));
    }

    private static void dropOperands(InvokeInstruction call, CodeBuilder code) {
        for (ClassDesc parameter : call.typeSymbol().parameterList().reversed()) {
            var _ = TypeKind.from(parameter).slotSize() == 2 ? code.pop2() : code.pop();
        }
        if (call.opcode() != Opcode.INVOKESTATIC
                && call.typeSymbol().returnType().equals(CD_void)) {
            code.pop();
        }
    }

    static Edit replace(String target, String method, Consumer<CodeBuilder> body) {
        Predicate<MethodModel> named = candidate -> candidate.methodName().equalsString(method);
        return new Edit(target, ClassTransform.transformingMethods(named, (builder, part) -> {
            var _ = part instanceof CodeModel ? builder.withCode(body) : builder.with(part);
        }));
    }

    static Edit prepend(String target, String method, Consumer<CodeBuilder> prologue) {
        Predicate<MethodModel> named = candidate -> candidate.methodName().equalsString(method);
        return new Edit(target, ClassTransform.transformingMethods(named, (builder, part) -> {
            var _ = part instanceof CodeModel original
                    ? builder.withCode(prologue.andThen(code -> original.forEach(code)))
                    : builder.with(part);
        }));
    }

    static Edit dropSyncs(String target) {
        Predicate<MethodModel> syncs = method ->
                method.code().stream().flatMap(CodeModel::elementStream).anyMatch(Edit::isSync);
        return new Edit(target, ClassTransform.transformingMethodBodies(syncs, (code, instruction) -> {
            var _ = isSync(instruction) ? code.pop2() : code.with(instruction);
        }));
    }

    private static boolean isSync(Object instruction) {
        return instruction instanceof InvokeInstruction call
                && call.name().equalsString("force")
                && call.type().equalsString("(Z)V");
    }
}
