package dev.driftwood.cli.backup;

import dev.driftwood.base.PeriodicTask;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;

/** Says every few seconds how far a long command has come. Thread-safe. */
final class Progress implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final AtomicLong versions = new AtomicLong();
    private final AtomicLong bytes = new AtomicLong();
    private final PeriodicTask task;

    /** @param total words that follow the amount so far */
    Progress(String verb, String total) {
        task = new PeriodicTask("progress", INTERVAL, () -> {
            if (versions() > 0) {
                System.err.println("driftwood: " + verb + " " + amount(versions(), bytes()) + total);
            }
        });
        task.start();
    }

    static String amount(long versions, long bytes) {
        return String.format(Locale.ROOT, "%,d versions (%,.1f MiB)", versions, bytes / (double) (1 << 20));
    }

    void add(Version version) {
        versions.incrementAndGet();
        bytes.addAndGet(version.size());
    }

    long versions() {
        return versions.get();
    }

    long bytes() {
        return bytes.get();
    }

    @Override
    public void close() {
        task.close();
    }
}
