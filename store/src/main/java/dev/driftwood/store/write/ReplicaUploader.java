package dev.driftwood.store.write;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.store.wire.FileReply.Status;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.time.Duration;

/** A thread that carries one upload to one holder, through any failure, until the file is sealed or it is stopped. */
final class ReplicaUploader {
    /** Nobody waits for one uploader, so it can afford to outwait a congested link or a disk's queue. */
    private static final Duration CALL_PATIENCE = Duration.ofMinutes(5);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    /** Sealing reads the whole file, which on a slow disk goes about this fast. */
    private static final long SEAL_BYTES_PER_MILLI = 100 << 10;

    private final SpoolFile spool;
    private final UploadTarget destination;
    private final Ticket ticket;
    private final ProgressDeadline patience;
    private final Thread thread = Thread.ofVirtual().name("courier").unstarted(this::run);

    private volatile long delivered;
    private volatile boolean sealed;
    private volatile boolean diskFull;
    private volatile boolean hasFailedSinceItAdvanced;
    private volatile boolean persistent = true;
    private volatile String trouble = "no answer yet";
    private long furthest;
    private boolean hasStartedOver;

    private ReplicaUploader(
            SpoolFile spool, UploadTarget destination, Ticket ticket, ProgressDeadline patience, long from) {
        this.spool = spool;
        this.destination = destination;
        this.ticket = ticket;
        this.patience = patience;
        this.delivered = from;
    }

    /** @param from how much the holder is thought to have. If that is wrong, sealing fails and all is sent again */
    static ReplicaUploader start(
            SpoolFile spool, UploadTarget destination, Ticket ticket, ProgressDeadline patience, long from) {
        ReplicaUploader uploader = new ReplicaUploader(spool, destination, ticket, patience, from);
        uploader.thread.start();
        return uploader;
    }

    long delivered() {
        return delivered;
    }

    boolean isSealed() {
        return sealed;
    }

    boolean metFullDisk() {
        return diskFull;
    }

    /** Whether only its holder's queues keep it. One that goes round in circles gains nothing from a disk that moves. */
    boolean isOnlyWaiting() {
        return !hasFailedSinceItAdvanced;
    }

    long progressOfItsDisk(Deadline deadline) throws CallFailed {
        return destination.progress(ticket, deadline);
    }

    /** Makes its next failure its last. */
    void relent() {
        persistent = false;
    }

    void awaitEnd(Deadline deadline) throws InterruptedException {
        thread.join(deadline.remaining());
    }

    void stop() {
        thread.interrupt();
    }

    private void run() {
        try {
            while (!attempt() && persistent) {
                spool.signal();
                Thread.sleep(RETRY_PAUSE);
            }
        } catch (InterruptedException _) {
            trouble = "stopped";
        }
        spool.signal();
    }

    private boolean attempt() throws InterruptedException {
        try {
            Status status = deliver();
            diskFull = status == Status.DISK_FULL;
            if (status == Status.NO_SOUND_COPY) {
                startOver();
            }
            trouble = diskFull ? "its disk is full" : "what it received was incomplete";
            sealed = status == Status.DONE;
            hasFailedSinceItAdvanced = !sealed;
        } catch (IOException | CallFailed failure) {
            if (!(failure instanceof CallFailed.Refused refusal && refusal.isBusy())) {
                hasFailedSinceItAdvanced = true;
            }
            trouble = String.valueOf(failure.getMessage());
        }
        return sealed;
    }

    /** A holder drops the chunks of an upload that pauses, so the first time round again is progress. No later one is. */
    private void startOver() {
        delivered = 0;
        if (!hasStartedOver) {
            hasStartedOver = true;
            furthest = 0;
            patience.noteDropped(spool.size());
        }
    }

    /** A short file's last chunk goes with the request to seal, which saves a round trip. A longer one earns time with each chunk. */
    private Status deliver() throws IOException, CallFailed, InterruptedException {
        while (true) {
            long from = delivered;
            long waiting = spool.awaitBytesPast(from);
            int length = Math.clamp(waiting, 0, spool.stepBytes());
            if (waiting <= 0 || (from + length <= ProgressDeadline.SHORT_FILE_BYTES && spool.endsBy(from + length))) {
                return seal(from, length);
            }
            Status status = destination.push(spool, ticket, from, length, Deadline.after(CALL_PATIENCE));
            if (status != Status.DONE) {
                return status;
            }
            delivered = from + length;
            diskFull = false;
            if (delivered > furthest) {
                furthest = delivered;
                hasFailedSinceItAdvanced = false;
                patience.noteProgress(from + waiting, Duration.ZERO);
            }
            spool.signal();
        }
    }

    private Status seal(long from, int length) throws IOException, CallFailed {
        long size = spool.size();
        StoredFile file =
                StoredFile.newBuilder().setTicket(ticket).setSize(size).build();
        Status status =
                destination.seal(spool, file, from, length, Deadline.after(CALL_PATIENCE.plus(timeToSeal(size))));
        if (status == Status.DONE) {
            delivered = from + length;
        }
        return status;
    }

    static Duration timeToSeal(long size) {
        return Duration.ofMillis(size / SEAL_BYTES_PER_MILLI);
    }

    @Override
    public String toString() {
        return sealed ? "synced" : delivered + " bytes, " + trouble;
    }
}
