package dev.driftwood.store.file;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

/** The threads of a {@link DiskScheduler}. The end of one read starts the next, which then takes the same thread and wakes no other. */
final class DiskThreads implements Executor {
    private static final ScopedValue<AtomicReference<Runnable>> NEXT = ScopedValue.newInstance();

    private final Executor threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("disk-", 0).daemon().factory());

    @Override
    public void execute(Runnable read) {
        if (!NEXT.isBound() || !NEXT.get().compareAndSet(null, read)) {
            threads.execute(
                    () -> ScopedValue.where(NEXT, new AtomicReference<>(read)).run(DiskThreads::drain));
        }
    }

    private static void drain() {
        for (Runnable read; (read = NEXT.get().getAndSet(null)) != null; ) {
            read.run();
        }
    }
}
