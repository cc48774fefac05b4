package dev.driftwood.continuation.prepare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Guests;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValidationTest {
    private static final String ORACLE = Guests.HOME
            .resolve("continuation/src/test/resources/oracles/validate.js")
            .toString();

    /** For a longer search, set these properties. */
    private static final long SEED = Long.getLong("driftwood.validation.seed", 0);

    private static final int MODULES = Integer.getInteger("driftwood.validation.modules", 12_000);

    /** A valid module may still be no function, as when it imports what there is not, but it is then told that. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whateverV8RefusesIsRefusedAndWhatItAcceptsIsNeverCalledInvalid(boolean hasVectors) throws IOException {
        var writer = new RandomModules(SEED);
        List<byte[]> modules = Stream.generate(() -> hasVectors ? writer.nextWithVectors() : writer.next())
                .limit(MODULES)
                .toList();
        String lines = modules.stream().map(HexFormat.of()::formatHex).collect(joining("\n"));
        List<String> verdicts = new String(Guests.output(lines.getBytes(UTF_8), "node", ORACLE), UTF_8)
                .lines()
                .toList();

        var disagreements = new ArrayList<String>();
        for (int i = 0; i < MODULES; i++) {
            String ours = refusalOf(modules.get(i));
            if (verdicts.get(i).equals("valid")
                    ? ours.contains("not valid") || ours.contains("cannot be compiled")
                    : ours.isEmpty()) {
                disagreements.add("V8: %s; we: %s; %s\n"
                        .formatted(verdicts.get(i), ours, HexFormat.of().formatHex(modules.get(i))));
            }
        }
        assertThat(disagreements).isEmpty();
        assertThat(verdicts.stream().filter("valid"::equals).count()).isBetween(MODULES / 10L, MODULES / 2L);
    }

    /** The first function leaves a block open after its own end, and the second returns a value of that block's type. */
    @Test
    void bytesAfterAFunctionsEndCannotMakeAnotherFunctionPassForWellTyped() {
        var module = BinaryModule.of(ByteString.copyFrom(
                Guests.assemble("(module (func (export \"_start\")) (func (param f64) (result i32)))")));
        String padding = "00" + "01".repeat(33_000);
        byte[] wasm = module.withBodies(List.of(hex(padding + "0b027c02400b"), hex(padding + "20000f0b")))
                .bytes();

        assertThatExceptionOfType(InvalidModuleException.class)
                .isThrownBy(() -> ModulePreparation.inThisProcess(wasm))
                .withMessageContaining("bytes after its end");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(func (result i32) (return (f64.const 1e30)))",
                "(func (local i32) (local.set 0 (f64.const 1e30)))",
                "(func (drop (i32.div_s (i32.const 1) (i64.const 0x100000000))))",
                "(func (drop (i32.load (f32.const -1))))",
                "(func (drop (block (result i32) (br_if 0 (f64.const 1e30) (i32.const 1)) (drop) (i32.const 0))))",
                "(func $f (param i32) (call $f (f64.const 1e30)))",
                "(func (drop (select (i32.const 0) (f64.const 1e30) (i32.const 0))))"
            })
    void theTranslatorRefusesAnIllTypedModuleThatNobodyValidated(String function) {
        byte[] wasm = Guests.assemble("(module (memory 1) (func (export \"_start\")) " + function + ")");

        assertThatExceptionOfType(InvalidModuleException.class)
                .isThrownBy(() -> Guests.NATIVE.compile(MappedBytes.of(wasm), _ -> {}))
                .withMessageContaining("not valid WebAssembly");
    }

    @Test
    void codeThatCanNeverRunMayHaveNestedConditionalsWithResults() throws IOException {
        byte[] wasm = Guests.assemble("""
                (module (func (export "_start"))
                  (func (param i32) (result i32)
                    i32.const 0 block (result i32) i32.const 0 end br_if 0 drop local.get 0 i32.const 0 br 0
                    i32.const 0 if (result i32)
                      local.get 0 if (result i32) local.get 0 else i32.const 0 end
                    else local.get 0 end
                    br_if 0 drop i32.const 0 if (result i32) i32.const 0 else local.get 0 end))""");

        assertThat(refusalOf(wasm)).isEmpty();
    }

    /** Empty if it is accepted. */
    private static String refusalOf(byte[] wasm) throws IOException {
        try {
            ModulePreparation.inThisProcess(wasm);
            return "";
        } catch (InvalidModuleException e) {
            return String.valueOf(e.getMessage());
        }
    }

    private static ByteString hex(String digits) {
        return ByteString.copyFrom(HexFormat.of().parseHex(digits));
    }
}
