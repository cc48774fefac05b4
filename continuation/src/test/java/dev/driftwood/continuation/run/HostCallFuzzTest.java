package dev.driftwood.continuation.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.CountingSupervisor;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.host.Imports;
import dev.driftwood.continuation.local.LocalObjects;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.statistics.Statistics;

/**
 * A guest that makes whatever host calls a script tells it to, and then writes out its whole memory. No script may make
 * the host throw, leak budget, or behave differently because the function moved.
 */
class HostCallFuzzTest {
    private static final List<String> IMPORTS = Imports.names();
    private static final int MEMORY_BYTES = 8 << 16;
    private static final int SCRIPT_AT = 4096;
    private static final int CALL_BYTES = 10 * Long.BYTES;
    private static final int CALLS = 40;
    private static final int IOVECS_AT = 64;
    private static final int FREE_FROM = 16_384;
    private static final long[] AWKWARD = {
        0,
        1,
        -1,
        3,
        1025,
        65_536,
        MEMORY_BYTES - 1,
        MEMORY_BYTES,
        Integer.MAX_VALUE,
        Integer.MIN_VALUE,
        Long.MAX_VALUE,
        Long.MIN_VALUE
    };

    /**
     * What each parameter means, so that most calls get past their checks: a Descriptor, the Root, an Object that is
     * surely open, a Key and its Length, a Pointer, a Size, an offset X, a Vector, a Number that is small, Flags, a Bit, Half a byte of flags.
     */
    private static final Map<String, String> PLAUSIBLE = Map.ofEntries(
            Map.entry("driftwood.open", "KL"),
            Map.entry("driftwood.read", "OXPS"),
            Map.entry("driftwood.map", "OXPS"),
            Map.entry("driftwood.discard", "PS"),
            Map.entry("driftwood.describe", "OP"),
            Map.entry("driftwood.stat", "KLP"),
            Map.entry("driftwood.list", "KNKNPN"),
            Map.entry("driftwood.write", "KLPSFP"),
            Map.entry("driftwood.append", "KLPSP"),
            Map.entry("driftwood.delete", "KLF"),
            Map.entry("wasi_snapshot_preview1.path_open", "RBKLHFFHP"),
            Map.entry("wasi_snapshot_preview1.path_rename", "RKLRKL"),
            Map.entry("wasi_snapshot_preview1.path_create_directory", "RKL"),
            Map.entry("wasi_snapshot_preview1.path_remove_directory", "RKL"),
            Map.entry("wasi_snapshot_preview1.fd_filestat_get", "DP"),
            Map.entry("wasi_snapshot_preview1.fd_allocate", "DXS"),
            Map.entry("wasi_snapshot_preview1.fd_fdstat_set_flags", "DH"),
            Map.entry("wasi_snapshot_preview1.path_unlink_file", "RKL"),
            Map.entry("wasi_snapshot_preview1.path_filestat_get", "RBKLP"),
            Map.entry("wasi_snapshot_preview1.fd_read", "DVNP"),
            Map.entry("wasi_snapshot_preview1.fd_write", "DVNP"),
            Map.entry("wasi_snapshot_preview1.fd_pread", "DVNXP"),
            Map.entry("wasi_snapshot_preview1.fd_pwrite", "DVNXP"),
            Map.entry("wasi_snapshot_preview1.fd_seek", "DXNP"),
            Map.entry("wasi_snapshot_preview1.fd_readdir", "DPSNP"),
            Map.entry("wasi_snapshot_preview1.fd_filestat_set_size", "DX"),
            Map.entry("wasi_snapshot_preview1.fd_renumber", "DD"),
            Map.entry("wasi_snapshot_preview1.fd_sync", "D"),
            Map.entry("wasi_snapshot_preview1.fd_close", "D"),
            Map.entry("wasi_snapshot_preview1.poll_oneoff", "PPNP"));

    private static final List<String> LIKELY =
            PLAUSIBLE.keySet().stream().sorted().toList();
    private static final BothEngines INTERPRETER = Guests.wat(interpreter());

    @Property(tries = 1_000, shrinking = ShrinkingMode.OFF)
    void noSequenceOfCallsHarmsTheHostOrNoticesAMove(@ForAll Random random) {
        byte[] script = script(random);
        Supplier<LocalObjects> objects = () -> {
            LocalObjects fresh = Runs.objects();
            fresh.put("b/fuz", script);
            return fresh;
        };

        Outcome outcome = Runs.bothWays(INTERPRETER, objects, Runs.inputs("{}"), Limits.DEFAULT)
                .outcome();

        var budget = new CountingSupervisor(MEMORY_BYTES + random.nextInt(2 << 20));
        Runs.finish(Runs.start(INTERPRETER, Runs.inputs("{}"), budget), objects.get());
        assertThat(budget.held()).isZero();
        Statistics.collect(outcome instanceof Outcome.Succeeded);
        Statistics.coverage(ends -> {
            ends.check(true).percentage(share -> share > 10);
            ends.check(false).percentage(share -> share > 10);
        });
    }

