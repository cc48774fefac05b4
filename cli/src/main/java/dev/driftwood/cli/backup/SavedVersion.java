package dev.driftwood.cli.backup;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** One line of a backup's list. A version without bytes has no file of content, and any other has one. */
record SavedVersion(String bucket, Version version, List<SavedFile> content) {
    /** That of a backup's list, and of a cluster's. */
    static final Comparator<SavedVersion> ORDER = Comparator.comparing(SavedVersion::bucket)
            .thenComparing(saved -> saved.version.key().getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

    String object() {
        return bucket + "/" + version.key();
    }

    String contentName() {
        String hash = SavedFile.sha256(bucket + version.identity());
        return "content/" + hash.substring(0, 3) + "/" + hash;
    }
}
