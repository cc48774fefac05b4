package dev.driftwood.cli.backup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;

/** Where backups are kept. A file appears whole or not at all. Thread-safe. */
interface Storage {
    /** A local file to fill, and then to {@link #publish}. */
    Path newDraft() throws IOException;

    /** Returns once the file is durable under that name. */
    void publish(Path draft, String name) throws IOException;

    /** If there is no such file, this or the first read throws {@link NoSuchFileException}. */
    InputStream open(String name) throws IOException;

    OptionalLong size(String name) throws IOException;

    /** The names of the files and folders that are directly in this one, in order. */
    List<String> list(String folder) throws IOException;

    void delete(String name) throws IOException;
}
