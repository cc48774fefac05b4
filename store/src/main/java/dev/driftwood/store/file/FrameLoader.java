package dev.driftwood.store.file;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Reads frames from the disk into the {@link BufferPool}. Neighbours share a request, as long as the disk is quick. Thread-safe. */
record FrameLoader(BufferPool pool, DiskScheduler disk, LongAdder bytesRead) {
    FrameLoader(BufferPool pool, DiskScheduler disk) {
        this(pool, disk, new LongAdder());
    }

    /** Queues new frames of one file, which are in order. */
    void submit(List<Frame> frames, StoredSums sums, long since) {
        if (!frames.isEmpty()) {
            runsOf(frames, disk.requestBytes() / Frame.BYTES).forEach(run -> submitAsOne(run, sums, since));
        }
    }

    void submitAsOne(List<Frame> run, StoredSums sums, long since) {
        int bytes = (int) (run.getLast().end() - run.getFirst().offset);
        DiskScheduler.Read read = disk.submit(since, run.getFirst().offset, bytes, () -> load(run, sums));
        run.forEach(frame -> frame.read = read);
    }

    private void load(List<Frame> frames, StoredSums sums) {
        try (var file = new DirectFile(frames.getFirst().path)) {
            List<Frame> allocated = new ArrayList<>();
            for (Frame frame : frames) {
                if (pool.allocate(frame)) {
                    allocated.add(frame);
                }
            }
            for (List<Frame> run : runsOf(allocated, frames.size())) {
                read(run, file, sums);
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            IOException failure = e instanceof IOException known ? known : new IOException(e);
            frames.forEach(frame -> pool.noteFailed(frame, failure));
        }
    }

    private void read(List<Frame> run, DirectFile file, StoredSums sums) throws IOException {
        long start = run.getFirst().offset;
        long count = file.read(
                start,
                run.stream()
                        .map(frame -> frame.memory.asSlice(0, DirectFile.roundUp(frame.length)))
                        .toList());
        bytesRead.add(count);
        if (start + count < run.getLast().end()) {
            throw new DamagedFileException(run.getFirst().path, "it is too short");
        }
        // The last first, so that a reader who is woken by one frame does not go to sleep again for the next.
        for (Frame frame : run.reversed()) {
            pool.noteLoaded(frame, sums.of(frame, file));
        }
    }

    private static List<List<Frame>> runsOf(List<Frame> frames, int mostFrames) {
        List<List<Frame>> runs = new ArrayList<>();
        int start = 0;
        for (int i = 1; i <= frames.size(); i++) {
            if (i == frames.size()
                    || i - start == mostFrames
                    || frames.get(i).offset != frames.get(i - 1).end()) {
                runs.add(frames.subList(start, i));
                start = i;
            }
        }
        return runs;
    }
}
