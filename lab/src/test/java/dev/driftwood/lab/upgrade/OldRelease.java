package dev.driftwood.lab.upgrade;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** An earlier release, built from this clone's history. The names of its classes and options are its own, and never change. */
record OldRelease(FormatVersion format, Path root) {
    /** The last that wrote format V37. */
    static OldRelease v37() {
        return build(FormatVersion.V37, "9bf91d57");
    }

    /** The last that wrote format V40. */
    static OldRelease v40() {
        return build(FormatVersion.V40, "38cb58ed");
    }

    /** The last that wrote format V47. */
    static OldRelease v47() {
        return build(FormatVersion.V47, "a37c69a0");
    }

    /** The last that wrote format V51. */
    static OldRelease v51() {
        return build(FormatVersion.V51, "54b080bd");
    }

    boolean isAtLeast(FormatVersion version) {
        return format.compareTo(version) >= 0;
    }

    boolean isV37() {
        return format == FormatVersion.V37;
    }

    private static OldRelease build(FormatVersion format, String commit) {
        Path checkout = Checkout.root();
        assumeTrue(
                ExternalCommand.of("git", "-C", checkout.toString(), "cat-file", "-e", commit + "^{commit}")
                        .succeeds(),
                "only a full clone has the commit " + commit);
        ExternalCommand.of(
                        "bash", checkout.resolve("scripts/build_old_release.sh").toString(), commit)
                .run();
        return new OldRelease(format, checkout.resolve("build/releases").resolve(commit));
    }

    /** A function as this release's SDK builds it. */
    byte[] module(String name) {
        return Folders.readBytes(root.resolve("modules").resolve(name + ".wasm"));
    }

    /** It is killed when the platform thread that started it ends. */
    ExternalCommand node(Path config, String... jvmOptions) {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + root.resolve("jvm.options"),
                "@" + root.resolve("lab/crowded.options"),
                "-XX:CompilerDirectivesFile=" + root.resolve("lab/crowded.json"),
                "-XX:MaxRAM=3g",
                // A thread that HeldCommits holds keeps its carrier.
                "-XX:ActiveProcessorCount=" + (isAtLeast(FormatVersion.V47) ? 24 : 4),
                "-Ddriftwood.prepared.cache=" + root.resolve("build/prepared")));
        command.addAll(List.of(jvmOptions));
        command.addAll(List.of("-cp", root + "/jars/*", "dev.driftwood.node.Main", "--config", config.toString()));
        return new ExternalCommand(command).inside(ExternalCommand.of("setpriv", "--pdeathsig", "KILL"));
    }
}
