package dev.driftwood.store.listing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the folders that programs have looked for in vain by asking every shard, and says which shapes deserve an index. Thread-safe. */
final class FolderMissCounter {
    /** An index costs a walk through its bucket, so one that would save only a few listings is not made. */
    static final int MISSES_WORTH_AN_INDEX = 32;

    private static final int MAX_SHAPES = 1024;

    record Shape(String bucket, String shape) {}

    private final Map<Shape, Integer> misses = new HashMap<>();

    synchronized void note(Shape shape) {
        if (misses.size() == MAX_SHAPES) {
            misses.clear();
        }
        misses.merge(shape, 1, Integer::sum);
    }

    synchronized List<Shape> takeFrequent() {
        List<Shape> frequent = misses.keySet().stream()
                .filter(shape -> misses.getOrDefault(shape, 0) >= MISSES_WORTH_AN_INDEX)
                .toList();
        frequent.forEach(misses::remove);
        return frequent;
    }
}
