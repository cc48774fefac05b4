package dev.driftwood.wasm.engine;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Code was not loaded, because the temporary folder did not take it in time. The machine is at fault, and not the module. */
public final class StalledDiskException extends UncheckedIOException {
    public StalledDiskException() {
        super(new IOException("this node's disk does not take the code"));
    }
}
