package dev.driftwood.lab.bench.store;

import dev.driftwood.tooling.CommandException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Works many connections to one server at once, each on a thread that blocks in the kernel. */
record Connections(URI server, String token) {
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    interface Work<T> {
        T run(int number, BulkConnection connection) throws IOException;
    }

    <T> List<T> run(int count, Work<T> work) {
        List<Callable<T>> tasks = IntStream.range(0, count)
                .<Callable<T>>mapToObj(number -> () -> {
                    try (var connection = new BulkConnection(server, token)) {
                        return work.run(number, connection);
                    }
                })
                .toList();
        try (var threads = Executors.newFixedThreadPool(count)) {
            var results = new ArrayList<T>();
            for (Future<T> task : threads.invokeAll(tasks, PATIENCE.toSeconds(), TimeUnit.SECONDS)) {
                results.add(task.get());
            }
            return results;
        } catch (ExecutionException | CancellationException e) {
            throw new CommandException("a transfer with " + server + " failed: " + e.getMessage(), e);
        } catch (InterruptedException e) {
            throw CommandException.interrupted(e);
        }
    }

    /** Each on a connection of its own, all at once. */
    void put(List<SeededContent> contents) {
        run(contents.size(), (number, connection) -> {
            connection.put(contents.get(number));
            return number;
        });
    }

    /** Reads each back in turn. */
    void verify(List<SeededContent> contents) {
        run(1, (number, connection) -> {
            for (SeededContent content : contents) {
                connection.verify(content);
            }
            return number;
        });
    }
}
