package dev.driftwood.lab.media.synthesis;

import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.CommandException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;

/** A tool that takes raw media on its standard input, and writes the file that is its last argument. */
record Encoder(String program, String options) {
    private static final int PIPE_BYTES = 64 << 10;

    interface RawMedia {
        void writeTo(OutputStream out) throws IOException;
    }

    /** Returns the file's size. */
    long encode(RawMedia media, Path file) {
        var command = new ArrayList<>(
                ExternalCommand.of(program, options.strip().split("\\s+")).command());
        command.add(file.toAbsolutePath().toString());
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            try (var out = new BufferedOutputStream(process.getOutputStream(), PIPE_BYTES)) {
                media.writeTo(out);
            } catch (IOException _) {
                // The tool ended early. Its status and its output say why.
            }
            String printed = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.waitFor() != 0) {
                throw new CommandException(program + " could not write " + file + ": " + printed.strip());
            }
            return file.toFile().length();
        } catch (IOException e) {
            throw new CommandException("cannot run " + program + ": " + e.getMessage(), e);
        } catch (InterruptedException e) {
            throw CommandException.interrupted(e);
        }
    }
}
