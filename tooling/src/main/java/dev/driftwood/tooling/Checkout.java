package dev.driftwood.tooling;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;

/** The checkout that this code was built from, which the launcher and the tests name in {@code driftwood.home}. */
public final class Checkout {
    private static final String WASM = ".wasm";

    private Checkout() {}

    public static Path root() {
        String home = System.getProperty("driftwood.home");
        if (home == null) {
            throw new CommandException("the system property driftwood.home is not set; run this through ./driftwood");
        }
        return Path.of(home);
    }

    /** The module of each shipped function that has been built, by the function's name. */
    public static SortedMap<String, Path> shippedFunctions() {
        return modulesIn(root().resolve("build/functions"));
    }

    /** The query with which a shipped function is deployed. {@code convert} writes a whole clip in one step. */
    public static String limitsOfShipped(String function) {
        return function.equals("convert") ? "?written_bytes=" + (256 << 20) : "";
    }

    public static SortedMap<String, Path> modulesIn(Path folder) {
        var modules = new TreeMap<String, Path>();
        try (var files = Files.newDirectoryStream(folder, "*" + WASM)) {
            for (Path file : files) {
                String name = file.getFileName().toString();
                modules.put(name.substring(0, name.length() - WASM.length()), file);
            }
        } catch (IOException e) {
            throw new CommandException("no functions are built in " + folder + "; ./driftwood up builds them", e);
        }
        return modules;
    }
}
