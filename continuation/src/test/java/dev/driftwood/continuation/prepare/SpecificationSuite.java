package dev.driftwood.continuation.prepare;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.binary.BinaryModule;
import dev.driftwood.wasm.engine.Trap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the scripts of WebAssembly's own test suite through preparing and an engine. No package has them, so this is run by hand.
 * Its arguments are {@code jvm}, {@code split} or {@code native}, and then the files that {@code wast2json} made of the scripts.
 *
 * <p>A function cannot import from other modules, so a module that does is passed over, with all that is asserted of it.
 */
public final class SpecificationSuite {
    private final String engine;
    private final Map<String, Integer> counts = new TreeMap<>();
    private @Nullable DrivenModule current;

    private SpecificationSuite(String engine) {
        this.engine = engine;
    }

    public static void main(String[] arguments) {
        var suite = new SpecificationSuite(arguments[0]);
        System.out.println(LocalRunner.onGuestThread(() -> {
            List.of(arguments).subList(1, arguments.length).forEach(script -> suite.run(Path.of(script)));
            return suite.counts.toString();
        }));
        System.exit(suite.counts.keySet().stream().anyMatch(kind -> kind.endsWith("failed")) ? 1 : 0);
    }

    private void run(Path script) {
        try {
            for (JsonNode command : new ObjectMapper().readTree(script.toFile()).path("commands")) {
                String verdict = "failed";
                try {
                    verdict = perform(
                            command,
                            script.resolveSibling(command.path("filename").asText()));
                } catch (InvalidModuleException | RuntimeException | AssertionError | LinkageError e) {
                    System.out.println(script.getFileName() + ":" + command.path("line") + " " + e);
                }
                counts.merge(command.path("type").asText() + " " + verdict, 1, Integer::sum);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String perform(JsonNode command, Path file) throws IOException, InvalidModuleException {
        String type = command.path("type").asText();
        JsonNode action = command.path("action");
        if (type.equals("module")) {
            current = null;
            byte[] wasm = Files.readAllBytes(file);
            if (DrivenModule.hasImports(wasm)) {
                return "skipped";
            }
            current = new DrivenModule(wasm, engine);
        } else if (type.matches("assert_un(instantiable|linkable)")) {
            byte[] wasm = Files.readAllBytes(file);
            if (DrivenModule.hasImports(wasm)) {
                return "skipped";
            }
            assertThatThrownBy(() -> new DrivenModule(wasm, engine))
                    .isInstanceOfAny(InvalidModuleException.class, Trap.class);
        } else if (file.toString().endsWith(".wasm")) {
            requireInvalid(Files.readAllBytes(file));
        } else if (current == null || !action.path("type").asText().equals("invoke") || action.has("module")) {
            return "skipped";
        } else {
            invoke(command, action, type.matches("assert_(trap|exhaustion)"));
        }
        return "passed";
    }

    private static void requireInvalid(byte[] wasm) {
        assertThatThrownBy(() -> ModuleInspection.validate(
                        BinaryModule.of(ModuleParts.of(wasm).code().toByteString())))
                .isInstanceOfAny(InvalidModuleException.class, IllegalArgumentException.class);
    }

    private void invoke(JsonNode command, JsonNode action, boolean mustTrap) {
        List<BigInteger> results;
        try {
            results = Objects.requireNonNull(current)
                    .invoke(
                            action.path("field").asText(),
                            action.path("args")
                                    .valueStream()
                                    .map(SpecificationSuite::bitsOf)
                                    .toList());
        } catch (Trap trap) {
            if (mustTrap) {
                return;
            }
            throw trap;
        }
        JsonNode expected = command.path("expected");
        boolean isRight = command.has("either")
                ? command.path("either").valueStream().anyMatch(one -> matches(one, results.getFirst()))
                : IntStream.range(0, expected.size())
                        .allMatch(i -> !expected.path(i).has("value") || matches(expected.path(i), results.get(i)));
        if (mustTrap || !isRight) {
            throw new AssertionError(
                    "it gave " + results.stream().map(bits -> bits.toString(16)).toList());
        }
    }

    private static BigInteger bitsOf(JsonNode value) {
        BigInteger bits = BigInteger.ZERO;
        for (String lane : lanesOf(value).reversed()) {
            bits = bits.shiftLeft(laneBits(value)).or(new BigInteger(lane));
        }
        return bits;
    }

    private static boolean matches(JsonNode value, BigInteger actual) {
        List<String> lanes = lanesOf(value);
        int bits = laneBits(value);
        long quietNan = bits == Float.SIZE ? Float.floatToIntBits(Float.NaN) : Double.doubleToLongBits(Double.NaN);
        return IntStream.range(0, lanes.size()).allMatch(i -> {
            long lane = actual.shiftRight(i * bits).longValue() & (-1L >>> -bits);
            return switch (lanes.get(i)) {
                case "nan:canonical" -> (lane & ~(1L << (bits - 1))) == quietNan;
                case "nan:arithmetic" -> (lane & quietNan) == quietNan;
                default -> lane == new BigInteger(lanes.get(i)).longValue();
            };
        });
    }

    /** A prepared module's references are integers, with zero for null. */
    private static List<String> lanesOf(JsonNode value) {
        JsonNode given = value.path("value");
        if (value.path("type").asText().endsWith("ref")) {
            return List.of(given.asText().equals("null") ? "0" : Long.toString(given.asLong() + 1));
        }
        return given.isArray() ? given.valueStream().map(JsonNode::asText).toList() : List.of(given.asText());
    }

    private static int laneBits(JsonNode value) {
        String type = value.path(value.has("lane_type") ? "lane_type" : "type").asText();
        return type.endsWith("ref") ? Integer.SIZE : Integer.parseInt(type.substring(1));
    }
}
