package dev.driftwood.lab.bench;

import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.host.Cores;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Another version of Driftwood, whose nodes a benchmark drives in place of this one's. It is used through its own launcher, so
 * it has its own JVM options, functions and native codecs. The two versions must agree on the layout of a lab's folder.
 */
public record OtherCheckout(Path root) {
    public OtherCheckout {
        root = root.toAbsolutePath().normalize();
        if (!Files.isExecutable(root.resolve("driftwood"))) {
            throw new CommandException(root + " is not a checkout of Driftwood");
        }
    }

    /** Its launcher builds all that a command needs before it reads the command's flags. */
    void build() {
        launcher(List.of("bench", "--help")).run();
    }

    /** Goes by its manual. A node does not start with a setting that it does not know. */
    public boolean knows(String setting) {
        try {
            return Files.readString(root.resolve("docs/operations.md")).contains("`" + setting + "`");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts the nodes of a lab that has been laid out, and deploys its own functions there. */
    void up(Path dir, ClusterSpec spec, Cores cores) {
        var flags = new ArrayList<>(List.of(
                "up",
                "--dir=" + dir,
                "--storage=" + spec.storage(),
                "--compute=" + spec.compute(),
                "--racks=" + spec.racks()));
        Optional.ofNullable(spec.cores()).ifPresent(each -> flags.add("--cores=" + each));
        Optional.ofNullable(spec.memory()).ifPresent(each -> flags.add("--memory=" + each));
        Optional.ofNullable(spec.uplink()).ifPresent(each -> flags.add("--uplink=" + each));
        spec.settings().forEach((name, value) -> flags.add("--set=" + name + "=" + value));
        spec.jvmOptions().forEach(option -> flags.add("--jvm-option=" + option));
        launcher(flags).inside(cores.pinning()).run();
    }

    private ExternalCommand launcher(List<String> arguments) {
        return new ExternalCommand(
                Stream.concat(Stream.of(root.resolve("driftwood").toString()), arguments.stream())
                        .toList());
    }
}
