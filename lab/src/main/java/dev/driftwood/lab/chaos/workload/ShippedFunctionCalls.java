package dev.driftwood.lab.chaos.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.history.Script.Action;
import dev.driftwood.lab.chaos.history.Script.Step;
import dev.driftwood.lab.chaos.history.Value;
import dev.driftwood.lab.media.Corpus;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.lab.media.Mix;
import dev.driftwood.lab.media.MixSpec;
import dev.driftwood.lab.media.References;
import dev.driftwood.lab.media.Request;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Orders for the shipped functions, and how to tell whether each one's output is right. */
final class ShippedFunctionCalls {
    private final Corpus corpus;
    private final Mix mix;
    private final References references;
    private final Map<String, Function<byte[], Optional<String>>> inspections = new ConcurrentHashMap<>();

    ShippedFunctionCalls(Corpus corpus) {
        this.corpus = corpus;
        this.mix = new Mix(corpus, MixSpec.REFERENCE);
        this.references = new References(corpus).withReuse();
    }

    PlannedInvocation append(String id, String log, RandomGenerator random) {
        Value value = Value.of(id, 0, Scripts.drawLineSize(random));
        String line = new String(value.bytes(), US_ASCII).stripTrailing();
        var step = new Step(Action.APPEND, List.of(log), value.label());
        return order(id, "append", Map.of("key", log, "line", line), List.of(step), null);
    }

    PlannedInvocation sample(String id, Keys keys, RandomGenerator random) {
        MediaObject source =
                corpus.objects().get(random.nextInt(corpus.objects().size()));
        byte[] bytes = Folders.readBytes(source.file());
        int offset = random.nextInt(bytes.length);
        int length = random.nextInt(bytes.length - offset + 1);
        String crc = "%08x"
                .formatted(Digest.of(Arrays.copyOfRange(bytes, offset, offset + length))
                        .crc());
        String output = keys.own(id);
        inspections.put(
                output,
                found -> Optional.of(new String(found, US_ASCII))
                        .filter(text -> !text.equals(crc))
                        .map(text -> text + " instead of " + crc));
        var arguments = Map.of("source", source.name(), "offset", offset, "length", length, "output", output);
        return order(id, "sample", arguments, deriving(output, List.of(source.name())), crc);
    }

    PlannedInvocation media(String id, Keys keys, RandomGenerator random) {
        return media(id, keys, mix.next(random, keys.prefix() + "output-" + id));
    }

    /** The same job for all who give the same seed, each with an output of its own. */
    PlannedInvocation popularMedia(String id, Keys keys, long seed) {
        return media(id, keys, mix.next(new SplittableRandom(seed), keys.prefix() + "output-" + id));
    }

    private PlannedInvocation media(String id, Keys keys, Request request) {
        String output = keys.use(request.output().substring(keys.prefix().length()));
        inspections.put(output, found -> references.check(request.job(), found));
        return order(id, request.function(), request.arguments(), deriving(output, sourcesOf(request)), null);
    }

    /** What is wrong with an object, if it is a shipped function's output. */
    Optional<String> inspect(String key, byte[] bytes) {
        return inspections.getOrDefault(key, _ -> Optional.empty()).apply(bytes);
    }

    /** A contact sheet also reads the photos that its source lists. */
    private List<String> sourcesOf(Request request) {
        String source = request.job().source();
        Stream<String> listed = corpus.objects().stream()
                .filter(object -> object.name().equals(source) && object.kind() == MediaObject.Kind.PHOTO_LIST)
                .flatMap(list -> Stream.of(Json.read(list.file(), String[].class)));
        return Stream.concat(Stream.of(source), listed).toList();
    }

    private static List<Step> deriving(String output, List<String> sources) {
        return List.of(new Step(Action.READ, sources, null), new Step(Action.WRITE, List.of(output), null));
    }

    private static PlannedInvocation order(
            String id, String function, Object arguments, List<Step> steps, @Nullable String result) {
        return new PlannedInvocation(id, function, Json.compact(arguments), new Script(id, steps, 0), result);
    }
}
