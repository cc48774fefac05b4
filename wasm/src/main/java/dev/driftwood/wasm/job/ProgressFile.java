package dev.driftwood.wasm.job;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** How a {@link ChildJvm} tells its job how far it has come. The file's length is the percentage, so it is never torn. */
public record ProgressFile(Path jobFolder) {
    private static final String NAME = "progress";

    /** The figure never falls, even if the step is run again. */
    public void advanceTo(int percent) {
        try {
            Files.write(
                    jobFolder.resolve(NAME),
                    new byte[Math.max(0, percent - percent())],
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
        } catch (IOException _) {
            // Whatever keeps this from being written will also fail the step, which will say why.
        }
    }

    public int percent() {
        return (int) jobFolder.resolve(NAME).toFile().length();
    }
}
