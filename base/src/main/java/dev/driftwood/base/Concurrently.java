package dev.driftwood.base;

import java.util.Collection;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Blocking work on many items, of which a slow one holds up no other. */
public final class Concurrently {
    private Concurrently() {}

    /** Begins no further item once one has failed, and throws that failure. */
    public static <T> void forEach(Collection<T> items, int atOnce, Consumer<T> work) {
        if (items.size() <= 1) {
            items.forEach(work);
            return;
        }
        Queue<T> left = new ConcurrentLinkedQueue<>(items);
        Collections.nCopies(Math.min(atOnce, items.size()), left).stream()
                .gather(Gatherers.mapConcurrent(atOnce, queue -> drain(queue, work)))
                .forEach(_ -> {});
    }

    private static <T> Queue<T> drain(Queue<T> left, Consumer<T> work) {
        try {
            for (T item = left.poll(); item != null; item = left.poll()) {
                work.accept(item);
            }
            return left;
        } finally {
            left.clear();
        }
    }
}
