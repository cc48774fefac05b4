package dev.driftwood.continuation.prepare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.engine.aot.NativeEngine;
import dev.driftwood.wasm.job.JobMemory;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import run.endive.wasm.WasmWriter;
import run.endive.wasm.types.SectionId;

class ModulePreparationTest {
    private static final String START = "(func (export \"_start\"))";

    private static final String PAUSE = """
            (import "driftwood" "stat" (func $stat (param i32 i32 i32) (result i32))) (memory 1)
            (func $pause (drop (call $stat (i32.const 0) (i32.const 0) (i32.const 16))))""";

    private final FunctionRuntime runtime = new FunctionRuntime();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (import "env" "system" (func))                                    | unknown import, env.system
            (import "asyncify" "stop_unwind" (func))                          | unknown import, asyncify.stop_unwind
            (import "driftwood" "open" (memory 1))                            | unknown import, driftwood.open
            (import "driftwood" "open" (func (param i64)))                    | as I: instead of ii:i
            (memory 8193)                                                     | the most is 512
            (memory 1 1 shared)                                               | without threads
            (memory 1) (data "passive") (func (data.drop 1))                  | a data segment that it has not declared
            (memory 1) (data (i32.const 65535) "ab")                          | outside its memory
            (table 1000000 funcref)                                           | table has more than
            (table 1 funcref) (func $f) (elem (i32.const 1) $f)               | outside its table
            (table 20000 funcref) (func (table.set 0 (i32.const 0) (ref.null func))) | tables that it changes
            (func (drop (i64x2.extract_lane 2 (v128.const i64x2 0 0))))       | a lane that does not exist
            (global (mut externref) (ref.null func))                          | not valid WebAssembly
            (func (result i32) (i64.const 0))                                 | not valid WebAssembly
            (func (i32.const 1) (loop (param i32) (drop) (br 0)))             | lacks an operand
            (func (i64.const 1) (block (param i32) (drop)))                   | the wrong type
            (func $f (return_call $f))                                        | leave out -mtail-call
            (memory 1) (func (drop (i32.atomic.load (i32.const 0))))          | leaving out -pthread
            (memory i64 1)                                                    | build it for wasm32
            (memory 1) (memory 1)                                             | more than one memory
            (tag (param f64))                                                 | anything but one i32
            (tag $t) (func (try (do (i64.const 0)) (catch $t)))               | not valid WebAssembly
            (tag $t) (func (block (rethrow 0)))                               | not valid WebAssembly
            (global i32 (i32.and (i32.const 1) (i32.const 2)))                | not valid WebAssembly
            (import "env" "emscripten_memcpy_js" (func))                      | as by Emscripten
            """)
    void aModuleThatCannotBeAFunctionIsRejectedWithTheReason(String fields, String reason) {
        byte[] wasm = Guests.assemble("(module " + fields + START + ")");

        assertThatExceptionOfType(InvalidModuleException.class)
                .isThrownBy(() -> ModulePreparation.inThisProcess(wasm))
                .withMessageContaining(reason);
    }

    /**
     * The validator reads {@code 1c 01 63 20} as one {@code select} on references, and then a constant. A decoder that takes the
     * {@code 20} for an instruction finds code in that constant, which divides by an {@code i64} and kills a native guest's JVM.
     */
    @Test
    void noCodeCanBeHiddenFromTheValidatorInAConstant() {
        String deadBlock = "0240 0c00 1c016320 44 0b413720006d0f02 1a 00 0b";
        byte[] body = HexFormat.of().parseHex(("00 4100" + deadBlock + "0b").replace(" ", ""));
        var module = BinaryModule.of(ByteString.copyFrom(Guests.assemble(
                "(module %s %s (func (param i64) (result i32)))".formatted("(type (func))".repeat(40), START))));
        byte[] wasm = module.withBodies(List.of(module.bodies().getFirst(), ByteString.copyFrom(body)))
                .bytes();

        assertThatExceptionOfType(InvalidModuleException.class)
                .isThrownBy(() -> ModulePreparation.inThisProcess(wasm))
                .withMessageContaining("an unsupported form of the instruction SELECT_T");
    }

    @Test
    void everyFeatureThatAModuleMayNotUseIsNamedAtOnce() {
        byte[] wasm = Guests.assemble(
                "(module (memory 1 1 shared) (func $f (return_call $f)) (tag (param f64))" + START + ")");

        assertThatExceptionOfType(InvalidModuleException.class)
                .isThrownBy(() -> runtime.prepare(wasm))
                .withMessageContainingAll("throw a pointer", "-pthread", "-mtail-call");
    }

    @Test
    void aComponentIsToldWhatToBuildFor() {
        assertThatExceptionOfType(InvalidModuleException.class)
                .isThrownBy(
                        () -> ModulePreparation.inThisProcess(new byte[] {0, 'a', 's', 'm', 0x0D, 0, 1, 0, 0, 1, 0}))
                .withMessageContaining("build it for wasm32-wasip1");
    }

    @Test
    void noPrefixOfAModuleIsAccepted() {
        byte[] named = Guests.assemble("(module (memory 1) (func (export \"_start\") (drop (i32.const 1))))");
        byte[] wasm = BinaryModule.of(ByteString.copyFrom(named))
                .without(SectionId.CUSTOM)
                .bytes();
        for (int length = 0; length < wasm.length; length++) {
            byte[] prefix = Arrays.copyOf(wasm, length);

            assertThatExceptionOfType(InvalidModuleException.class)
                    .isThrownBy(() -> ModulePreparation.inThisProcess(prefix));
        }
    }

    @Test
    void theReasonComesBackFromTheChildProcess() {
        assertThatExceptionOfType(InvalidModuleException.class)
                .isThrownBy(() -> runtime.prepare("#!/bin/sh".getBytes(StandardCharsets.UTF_8)))
                .withMessageStartingWith("it is not valid WebAssembly");
    }

    @Test
    void aSmallModuleThatWouldFillTheHeapIsRejectedAndThisJvmCarriesOn() {
        int functions = 5_000;
        var types = new ByteArrayOutputStream();
        var bodies = new ByteArrayOutputStream();
        WasmWriter.writeVarUInt32(types, functions);
        WasmWriter.writeVarUInt32(bodies, functions);
        for (int i = 0; i < functions; i++) {
            types.write(0);
            // Seven bytes that declare 49,152 locals.
            bodies.writeBytes(new byte[] {6, 1, (byte) 0x80, (byte) 0x80, 3, 0x7f, 0x0b});
        }
        var bomb = new WasmWriter();
        bomb.writeSection(SectionId.TYPE, new byte[] {1, 0x60, 0, 0});
        bomb.writeSection(SectionId.FUNCTION, types.toByteArray());
        bomb.writeSection(SectionId.EXPORT, new byte[] {1, 6, '_', 's', 't', 'a', 'r', 't', 0, 0});
        bomb.writeSection(SectionId.CODE, bodies.toByteArray());

        assertThatExceptionOfType(InvalidModuleException.class)
                .isThrownBy(() -> runtime.prepare(bomb.bytes()))
                .withMessageContaining("too much memory");
    }

    /** Every local is live at every call that may pause, and clang needs gigabytes to give them places. */
    @Test
    void aSmallModuleThatWouldFillClangsMemoryIsRejectedAtTheNodesLimit() throws Exception {
        var start = new StringBuilder("(local" + " i32".repeat(4_000) + ")");
        IntStream.range(0, 4_000).forEach(i -> start.append("(local.set %d (i32.load (i32.const %1$d)))".formatted(i)));
        start.append("(call $pause)".repeat(4_000));
        IntStream.range(0, 4_000)
                .forEach(i -> start.append("(i32.store (i32.const %d) (local.get %1$d))".formatted(i)));
        byte[] wasm = Guests.assemble("(module %s (func (export \"_start\") %s))".formatted(PAUSE, start));
        var pausable = PreparedModule.parseFrom(runtime.prepare(wasm)).getWasm();

        assertThatExceptionOfType(InvalidModuleException.class)
                .isThrownBy(() -> new NativeEngine(1, JobMemory.upTo(200 << 20))
                        .compile(MappedBytes.of(pausable.toByteArray()), _ -> {}))
                .withMessageContaining("too much memory to compile: this node allows 200 MiB");
    }

    @Test
    void aFewBytesOfDataCannotBeSpreadOverHundredsOfMegabytes() {
        var data = new StringBuilder();
        IntStream.range(0, 20_000).forEach(page -> data.append("(data (i32.const %d) \"x\")".formatted(4096 * page)));

        assertThatExceptionOfType(InvalidModuleException.class)
                .isThrownBy(() ->
                        ModulePreparation.inThisProcess(Guests.assemble("(module (memory 8000)" + data + START + ")")))
                .withMessageContaining("scattered");
    }

    @Test
    void aTrapAfterAMoveNamesItsFunctionAsTheAuthorDid() {
        String name = "asyncify_start_unwind";
        BothEngines function = Guests.wat("""
                (module %s
                  (func $%s (export "%2$s") (param i32) (loop (br_if 0 (i32.load (i32.const 100)))) (call $pause)
                    (if (local.get 0) (then (unreachable))))
                  (func (export "_start") (call $%2$s (i32.load (i32.const 100))) (call $%2$s (memory.size))))""".formatted(PAUSE, name));

        var result = LocalRunner.moving(function, new LocalObjects()).run("{}");

        assertThat(result.effects()).hasSize(2);
        assertThat(result.outcome().stderr()).startsWith("    at " + name + "\n");
    }

    @Test
    void aModulePreparedForAnotherEngineStillLoadsButOneInAnotherFormatDoesNot()
            throws InvalidModuleException, IOException {
        var prepared = PreparedModule.parseFrom(runtime.prepare(Guests.assemble("(module " + START + ")")));

        var function = runtime.load(prepared.toBuilder().clearCompiled().build().toByteArray());

        assertThat(LocalRunner.inPlace(function, new LocalObjects()).run("{}").outcome())
                .isEqualTo(new Outcome.Succeeded("", ""));
        assertThatExceptionOfType(InvalidModuleException.class)
                .isThrownBy(() ->
                        runtime.load(prepared.toBuilder().setFormat(99).build().toByteArray()))
                .withMessageContaining("deploy it again");
    }
}
