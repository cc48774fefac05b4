package dev.driftwood.store.file;

import java.nio.file.Path;

/** The disk gives an error for a part of a file. Others must do without that part, but it may come back, so the file is kept. */
final class UnreadableSectorException extends DamagedFileException {
    UnreadableSectorException(Path file) {
        super(file, "the disk cannot read a part of it");
    }
}
