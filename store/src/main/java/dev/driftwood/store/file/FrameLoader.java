package dev.driftwood.store.file;

import static dev.driftwood.store.file.ChecksummedBlobFormat.BLOCK_BYTES;

import dev.driftwood.base.Deadline;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Reads a file's frames into the {@link BufferPool}. Neighbours share a request, as long as the disk is quick. Thread-safe.
 *
 * @param disk where the file is expected
 * @param elsewhere where to look, in turn, if it is not there
 * @param patience of work that has no deadline of its own
 */
record FrameLoader(
        BufferPool pool,
        DiskScheduler disk,
        LongAdder bytesRead,
        Supplier<Iterator<Place>> elsewhere,
        Supplier<Deadline> patience,
        Opener opener) {
    record Place(DiskScheduler disk, Path path) {}

    interface Opener {
        DirectFile open(Path path) throws IOException;
    }

    FrameLoader(BufferPool pool, DiskScheduler disk) {
        this(pool, disk, new LongAdder(), Collections::emptyIterator, ChecksumVerifyingFile::endless, DirectFile::new);
    }

    /** Queues new frames of one file, which are in order. */
    void submit(List<Frame> frames, StoredChecksumReader sums, long since) {
        if (!frames.isEmpty()) {
            runsOf(frames, disk.requestBytes() / Frame.BYTES).forEach(run -> submitAsOne(run, sums, since));
        }
    }

    void submitAsOne(List<Frame> run, StoredChecksumReader sums, long since) {
        submitTo(new Place(disk, run.getFirst().path), elsewhere, run, sums, since);
    }

    private void submitTo(
            Place place, Supplier<Iterator<Place>> others, List<Frame> run, StoredChecksumReader sums, long since) {
        int bytes = (int) (run.getLast().end() - run.getFirst().offset);
        DiskScheduler.Read read = place.disk().submit(since, run.getFirst().offset, bytes, () -> {
            try {
                load(place.path(), run, sums);
            } catch (IOException | InterruptedException | RuntimeException e) {
                Iterator<Place> rest = others.get();
                if (e instanceof NoSuchFileException && rest.hasNext()) {
                    submitTo(rest.next(), () -> rest, run, sums, since);
                } else {
                    IOException failure = e instanceof IOException known ? known : new IOException(e);
                    run.forEach(frame -> pool.noteFailed(frame, failure));
                }
            }
        });
        run.forEach(frame -> frame.read = read);
    }

    private void load(Path path, List<Frame> frames, StoredChecksumReader sums)
            throws IOException, InterruptedException {
        try (var file = opener.open(path)) {
            List<Frame> allocated = new ArrayList<>();
            for (Frame frame : frames) {
                frame.source = path;
                if (pool.allocate(frame)) {
                    allocated.add(frame);
                }
            }
            for (List<Frame> run : runsOf(allocated, frames.size())) {
                try {
                    read(run, file, sums);
                } catch (UnreadableSectorException _) {
                    for (Frame frame : run) {
                        if (!frame.loaded.isDone()) {
                            readBlockByBlock(frame, file, sums);
                        }
                    }
                }
            }
        }
    }

    private void read(List<Frame> run, DirectFile file, StoredChecksumReader sums) throws IOException {
        long start = run.getFirst().offset;
        long count = file.read(
                start,
                run.stream()
                        .map(frame -> frame.memory.asSlice(0, DirectFile.roundUp(frame.length)))
                        .toList());
        bytesRead.add(count);
        if (start + count < run.getLast().end()) {
            throw new DamagedFileException(run.getFirst().source, "it is too short");
        }
        // The last first, so that a reader who is woken by one frame does not go to sleep again for the next.
        for (Frame frame : run.reversed()) {
            pool.noteLoaded(frame, sums.of(frame, file));
        }
    }

    /** A bad sector costs only its own block. */
    private void readBlockByBlock(Frame frame, DirectFile file, StoredChecksumReader sums) throws IOException {
        int[] stored = new int[(int) ChecksummedBlobFormat.blocks(frame.length)];
        for (int block = 0; block < stored.length; block++) {
            int start = block * BLOCK_BYTES;
            int length = Math.min(BLOCK_BYTES, frame.length - start);
            try {
                stored[block] = sums.of(frame.offset / BLOCK_BYTES + block, file);
                long count = file.read(
                        frame.offset + start, List.of(frame.memory.asSlice(start, DirectFile.roundUp(length))));
                bytesRead.add(count);
                frame.unreadable.set(block, count < length);
            } catch (UnreadableSectorException _) {
                frame.unreadable.set(block);
            }
        }
        pool.noteLoaded(frame, stored);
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
