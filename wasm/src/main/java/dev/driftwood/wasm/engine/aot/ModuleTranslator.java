package dev.driftwood.wasm.engine.aot;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.binary.DecodedFunction;
import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.Signature;
import dev.driftwood.wasm.engine.Guest;
import dev.driftwood.wasm.engine.GuestImports;
import dev.driftwood.wasm.engine.Trap.Cause;
import dev.driftwood.wasm.job.ChildJvm;
import dev.driftwood.wasm.mapped.MappedBytes;
import dev.driftwood.wasm.wire.NativeCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Translates a prepared module to C, in files that compile side by side. It runs in a {@link ChildJvm}. */
final class ModuleTranslator {
    static final String INPUT = "guest.wasm";

    /** The file that gets the {@link NativeCode}, without its library. */
    static final String SHAPE = "shape";

    /** Of WebAssembly in one file. Small enough to keep many cores busy, and clang's memory modest. */
    private static final int PART_BYTES = 64 << 10;

    /** clang's time and memory grow faster than a function's length. The longest in clang itself is a little shorter. */
    private static final int MAX_FUNCTION_BYTES = 512 << 10;

    private static final String HEADER = "shared.h";

    private final Path folder;
    private final ModuleDeclarations module;
    private final CPrototypes prototypes;
    private final List<String> sources = new ArrayList<>();

    private ModuleTranslator(Path folder, ModuleDeclarations module) {
        this.folder = folder;
        this.module = module;
        this.prototypes = new CPrototypes(module);
    }

    /** The arguments are the folder, which slice of the code to translate, and how many there are. */
    public static void main(String[] arguments) throws IOException {
        Path folder = Path.of(arguments[0]);
        var binary = BinaryModule.of(MappedBytes.of(folder.resolve(INPUT)).toByteString());
        var translator = new ModuleTranslator(folder, ModuleDeclarations.of(binary));
        ChildJvm.serve(() ->
                translator.translate(binary.bodies(), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2])));
    }

    /** The last slice also gets everything that is not a function's body. */
    private void translate(List<ByteString> bodies, int slice, int slices) throws InvalidModuleException, IOException {
        Files.writeString(
                folder.resolve(HEADER),
                constants() + header("vectors.h") + header("binding.h") + prototypes.structures());
        var part = new StringBuilder();
        int partBytes = 0;
        long totalBytes = bodies.stream().mapToLong(ByteString::size).sum();
        long bytesBefore = 0;
        for (int index = module.importCount(); index < module.functionCount(); index++) {
            ByteString body = bodies.get(index - module.importCount());
            if (body.size() > MAX_FUNCTION_BYTES) {
                throw new InvalidModuleException("one of its functions is too long to compile to native code");
            }
            if (bytesBefore * slices / totalBytes == slice) {
                // A long function gets a file of its own, since clang may have to give up optimising that file.
                if (partBytes >= PART_BYTES || (partBytes > 0 && body.size() >= PART_BYTES)) {
                    write(slice, "", part);
                    partBytes = 0;
                }
                part.append(new FunctionTranslator(module, prototypes, decode(index, body)).translate(index));
                partBytes += body.size();
            }
            bytesBefore += body.size();
        }
        if (slice < slices - 1) {
            write(slice, "", part);
        } else {
            String entry = prototypes.use(module.exportedFunction(Guest.ENTRY_POINT));
            write(
                    slice,
                    "#define DW_ENTRY_POINT " + entry + "\n",
                    part.append(imports()).append(table()));
            Files.write(folder.resolve(SHAPE), shape().toByteArray());
        }
        Files.write(folder.resolve(ClangToolchain.SOURCES), sources);
    }

    private DecodedFunction decode(int function, ByteString body) throws InvalidModuleException {
        try {
            return DecodedFunction.ofPrepared(module, function, body);
        } catch (IllegalArgumentException e) {
            throw new InvalidModuleException("it is not valid WebAssembly: " + e.getMessage(), e);
        }
    }

    /** Empties the definitions. */
    private void write(int slice, String preamble, StringBuilder definitions) throws IOException {
        sources.add("part" + slice + "-" + sources.size() + ".c");
        Files.writeString(
                folder.resolve(sources.getLast()),
                preamble + "#include \"" + HEADER + "\"\n" + prototypes.takeDeclarations() + definitions);
        definitions.setLength(0);
    }

    private NativeCode shape() {
        return NativeCode.newBuilder()
                .addAllInitialGlobals(module.initialGlobals())
                .addAllImportParameterCounts(IntStream.range(0, module.importCount())
                        .mapToObj(
                                index -> module.signatureOf(index).parameters().size())
                        .toList())
                .build();
    }

    /** What {@code binding.h} expects to be defined. */
    private String constants() {
        List<Cause> all = List.of(Cause.values());
        String causes = IntStream.range(0, all.size())
                .mapToObj(i -> "DW_" + all.get(i).name() + " = " + (i + 1))
                .collect(joining(", "));
        return "enum { " + causes + " };\n"
                + "#define DW_LEAST_BYTES " + (long) module.initialPages() * GuestImports.WASM_PAGE_BYTES + "\n"
                + "#define DW_TABLE_SIZE " + module.tableSize() + "\n"
                + "#define DW_MAX_DEPTH " + Guest.MAX_CALL_DEPTH + "\n"
                + "#define DW_MAX_WEIGHT " + Guest.MAX_STACK_VALUES + "\n"
                + "#define DW_FREE_STACK_BYTES " + GuestImports.FREE_STACK_BYTES + "\n"
                + "#define DW_STACK_BYTES " + Guest.STACK_BYTES + "\n";
    }

    /** Each import is a function that passes its arguments to the host. They are all integers. */
    private String imports() {
        var c = new StringBuilder();
        for (int index = 0; index < module.importCount(); index++) {
            Signature signature = module.signatureOf(index);
            String passed = IntStream.range(0, signature.parameters().size())
                    .mapToObj(parameter -> "l" + parameter + ", ")
                    .collect(joining());
            c.append(prototypes.headOf(index))
                    .append(signature.results().isEmpty() ? " { " : " { return ")
                    .append("dw_host(instance, " + index + ", (u64[]){" + passed + "0}); }\n");
        }
        return c.toString();
    }

    private String table() {
        var c = new StringBuilder("const dw_element dw_table[DW_TABLE_SIZE + 1] = {\n");
        module.table()
                .forEach((place, function) -> c.append("[" + place + "] = {"
                        + prototypes.signatureId(module.typeIndexOf(function))
                        + ", (void (*)(void))" + prototypes.use(function) + "},\n"));
        return c.append("};\n").toString();
    }

    private static String header(String name) throws IOException {
        try (InputStream text = Objects.requireNonNull(ModuleTranslator.class.getResourceAsStream(name))) {
            return new String(text.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
