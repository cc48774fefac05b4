package dev.driftwood.lab.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.client.InvocationReply;
import java.io.Console;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Tells the demo in a terminal, and in plain lines when the output is a file. */
final class Narrator {
    private static final Duration FRAME = Duration.ofMillis(100);
    private static final String CLEAR_LINE = "\r\033[K";

    private final PrintStream out = System.out;
    private final boolean live =
            Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent()
                    && System.getenv("NO_COLOR") == null;
    private final boolean unicode = out.charset().equals(UTF_8);

    void chapter(String title) {
        out.println("\n" + paint("1", title));
    }

    void say(String line) {
        out.println((live ? CLEAR_LINE : "") + "  " + line);
    }

    void alarm(String line) {
        say(paint("1;31", unicode ? "✗" : "x") + " " + line);
    }

    void done(String line) {
        say(paint("32", unicode ? "✓" : "*") + " " + line);
    }

    /** Does the work with a spinner beside its name, then ticks it off. */
    <T> T step(String name, Supplier<T> work) {
        long start = System.nanoTime();
        T result = spinning(name, work);
        done(name + paint("2", "  %.1f s".formatted((System.nanoTime() - start) / 1e9)));
        return result;
    }

    <T> T spinning(String name, Supplier<T> work) {
        var result = CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
        String frames = unicode ? "⠋⠙⠹⠸⠼⠴⠦⠧⠇⠏" : "|/-\\";
        for (int frame = 0; live && !result.isDone(); frame++) {
            out.print(CLEAR_LINE + "  " + frames.charAt(frame % frames.length()) + " " + name);
            out.flush();
            LockSupport.parkNanos(FRAME.toNanos());
        }
        out.print(live ? CLEAR_LINE : "");
        try {
            return result.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : e;
        }
    }

    /** One line for the invocation, and one for each time that it moved. */
    void tell(Journey journey) {
        done("%s of %s%s"
                .formatted(
                        paint("1", journey.function()),
                        journey.source(),
                        paint(
                                "2",
                                "  %s, %d ms"
                                        .formatted(
                                                Journey.size(journey.sourceBytes()),
                                                journey.took().toMillis()))));
        String from = journey.start();
        for (InvocationReply.Hop move : journey.moves()) {
            String arrow = (unicode ? "──%8s ──▶" : "--%8s -->").formatted(Journey.size(move.continuationBytes()));
            say("    %s %s %s  %s"
                    .formatted(
                            paint("36", from),
                            arrow,
                            paint("36", move.node()),
                            paint("2", "to " + move.effect() + " " + move.key())));
            from = move.node();
        }
    }

    private String paint(String style, String text) {
        return live ? "\033[" + style + "m" + text + "\033[0m" : text;
    }
}
