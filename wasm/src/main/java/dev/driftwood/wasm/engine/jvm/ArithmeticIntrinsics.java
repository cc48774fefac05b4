package dev.driftwood.wasm.engine.jvm;

import static org.objectweb.asm.Opcodes.D2I;
import static org.objectweb.asm.Opcodes.F2I;
import static org.objectweb.asm.Opcodes.I2B;
import static org.objectweb.asm.Opcodes.I2D;
import static org.objectweb.asm.Opcodes.I2F;
import static org.objectweb.asm.Opcodes.I2L;
import static org.objectweb.asm.Opcodes.I2S;
import static org.objectweb.asm.Opcodes.L2I;
import static org.objectweb.asm.Opcodes.LAND;

import org.objectweb.asm.commons.InstructionAdapter;

/** The common operations that Endive leaves to a call, although the JVM has an opcode or an intrinsic for them. */
final class ArithmeticIntrinsics {
    private ArithmeticIntrinsics() {}

    /** False, with nothing emitted, if the call is best left as it is. */
    static boolean emitInPlaceOf(String endiveMethod, InstructionAdapter code) {
        switch (endiveMethod) {
            case "I32_EXTEND_8_S" -> code.visitInsn(I2B);
            case "I32_EXTEND_16_S" -> code.visitInsn(I2S);
            case "I64_EXTEND_I32_U" -> emitZeroExtension(code);
            case "I64_EXTEND_32_S" -> {
                code.visitInsn(L2I);
                code.visitInsn(I2L);
            }
            case "F32_CONVERT_I32_S" -> code.visitInsn(I2F);
            case "F64_CONVERT_I32_S" -> code.visitInsn(I2D);
            // The JVM's own conversions saturate, and make zero of a NaN, exactly as these must.
            case "I32_TRUNC_SAT_F32_S" -> code.visitInsn(F2I);
            case "I32_TRUNC_SAT_F64_S" -> code.visitInsn(D2I);
            case "I32_CLZ" -> code.invokestatic("java/lang/Integer", "numberOfLeadingZeros", "(I)I", false);
            case "I32_CTZ" -> code.invokestatic("java/lang/Integer", "numberOfTrailingZeros", "(I)I", false);
            case "I32_REINTERPRET_F32" -> code.invokestatic("java/lang/Float", "floatToRawIntBits", "(F)I", false);
            case "F32_REINTERPRET_I32" -> code.invokestatic("java/lang/Float", "intBitsToFloat", "(I)F", false);
            case "I64_REINTERPRET_F64" -> code.invokestatic("java/lang/Double", "doubleToRawLongBits", "(D)J", false);
            case "F64_REINTERPRET_I64" -> code.invokestatic("java/lang/Double", "longBitsToDouble", "(J)D", false);
            case "F32_ABS" -> code.invokestatic("java/lang/Math", "abs", "(F)F", false);
            case "F64_ABS" -> code.invokestatic("java/lang/Math", "abs", "(D)D", false);
            // Endive's own takes the number 4,290,772,992 for a negative one.
            case "F32_COPYSIGN" -> code.invokestatic("java/lang/Math", "copySign", "(FF)F", false);
            case "F64_COPYSIGN" -> code.invokestatic("java/lang/Math", "copySign", "(DD)D", false);
            default -> {
                return false;
            }
        }
        return true;
    }

    static void emitZeroExtension(InstructionAdapter code) {
        code.visitInsn(I2L);
        code.lconst(0xFFFF_FFFFL);
        code.visitInsn(LAND);
    }
}
