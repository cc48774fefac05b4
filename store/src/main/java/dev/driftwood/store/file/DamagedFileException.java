package dev.driftwood.store.file;

import java.io.IOException;
import java.nio.file.Path;

/** A file does not give back the bytes that were written to it. */
public class DamagedFileException extends IOException {
    DamagedFileException(Path file, String how) {
        super(file + " is damaged: " + how);
    }
}
