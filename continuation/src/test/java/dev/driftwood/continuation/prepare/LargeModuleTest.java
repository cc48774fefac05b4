package dev.driftwood.continuation.prepare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.memory.WrittenPages;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.continuation.run.LoadedCode;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.Opcodes;
import dev.driftwood.wasm.binary.ValueType;
import dev.driftwood.wasm.binary.WasmEncoder;
import dev.driftwood.wasm.engine.jvm.JvmEngine;
import dev.driftwood.wasm.job.JobMemory;
import dev.driftwood.wasm.mapped.InPlaceProtobufFields;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import run.endive.wasm.types.SectionId;

class LargeModuleTest {
    private static final ByteString SMALL =
            ByteString.copyFrom(Guests.assemble("(module (func $main (export \"_start\")))"));
    private static final ByteString MIB = ByteString.copyFrom(new byte[1 << 20]);

    @Test
    void debugSectionsAreDroppedAndDoNotCountAgainstTheLimit() throws Exception {
        ByteString sent = SMALL.concat(customSection(".debug_info", 100)).concat(customSection(".debug_line", 1));

        StrippedModule stripped = StrippedModule.read(sent.newInput());

        assertThat(stripped.wasm().toByteString()).isEqualTo(SMALL);
        assertThat(stripped.sha256()).isEqualTo(ModulePreparation.sha256(sent));
    }

    @Test
    void anyOtherSectionCounts() {
        ByteString sent = SMALL.concat(customSection("driftwood.resource.big", 80));

        assertThatExceptionOfType(InvalidModuleException.class)
                .isThrownBy(() -> StrippedModule.read(sent.newInput()))
                .withMessage("it is larger than 80 MiB, even without its debug sections");
    }

    /** Its functions call one another across every excerpt and slice. Most of each is constants, which compile quickly. */
    @Test
    void codeOf64MibIsPreparedAndCompiledInTheMemoryOfANodeOf3Gib() throws Exception {
        int functions = 4200;
        var memory = JobMemory.upTo(1080 << 20);
        var progress = new ArrayList<Integer>();
        ByteString wasm = chainOf(functions);
        assertThat(wasm.size()).isGreaterThan(64 << 20);
        ModuleParts parts = ModuleParts.of(StrippedModule.read(wasm.newInput()));

        MappedBytes prepared = ModulePreparation.inOwnProcesses(parts.code(), memory, progress::add);

        assertThat(List.of(parts.code(), prepared)).allMatch(MappedBytes::isMapped);
        assertThat(progress).isSorted().anyMatch(percent -> percent > 0 && percent < 100);
        for (var engine : List.of(new JvmEngine(), Guests.NATIVE)) {
            LoadedCode code = new FunctionRuntime(engine, WrittenPages.best()).loadCode(prepared);
            Outcome outcome = LocalRunner.moving(code.withImage(parts.image()), new LocalObjects())
                    .run("{}")
                    .outcome();
            assertThat(((Outcome.Failed) outcome).message()).isEqualTo("it exited with status " + (functions + 7));
        }
    }

    @Test
    void aMessageInAFileIsReadWithoutCopyingItsLongFields() throws IOException {
        PreparedModule message = PreparedModule.newBuilder()
                .setFormat(3)
                .setWasm(MIB)
                .addAllImports(List.of("a", "b".repeat(2000)))
                .putCompiled("short", SMALL)
                .putCompiled("long", MIB)
                .addFunctionNames("last")
                .build();

        var read = new InPlaceProtobufFields(
                MappedBytes.writtenBy(message::writeTo),
                Set.of(PreparedModule.WASM_FIELD_NUMBER, PreparedModule.COMPILED_FIELD_NUMBER));
        Map<String, MappedBytes> compiled = read.map(PreparedModule.COMPILED_FIELD_NUMBER);

        assertThat(PreparedModule.parseFrom(read.rest()))
                .isEqualTo(message.toBuilder().clearWasm().clearCompiled().build());
        assertThat(Objects.requireNonNull(compiled.get("short")).toByteString()).isEqualTo(SMALL);
        assertThat(Arrays.asList(read.bytes(PreparedModule.WASM_FIELD_NUMBER), compiled.get("long")))
                .allMatch(field -> field.isMapped() && field.toByteString().equals(MIB));
    }

    /** Each function adds one to what the next gives, and the last pauses. */
    private static ByteString chainOf(int functions) {
        var module = BinaryModule.of(ByteString.copyFrom(Guests.assemble("""
                (module (type (func (result i32)))
                  (import "driftwood" "stat" (func $stat (param i32 i32 i32) (result i32)))
                  (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32))) (memory 1)
                  (func (export "_start") (call $exit (call 4)))
                  (func (type 0) (drop (call $stat (i32.const 0) (i32.const 0) (i32.const 16))) (i32.const 7)))""")));
        var padding = new WasmEncoder();
        for (int i = 0; i < 1600; i++) {
            padding.bytes(ValueType.F64.zero()).bytes(Opcodes.DROP);
        }
        var bodies = new ArrayList<>(module.bodies());
        for (int i = 0; i < functions; i++) {
            var body = new WasmEncoder().bytes(0).bytes(padding.build()).bytes(Opcodes.CALL);
            body.u32(i + 1 < functions ? 5 + i : 3).bytes(Opcodes.I32_CONST, 1, Opcodes.I32_ADD, Opcodes.END);
            bodies.add(body.build());
        }
        ByteString firstType = new WasmEncoder().u32(0).build();
        return module.withMore(SectionId.FUNCTION, Collections.nCopies(functions, firstType))
                .withBodies(bodies)
                .encode();
    }

    private static ByteString customSection(String name, int mebibytes) {
        ByteString contents =
                new WasmEncoder().name(name).build().concat(ByteString.copyFrom(Collections.nCopies(mebibytes, MIB)));
        return new WasmEncoder()
                .bytes(SectionId.CUSTOM)
                .u32(contents.size())
                .build()
                .concat(contents);
    }
}
