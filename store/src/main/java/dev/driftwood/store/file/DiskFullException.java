package dev.driftwood.store.file;

import java.io.IOException;

public final class DiskFullException extends IOException {
    DiskFullException(long usableBytes, long reserveBytes) {
        super("the disk has " + (usableBytes >> 20) + " MiB free, or inodes for no more, and keeps "
                + (reserveBytes >> 20) + " MiB for its logs");
    }
}
