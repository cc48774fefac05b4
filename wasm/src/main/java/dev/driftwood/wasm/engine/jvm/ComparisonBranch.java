package dev.driftwood.wasm.engine.jvm;

import static org.objectweb.asm.Opcodes.DCMPG;
import static org.objectweb.asm.Opcodes.DCMPL;
import static org.objectweb.asm.Opcodes.FCMPG;
import static org.objectweb.asm.Opcodes.FCMPL;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IF_ICMPEQ;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Label;
import org.objectweb.asm.commons.InstructionAdapter;

/**
 * A WebAssembly comparison as a JVM branch. Endive calls one shared method for each kind, whose branch profile is then
 * the average of the whole module. A branch of its own tells the JIT which way this comparison goes.
 */
record ComparisonBranch(String type, String relation, boolean withZero, boolean unsigned) {
    private static final Pattern ENDIVE_METHOD = Pattern.compile("([IF](?:32|64))_(EQ|NE|LT|GE|GT|LE)(Z|_S|_U)?");

    /** In the order of the JVM's opcodes, where each relation is next to its opposite. */
    private static final List<String> RELATIONS = List.of("EQ", "NE", "LT", "GE", "GT", "LE");

    static @Nullable ComparisonBranch replacing(String endiveMethod) {
        Matcher name = ENDIVE_METHOD.matcher(endiveMethod.toUpperCase(Locale.ROOT));
        return name.matches()
                ? new ComparisonBranch(
                        name.group(1), name.group(2), "Z".equals(name.group(3)), "_U".equals(name.group(3)))
                : null;
    }

    /** Takes the operands from the stack, and jumps if the comparison's result is {@code expected}. */
    void emitJump(InstructionAdapter code, boolean expected, Label target) {
        int condition = RELATIONS.indexOf(relation) ^ (expected ? 0 : 1);
        // A NaN must make every ordering false, so it counts as greater for "less" and as less for "greater".
        boolean nanIsGreater = relation.startsWith("L");
        switch (type) {
            case "I32" -> {
                if (unsigned) {
                    code.invokestatic("java/lang/Integer", "compareUnsigned", "(II)I", false);
                } else if (!withZero) {
                    code.visitJumpInsn(IF_ICMPEQ + condition, target);
                    return;
                }
            }
            case "I64" -> {
                if (withZero) {
                    code.lconst(0);
                }
                if (unsigned) {
                    code.invokestatic("java/lang/Long", "compareUnsigned", "(JJ)I", false);
                } else {
                    code.lcmp();
                }
            }
            case "F32" -> code.visitInsn(nanIsGreater ? FCMPG : FCMPL);
            default -> code.visitInsn(nanIsGreater ? DCMPG : DCMPL);
        }
        code.visitJumpInsn(IFEQ + condition, target);
    }
}
