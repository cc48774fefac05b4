package dev.driftwood.lab.chaos.workload;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Value;
import dev.driftwood.lab.chaos.workload.Clients.Target;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The errands of {@link Traffic#TRANSFERS}: what S3 clients do with files of a photo's size, and with keys. */
record TransferWorkload(Clients clients, String name, Keys keys, SplittableRandom random) {
    private static final double LEAST_BYTES = 64 << 10;
    private static final double MOST_BYTES = 24 << 20;
    private static final int DOWNLOADS = 6;
    private static final int LATEST_DOWNLOAD_MILLIS = 8000;
    private static final int LONGEST_STALL_MILLIS = 3000;

    /** Most files are deleted in the end, some of them under their readers, since a campaign's disks are small. */
    void shareAFile() {
        String key = keys.own(name);
        int size = (int) (LEAST_BYTES * Math.pow(MOST_BYTES / LEAST_BYTES, random.nextDouble()));
        byte[] content = Value.of(name, 0, size).bytes();
        Reply reply = size > S3Calls.PART_BYTES && random.nextBoolean()
                ? s3().putInParts(this::any, key, content)
                : clients.put(any(), key, content, Request.ALWAYS);
        if (reply instanceof Reply.Saved && random.nextInt(4) == 0) {
            String copy = keys.own(name + "-copy");
            s3().copy(any(), key, copy, content);
            s3().download(any(), new Request.Download(copy, 0, size), content, Duration.ZERO);
            clients.delete(any(), copy);
        }
        Parallel.forEach(
                Stream.generate(() -> new TransferWorkload(clients, name, keys, random.split()))
                        .limit(DOWNLOADS)
                        .toList(),
                one -> one.downloadLater(key, content));
    }

    /** Every node has seen the key before it is revoked. */
    void revokeAKey() {
        String object = keys.own(name);
        s3().createKey(any(), keys.bucket()).ifPresent(key -> {
            Parallel.forEach(clients.all(), node -> s3().use(node, key, object));
            if (s3().revoke(any(), key)) {
                Parallel.forEach(clients.all(), node -> s3().trespass(node, key, object));
            }
        });
    }

    private void downloadLater(String key, byte[] content) {
        Duration wait = Duration.ofMillis(random.nextInt(LATEST_DOWNLOAD_MILLIS));
        Deadline.after(wait).pause(wait);
        int from = random.nextBoolean() ? 0 : random.nextInt(content.length);
        int to = random.nextBoolean() ? content.length : random.nextInt(from, content.length) + 1;
        Duration stall = Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(LONGEST_STALL_MILLIS));
        s3().download(any(), new Request.Download(key, from, to), content, stall);
        if (random.nextInt(4) == 0) {
            clients.delete(any(), key);
        }
    }

    private S3Calls s3() {
        return new S3Calls(clients);
    }

    private Target any() {
        return clients.any(random);
    }
}