    private static byte[] script(Random random) {
        ByteBuffer script = ByteBuffer.allocate(CALLS * CALL_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        while (script.hasRemaining()) {
            List<String> names = random.nextInt(8) == 0 ? IMPORTS : LIKELY;
            String name = names.get(random.nextInt(names.size()));
            String meanings = PLAUSIBLE.getOrDefault(name, "DP");
            script.putLong(IMPORTS.indexOf(name));
            for (int i = 0; i < CALL_BYTES / Long.BYTES - 1; i++) {
                char meaning = i < meanings.length() ? meanings.charAt(i) : 'N';
                script.putLong(
                        random.nextInt(150) == 0
                                ? AWKWARD[random.nextInt(AWKWARD.length)]
                                : plausible(meaning, random));
            }
        }
        return script.array();
    }

    private static long plausible(char meaning, Random random) {
        return switch (meaning) {
            case 'D' -> random.nextInt(6) == 0 ? random.nextInt(10) : 6 + random.nextInt(2);
            case 'R' -> 3;
            case 'O' -> 5;
            case 'K' -> 8L * (1 + random.nextInt(5));
            case 'B' -> random.nextInt(2);
            case 'H' -> random.nextInt(16);
            case 'L' -> random.nextInt(8) == 0 ? 1 : 5;
            case 'P' -> FREE_FROM + 4096L * random.nextInt(60);
            case 'S' -> random.nextInt(random.nextBoolean() ? 2_000 : 260_000);
            case 'X' -> random.nextInt(random.nextBoolean() ? 1_000 : 1_600_000);
            case 'V' -> IOVECS_AT;
            case 'F' -> random.nextInt(3) == 0 ? -1 : random.nextInt(128);
            default -> 1 + random.nextInt(2);
        };
    }

    private static String interpreter() {
        var imports = new StringBuilder();
        var dispatch = new StringBuilder();
        for (int index = 0; index < IMPORTS.size(); index++) {
            String name = IMPORTS.get(index);
            String[] signature = Arrays.stream(
                            Imports.find(name).orElseThrow().signature().split(":", -1))
                    .map(letters -> letters.replace("i", " i32").replace("I", " i64"))
                    .toArray(String[]::new);
            imports.append("(import \"%s\" (func $%s (param%s) (result%s)))\n"
                    .formatted(name.replace(".", "\" \""), name, signature[0], signature[1]));
            var call = new StringBuilder("(call $" + name);
            int offset = 0;
            for (String type : signature[0].split(" ")) {
                call.append(type.isEmpty() ? "" : " (%s.load offset=%d (local.get $at))".formatted(type, offset += 8));
            }
            String keepingResult =
                    signature[1].isEmpty() ? call + ")" : "(i32.store offset=4 (local.get $at) " + call + "))";
            dispatch.append("(if (i32.eq (i32.load (local.get $at)) (i32.const %d)) (then %s))\n"
                    .formatted(index, keepingResult));
        }
        ByteBuffer iovecs = ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN);
        iovecs.putInt(100_000).putInt(70_000).putInt(FREE_FROM).putInt(300);
        return """
            (module %s (memory %d)
              (data (i32.const 0) "b/fuz...b/one...b/two...b/new...tmp/a...b/d/e") (data (i32.const %d) "%s")
              (func (export "_start") (local $at i32)
                (local.set $at (i32.const %d))
                (drop (call $driftwood.read (call $driftwood.open (i32.const 0) (i32.const 5))
                  (i64.const 0) (local.get $at) (i32.const %d)))
                (drop (call $driftwood.open (i32.const 8) (i32.const 5)))
                (loop %s
                  (br_if 0 (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const %d))) (i32.const %d))))
                (drop (call $driftwood.append (i32.const 0) (i32.const 5)
                  (i32.const 0) (i32.shl (memory.size) (i32.const 16)) (i32.const 0)))))""".formatted(
                        imports,
                        MEMORY_BYTES >> 16,
                        IOVECS_AT,
                        HexFormat.of().withPrefix("\\").formatHex(iovecs.array()),
                        SCRIPT_AT,
                        CALLS * CALL_BYTES,
                        dispatch,
                        CALL_BYTES,
                        SCRIPT_AT + CALLS * CALL_BYTES);
    }
}
