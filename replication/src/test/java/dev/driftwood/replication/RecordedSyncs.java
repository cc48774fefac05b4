package dev.driftwood.replication;

import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;

/** Shows which files and folders this process syncs. */
final class RecordedSyncs {
    private RecordedSyncs() {}

    @FunctionalInterface
    interface Work {
        void run() throws Exception;
    }

    static List<Path> during(Path scratch, Work work) throws Exception {
        Path events = scratch.resolve("syncs.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            work.run();
            recording.dump(events);
        }
        return RecordingFile.readAllEvents(events).stream()
                .filter(event -> event.hasField("path"))
                .map(event -> Path.of(event.getString("path")))
                .toList();
    }
}
