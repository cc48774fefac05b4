package dev.driftwood.continuation.engine.aot;

import dev.driftwood.continuation.InvalidModuleException;
import dev.driftwood.continuation.binary.BinaryModule.Batch;
import dev.driftwood.continuation.job.Job;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns wasm2c's output into several files that compile side by side, keeping only its prelude and its functions. */
final class Parts {
    /** Of C. Small enough to keep many cores busy, and clang's memory modest. */
    private static final int PART_CHARACTERS = 600_000;

    private static final String END_OF_PRELUDE = "static bool s_module_initialized";
    private static final Pattern FUNCTION = Pattern.compile("static [\\w ]+ w2c_f(\\d+)\\(");

    /** Gains a first case: one comparison instead of three, for every number that fits. */
    private static final String CONVERSION = "#define TRUNC_SAT_S(ut, st, ft, min, smin, minop, max, smax, x) \\";

    private final Job job;
    private final Outline outline;
    private final List<Path> written = new ArrayList<>();
    private final StringBuilder declarations = new StringBuilder();
    private final StringBuilder part = new StringBuilder();

    private Parts(Job job, Outline outline) {
        this.job = job;
        this.outline = outline;
    }

    /** Has wasm2c translate the module, a batch at a time, and returns the files to compile. */
    static List<Path> write(Job job, Outline outline) throws IOException, InvalidModuleException {
        var parts = new Parts(job, outline);
        String prelude = "";
        for (Batch batch : outline.batches()) {
            try (BufferedReader lines = Files.newBufferedReader(Toolchain.translate(job, outline.anonymous(batch)))) {
                prelude = takePrelude(lines);
                parts.takeFunctions(lines, batch);
            }
        }
        var header = new StringBuilder("""
                #define WASM_RT_MEMCHECK_SIGNAL_HANDLER 0
                #define WASM_RT_USE_STACK_DEPTH_COUNT 0
                #define Z_guest_instance_t wasm2c_instance_t
                """);
        header.append("#define DW_LEAST_BYTES " + outline.initialBytes() + "\n")
                .append(prelude)
                .append(outline.macros())
                .append(binding())
                .append(outline.imports())
                .append(parts.declarations);
        Files.writeString(job.file("shared.h"), header);
        parts.finishPart("");
        parts.part.append(outline.definitions());
        parts.finishPart("#define DW_DEFINITIONS\n");
        return parts.written;
    }

    /** It is the same for every batch. */
    private static String takePrelude(BufferedReader lines) throws IOException {
        var prelude = new StringBuilder();
        for (String line = next(lines); !line.startsWith(END_OF_PRELUDE); line = next(lines)) {
            prelude.append(line)
                    .append(line.equals(CONVERSION) ? "\nLIKELY(fabs(x) < (max)) ? (ut)(st)(x) : \\\n" : "\n");
        }
        return prelude.toString();
    }

    private void takeFunctions(BufferedReader lines, Batch batch) throws IOException, InvalidModuleException {
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            Matcher start = FUNCTION.matcher(line);
            if (!start.lookingAt() || !outline.isIn(batch, Integer.parseInt(start.group(1)))) {
                continue;
            }
            var text = new StringBuilder(line.substring("static ".length()));
            while (!line.endsWith(");") && !line.endsWith(") {")) {
                line = next(lines);
                text.append(line);
            }
            if (line.endsWith(");")) {
                declarations.append(text).append('\n');
                continue;
            }
            var body = new FunctionBody();
            while (!line.equals("}")) {
                line = next(lines);
                body.add(line.stripLeading());
            }
            part.append(text).append('\n').append(body.c(Integer.parseInt(start.group(1))));
            if (part.length() >= PART_CHARACTERS) {
                finishPart("");
            }
        }
    }

    private void finishPart(String preamble) throws IOException {
        Path file = job.file("part" + written.size() + ".c");
        written.add(Files.writeString(file, preamble + "#include \"shared.h\"\n" + part));
        part.setLength(0);
    }

    private static String next(BufferedReader lines) throws IOException {
        String line = lines.readLine();
        if (line == null) {
            throw new IOException("wasm2c's output ends early, or is not in the form that is expected");
        }
        return line;
    }

    private static String binding() throws IOException {
        try (InputStream text = Objects.requireNonNull(Parts.class.getResourceAsStream("binding.h"))) {
            return new String(text.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
