package dev.driftwood.lab.bench;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.WasmEncoder;
import java.util.List;
import run.endive.wasm.types.SectionId;

/** Modules that behave alike and that a cluster must compile one by one. Other data would not make it compile again. */
public final class ModuleVariants {
    private static final int TYPE_I32 = 0x7F;
    private static final int IMMUTABLE = 0;

    private ModuleVariants() {}

    /** The module with one more global, which holds the number. */
    public static byte[] withOtherCode(byte[] wasm, int number) {
        var global = new WasmEncoder()
                .bytes(TYPE_I32, IMMUTABLE, Opcodes.I32_CONST)
                .s32(number)
                .bytes(Opcodes.END);
        return BinaryModule.of(ByteString.copyFrom(wasm))
                .withMore(SectionId.GLOBAL, List.of(global.build()))
                .bytes();
    }
}
