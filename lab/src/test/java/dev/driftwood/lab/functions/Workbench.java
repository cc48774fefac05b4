package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalWorkflow;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import dev.driftwood.wasm.InvalidModuleException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A folder in which tools make media and judge it, and in which the shipped WebAssembly runs. The file {@code x} is the
 * object {@code b/x}. A function moves to another instance at every effect.
 */
final class Workbench {
    private static final String BUCKET = "b";
    private static final FunctionRuntime RUNTIME = new FunctionRuntime();
    private static final Map<Path, LoadedFunction> LOADED = new ConcurrentHashMap<>();

    private final Path root;
    private final Path bucket;
    private final UnaryOperator<LocalRunner> setUp;

    Workbench(Path root) {
        this(root, UnaryOperator.identity());
    }

    private Workbench(Path root, UnaryOperator<LocalRunner> setUp) {
        this.setUp = setUp;
        this.root = root;
        this.bucket = Folders.create(root.resolve(BUCKET));
    }

    /** The same folder, as on a cluster whose reuse is on. */
    Workbench withReuse() {
        return new Workbench(root, LocalRunner::withReuse);
    }

    record Ran(Outcome outcome, List<Effect> effects, List<Integer> continuationBytes) {
        String printed() {
            assertThat(outcome).isInstanceOf(Outcome.Succeeded.class);
            return ((Outcome.Succeeded) outcome).stdout();
        }

        JsonNode result() {
            return Json.parse(printed());
        }

        /** Of the writes, in order. */
        List<String> contentTypes() {
            printed();
            return effects.stream()
                    .flatMap(
                            effect -> effect instanceof Effect.Write write ? write.contentType().stream() : Stream.of())
                    .toList();
        }

        long bytesRead() {
            return effects.stream()
                    .mapToLong(effect -> effect instanceof Effect.Read read ? read.length() : 0)
                    .sum();
        }

        void assertFailedWithoutWriting(String code, String... causes) {
            assertThat(outcome).isInstanceOfSatisfying(Outcome.Failed.class, failed -> {
                assertThat(failed.code()).as(failed.message()).isEqualTo(code);
                assertThat(failed.message()).contains(causes);
            });
            assertThat(effects).noneMatch(effect -> effect instanceof Effect.Write || effect instanceof Effect.Append);
        }
    }

    /** The arguments are JSON's members, with single quotes. */
    Ran run(String function, String arguments) {
        return run(function, arguments, Limits.MAX_MEMORY_BYTES);
    }

    Ran run(String function, String arguments, long memoryBytes) {
        LocalObjects objects = objects();
        Limits usual = Limits.DEFAULT;
        var limits = new Limits(memoryBytes, usual.cpu(), usual.outputBytes(), usual.writtenBytes(), usual.effects());
        var result = setUp.apply(
                        LocalRunner.moving(LOADED.computeIfAbsent(moduleOf(function), Workbench::load), objects))
                .run(new RunInputs(json(arguments), 0, Instant.EPOCH), limits);
        assertThat(result.usage().looks()).doesNotContain(OwnInputQuery.ENTROPY);
        for (Effect effect : result.outcome() instanceof Outcome.Succeeded ? result.effects() : List.<Effect>of()) {
            switch (effect) {
                case Effect.Write write -> save(objects, write.key());
                case Effect.Append append -> save(objects, append.key());
                default -> {}
            }
        }
        return new Ran(result.outcome(), result.effects(), result.continuationBytes());
    }

    /** Afterwards the folder has every object that the workflow has left, whatever its end. */
    Ran runWorkflow(String function, String arguments) {
        LocalObjects objects = objects();
        var workflow = new LocalWorkflow(Instant.EPOCH, _ -> Optional.empty());
        var result = LocalRunner.moving(LOADED.computeIfAbsent(moduleOf(function), Workbench::load), objects)
                .within(workflow)
                .run(json(arguments));
        for (Effect effect : workflow.committedEffects()) {
            if (effect instanceof Effect.Write write && objects.get(write.key()).isPresent()) {
                Folders.create(root.resolve(write.key()).resolveSibling(""));
                save(objects, write.key());
            }
        }
        return new Ran(result.outcome(), workflow.committedEffects(), result.continuationBytes());
    }

