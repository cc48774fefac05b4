package dev.driftwood.invocation;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.function.FunctionService;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.replication.map.MapCache;
import java.time.Duration;
import java.util.concurrent.Executors;

/**
 * Does before a node reports ready what its first calls would otherwise wait for. It loads the newest modules, and asks a
 * sample of the shards a question, which opens connections, finds leaders and loads the classes on that path. It writes
 * nothing and runs no function. Whatever it has not done by its deadline is left to those calls.
 */
record StartUpPreloader(MapCache maps, HomeClient homes, FunctionService functions) {
    private static final Duration LONGEST = Duration.ofSeconds(8);
    private static final int SHARDS_ASKED = 32;

    /** Returns false if the cluster has no functions, and so no calls for this node to be overrun by. */
    boolean run() {
        Deadline deadline = Deadline.after(LONGEST);
        if (!functions.preload(deadline)) {
            return false;
        }
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            maps.current()
                    .sampleOfKeys(SHARDS_ASKED)
                    .forEach(key -> threads.execute(() -> homes.answers(key, deadline.remaining())));
        }
        return true;
    }
}
