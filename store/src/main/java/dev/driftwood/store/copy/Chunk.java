package dev.driftwood.store.copy;

import static dev.driftwood.store.peer.FileService.CHUNK_BYTES;

import dev.driftwood.store.wire.StoredFile;

/** The unit in which files are fetched, shared between readers and cached. */
record Chunk(StoredFile file, int index) {
    static Chunk at(StoredFile file, long offset) {
        return new Chunk(file, (int) (offset / CHUNK_BYTES));
    }

    long start() {
        return (long) index * CHUNK_BYTES;
    }

    long end() {
        return Math.min(file.getSize(), start() + CHUNK_BYTES);
    }

    int length() {
        return (int) (end() - start());
    }
}