    private LocalObjects objects() {
        var objects = new LocalObjects();
        for (String name : shell("ls").lines().toList()) {
            objects.put(BUCKET + "/" + name, read(name));
        }
        return objects;
    }

    /** Runs a function that writes {@code b/output}, and requires the same bytes of its native build. */
    Ran runLikeNative(String function, String arguments, String output) {
        String named = arguments + ", 'output': 'b/" + output + "'";
        String program = Checkout.root().resolve("build/native/" + function).toString();
        ExternalCommand.of("env", "DRIFTWOOD_OBJECTS=" + root, program, json(named))
                .run();
        byte[] expected = read(output);
        write(output, new byte[0]);
        Ran ran = run(function, named + ", 'live_state_kib': 16");
        assertThat(ran.result().path("bytes").asInt()).isEqualTo(expected.length);
        assertThat(Arrays.mismatch(read(output), expected))
                .as("the first byte that differs")
                .isEqualTo(-1);
        return ran;
    }

    String shell(String command) {
        return ExternalCommand.of("env", "-C", bucket.toString(), "bash", "-eo", "pipefail", "-c", command)
                .run()
                .strip();
    }

    /** Any complaint of ffmpeg's fails the test. */
    void ffmpeg(String arguments) {
        assertThat(shell("ffmpeg -nostdin -v error -y " + arguments)).isEmpty();
    }

    /** Only in the clip's header. ffmpeg's own option for that differs between its releases. */
    void rotate(String clip, int degrees, String result) {
        shell("exiftool -q -Rotation=" + degrees + " -o - " + clip + " >" + result);
        assertThat(ffprobe(result, "stream_side_data=rotation")).containsPattern("90|180");
    }

    String ffprobe(String file, String entries) {
        return shell("ffprobe -v error -of csv=p=0 -show_entries " + entries + " " + file);
    }

    /** A JPEG as djpeg decodes it. A warning fails the test. */
    Pixels djpeg(String file) {
        shell("djpeg -strict -rgb -outfile decoded.ppm " + file);
        return Pixels.fromPpm(read("decoded.ppm"));
    }

    /** As ImageMagick shows the picture, after any options that follow its name, over a background of this colour. */
    Pixels over(String background, String picture) {
        shell("convert %s -background %s -flatten -type TrueColor -depth 8 shown.ppm".formatted(picture, background));
        return Pixels.fromPpm(read("shown.ppm"));
    }

    /** The first frame that ffmpeg gives for these options. */
    Pixels render(String arguments) {
        ffmpeg(arguments + " -sws_flags bicubic+accurate_rnd+full_chroma_int -frames:v 1 -pix_fmt rgb24 decoded.ppm");
        return Pixels.fromPpm(read("decoded.ppm"));
    }

    Path file(String name) {
        return bucket.resolve(name);
    }

    byte[] read(String name) {
        return Folders.readBytes(file(name));
    }

    void write(String name, byte[] bytes) {
        try {
            Files.write(file(name), bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void derive(String from, String to, UnaryOperator<byte[]> change) {
        write(to, change.apply(read(from)));
    }

    private void save(LocalObjects objects, String key) {
        write(key.substring(BUCKET.length() + 1), objects.get(key).orElseThrow());
    }

    private static String json(String members) {
        return "{" + members.replace('\'', '"') + "}";
    }

    /** A shipped function, or a module in this folder. */
    private Path moduleOf(String function) {
        return function.endsWith(".wasm")
                ? file(function)
                : Checkout.root().resolve("build/functions/" + function + ".wasm");
    }

    private static LoadedFunction load(Path module) {
        try {
            byte[] wasm = Folders.readBytes(module);
            return RUNTIME.load(RUNTIME.prepare(wasm));
        } catch (InvalidModuleException e) {
            throw new AssertionError(e);
        }
    }
}
