package dev.driftwood.lab.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.tooling.CommandException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One run of a system tool, such as {@code ip} or {@code nft}. */
public record ExternalCommand(List<String> command) {
    /** Where Debian keeps the network tools, outside an ordinary user's PATH. */
    private static final String SYSTEM_PATH = ":/usr/sbin:/sbin";

    public static ExternalCommand of(String program, String... arguments) {
        var command = new ArrayList<>(List.of(locate(program)));
        command.addAll(List.of(arguments));
        return new ExternalCommand(command);
    }

    /** This tool, started by {@code wrapper}, as {@code nsenter} and {@code taskset} start what follows them. */
    public ExternalCommand inside(ExternalCommand wrapper) {
        var wrapped = new ArrayList<>(wrapper.command);
        wrapped.addAll(command);
        return new ExternalCommand(wrapped);
    }

    public String run() {
        return run("");
    }

    /** Returns what the tool printed, or throws it if the tool failed. */
    public String run(String input) {
        Exit exit = attempt(input);
        if (exit.status() != 0) {
            throw new CommandException("'" + String.join(" ", command) + "' failed: "
                    + exit.output().strip());
        }
        return exit.output();
    }

    public boolean succeeds() {
        return attempt("").status() == 0;
    }

    private record Exit(int status, String output) {}

    private Exit attempt(String input) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            try (var stdin = process.getOutputStream()) {
                stdin.write(input.getBytes(UTF_8));
            } catch (IOException _) {
                // The tool ended without reading its input. Its output says why.
            }
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            return new Exit(process.waitFor(), output);
        } catch (IOException e) {
            throw new CommandException("cannot run " + command.getFirst() + ": " + e.getMessage(), e);
        } catch (InterruptedException e) {
            throw CommandException.interrupted(e);
        }
    }

    private static String locate(String program) {
        String path = System.getenv().getOrDefault("PATH", "/usr/bin:/bin") + SYSTEM_PATH;
        return Arrays.stream(path.split(File.pathSeparator))
                .map(folder -> Path.of(folder).resolve(program))
                .filter(file -> Files.isExecutable(file) && !Files.isDirectory(file))
                .findFirst()
                .orElseThrow(() ->
                        new CommandException(program + " is not installed; scripts/packages.txt names its package"))
                .toString();
    }
}
