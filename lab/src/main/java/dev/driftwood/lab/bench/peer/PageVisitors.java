package dev.driftwood.lab.bench.peer;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.LabException;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.store.BulkConnection;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/** A closed loop of GETs, each sent to the server with the fewest open. All answers to one URL must be the same bytes. */
public final class PageVisitors {
    private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final List<URI> servers;
    private final String token;
    private final AtomicIntegerArray open;
    private final AtomicInteger refusals = new AtomicInteger();
    private final Map<String, byte[]> bodies = new ConcurrentHashMap<>();

    public PageVisitors(List<URI> servers, String token) {
        this.servers = servers;
        this.token = token;
        open = new AtomicIntegerArray(servers.size());
    }

    /** Fetches them all, in order, asking again for any that is refused. Returns how many that was a second. */
    public double fetch(List<String> urls, int clients) {
        var next = new AtomicInteger();
        long start = System.nanoTime();
        Parallel.forEach(IntStream.range(0, clients).boxed().toList(), _ -> {
            var connections = new HashMap<Integer, BulkConnection>();
            try {
                for (int i = next.getAndIncrement(); i < urls.size(); i = next.getAndIncrement()) {
                    fetchOne(urls.get(i), i, connections);
                }
                for (BulkConnection connection : connections.values()) {
                    connection.close();
                }
            } catch (IOException e) {
                throw new LabException("a fetch broke off: " + e.getMessage(), e);
            }
        });
        return urls.size() * 1e9 / (double) (System.nanoTime() - start);
    }

    /** What each URL was answered with. */
    public Map<String, byte[]> bodies() {
        return bodies;
    }

    public int refusals() {
        return refusals.get();
    }

    private void fetchOne(String url, int turn, Map<Integer, BulkConnection> connections) throws IOException {
        Deadline deadline = Deadline.after(PATIENCE);
        do {
            int server = IntStream.range(turn, turn + servers.size())
                    .mapToObj(i -> i % servers.size())
                    .min(Comparator.comparingInt(open::get))
                    .orElseThrow();
            BulkConnection connection = connections.get(server);
            if (connection == null) {
                connection = new BulkConnection(servers.get(server), token);
                connections.put(server, connection);
            }
            open.incrementAndGet(server);
            Optional<byte[]> body = connection.get(url);
            open.decrementAndGet(server);
            if (body.isPresent()) {
                if (!Arrays.equals(body.get(), bodies.computeIfAbsent(url, _ -> body.get()))) {
                    throw new LabException("wrong answer: " + url + " was answered in two ways");
                }
                return;
            }
            refusals.incrementAndGet();
        } while (deadline.pause(PAUSE_AFTER_REFUSAL));
        throw new LabException(url + " was refused for " + PATIENCE.toSeconds() + " s");
    }
}
