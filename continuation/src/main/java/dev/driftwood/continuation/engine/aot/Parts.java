package dev.driftwood.continuation.engine.aot;

import dev.driftwood.continuation.job.Job;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Turns wasm2c's one file into several that compile side by side, keeping only its prelude and its functions.
 *
 * <p>It also makes the functions stoppable. Code can run for ever only by jumping backwards or by calling, so there is
 * a poll at every label that a later line jumps to, and on entering every function that calls.
 */
final class Parts {
    /** Of C. Small enough to keep many cores busy, and clang's memory modest. */
    private static final int PART_CHARACTERS = 600_000;

    private static final String END_OF_PRELUDE = "static bool s_module_initialized";
    private static final Pattern FUNCTION = Pattern.compile("static [\\w ]+ w2c_f(\\d+)\\(");
    private static final Pattern LABEL_OR_JUMP = Pattern.compile("(?m)^ *(w2c_\\w+):|goto (\\w+);");
    private static final Pattern IMPORT_CALL = Pattern.compile("\\(\\*Z_hostZ_(\\d+)\\)\\(instance->Z_host_instance");
    private static final Pattern CALL = Pattern.compile("w2c_f\\d+\\(instance|CALL_INDIRECT");

    private static final Map<String, String> PRELUDE_EDITS = Map.of(
            // This barrier keeps an unused load alive for a signal handler's sake. Here the check is explicit.
            "#define wasm_asm __asm__",
            "#define wasm_asm(...)",
            // The size and its padding are one word, which a comparison can take from memory without a register.
            "  if (UNLIKELY(offset + (uint64_t)len > mem->size)) \\",
            "  if (UNLIKELY(offset + (uint64_t)len > *(const uint64_t*)&mem->size)) \\",
            // One comparison instead of three, for every number that fits.
            "#define TRUNC_SAT_S(ut, st, ft, min, smin, minop, max, smax, x) \\",
            "#define TRUNC_SAT_S(ut, st, ft, min, smin, minop, max, smax, x) LIKELY(fabs(x) < (max)) ? (ut)(st)(x) : \\",
            // Memory never shrinks, so what clang can prove to lie within its first size needs no check: most tables.
            "#define MEMCHECK(mem, a, t) RANGE_CHECK(mem, a, sizeof(t))",
            """
            #define DW_IS_SURE(truth) (__builtin_constant_p(truth) && (truth))
            #define MEMCHECK(mem, a, t) if (!DW_IS_SURE(a + sizeof(t) <= DW_LEAST_BYTES)) RANGE_CHECK(mem, a, sizeof(t))""");

    private final Job job;
    private final List<Path> written = new ArrayList<>();
    private final StringBuilder declarations = new StringBuilder();
    private final StringBuilder part = new StringBuilder();

    private Parts(Job job) {
        this.job = job;
    }

    static List<Path> split(Job job, Path translated, Outline outline) throws IOException {
        var parts = new Parts(job);
        var header = new StringBuilder("""
                #define WASM_RT_MEMCHECK_SIGNAL_HANDLER 0
                #define WASM_RT_USE_STACK_DEPTH_COUNT 0
                #define Z_guest_instance_t wasm2c_instance_t
                """);
        header.append("#define DW_LEAST_BYTES " + outline.initialBytes() + "\n");
        try (BufferedReader lines = Files.newBufferedReader(translated)) {
            for (String line = next(lines); !line.startsWith(END_OF_PRELUDE); line = next(lines)) {
                header.append(PRELUDE_EDITS.getOrDefault(line, line)).append('\n');
            }
            parts.takeFunctions(lines);
        }
        header.append(outline.macros())
                .append(binding())
                .append(outline.imports())
                .append(parts.declarations);
        Files.writeString(job.file("shared.h"), header);
        parts.finishPart("");
        parts.part.append(outline.definitions());
        parts.finishPart("#define DW_DEFINITIONS\n");
        return parts.written;
    }

    private void takeFunctions(BufferedReader lines) throws IOException {
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            Matcher start = FUNCTION.matcher(line);
            if (!start.lookingAt()) {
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
            while (!line.equals("}")) {
                line = next(lines);
                text.append('\n').append(line.stripLeading());
            }
            part.append(instrument(start.group(1), text)).append('\n');
            if (part.length() >= PART_CHARACTERS) {
                finishPart("");
            }
        }
    }

    private static String instrument(String index, CharSequence translated) {
        String function = IMPORT_CALL.matcher(translated).replaceAll("w2c_f$1(instance");
        String kind = CALL.matcher(function).find() ? "" : "_LEAF";
        // Guest memory never overlaps the instance. Knowing so, clang keeps the memory's base and size in registers.
        return withPolls(function)
                .replace("Z_guest_instance_t* instance", "Z_guest_instance_t* restrict instance")
                .replace("FUNC_PROLOGUE", "DW_ENTER" + kind + "(" + index + ")")
                .replace("FUNC_EPILOGUE", "DW_LEAVE" + kind);
    }

    private static String withPolls(String function) {
        var labelEnds = new HashMap<String, Integer>();
        var polls = new TreeSet<Integer>();
        for (Matcher found = LABEL_OR_JUMP.matcher(function); found.find(); ) {
            if (found.group(1) != null) {
                labelEnds.put(found.group(1), found.end());
            } else if (labelEnds.containsKey(found.group(2))) {
                polls.add(labelEnds.get(found.group(2)));
            }
        }
        var polling = new StringBuilder();
        int copied = 0;
        for (int at : polls) {
            polling.append(function, copied, at).append(" DW_POLL;");
            copied = at;
        }
        return polling.append(function, copied, function.length()).toString();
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
