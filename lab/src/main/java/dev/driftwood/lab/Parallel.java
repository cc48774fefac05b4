package dev.driftwood.lab;

import dev.driftwood.tooling.CommandException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Does the same to many things, each on a virtual thread. The first failure interrupts the rest and is thrown. */
public final class Parallel {
    private Parallel() {}

    public static <T> void forEach(Collection<T> items, Consumer<T> action) {
        map(items, items.size(), item -> {
            action.accept(item);
            return item;
        });
    }

    /** The results of the two, which run at once. */
    public static <R> List<R> both(Supplier<R> one, Supplier<R> other) {
        return map(List.of(one, other), 2, Supplier::get);
    }

    /** The result of {@code work}, once both it and {@code meanwhile} have ended. */
    public static <R> R alongside(Supplier<R> work, Runnable meanwhile) {
        List<Optional<R>> results = both(() -> Optional.of(work.get()), () -> {
            meanwhile.run();
            return Optional.empty();
        });
        return results.getFirst().orElseThrow();
    }

    /** The results, in the order of {@code items}. */
    public static <T, R> List<R> map(Collection<T> items, int atOnce, Function<T, R> action) {
        try (var threads = Executors.newFixedThreadPool(
                Math.max(1, atOnce), Thread.ofVirtual().factory())) {
            var ended = new ExecutorCompletionService<R>(threads);
            List<Future<R>> results = items.stream()
                    .map(item -> ended.submit(() -> action.apply(item)))
                    .toList();
            try {
                for (int i = 0; i < results.size(); i++) {
                    ended.take().get();
                }
                return results.stream().map(Future::resultNow).toList();
            } catch (ExecutionException e) {
                if (e.getCause() instanceof Error error) {
                    throw error;
                }
                throw e.getCause() instanceof RuntimeException failure
                        ? failure
                        : new CommandException(e.toString(), e);
            } catch (InterruptedException e) {
                throw CommandException.interrupted(e);
            } finally {
                threads.shutdownNow();
            }
        }
    }
}
