package dev.driftwood.lab;

import static java.util.stream.Collectors.joining;

import dev.driftwood.continuation.prepare.PreparedCache;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A JVM like this one, with the same classes unless its options name others. */
public final class ChildJvm {
    private ChildJvm() {}

    public static ExternalCommand command(List<String> options, String main, String... arguments) {
        String classPath = Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(joining(File.pathSeparator));
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("@" + Checkout.root().resolve("jvm.options"));
        command.add("-Ddriftwood.home=" + Checkout.root());
        command.add("-D" + PreparedCache.PROPERTY + "=" + PreparedCode.cache().folder());
        command.addAll(List.of("-cp", classPath));
        command.addAll(options);
        command.add(main);
        command.addAll(List.of(arguments));
        return new ExternalCommand(command);
    }
}
