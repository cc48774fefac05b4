package dev.driftwood.lab.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** An earlier release's real nodes are killed under load, and the present code starts on their folders. */
final class KilledClusterUpgrade {
    private static final int CANNOT_START = 1;

    private KilledClusterUpgrade() {}

    /**
     * The three replicas get the same state in three ways. {@code applied} has flushed what the old code made of the log,
     * {@code crashed} replays its own log with the new code, and {@code behind} is sent the others' entries and applies those.
     */
    static void assertKeepsEverything(OldRelease release, ClusterFixture fixture) throws Exception {
        try (var old = new OldCluster(release, fixture, 3)) {
            LocalCluster lab = old.lab();
            LabNode applied = lab.node("s0");
            LabNode crashed = lab.node("s1");
            LabNode behind = lab.node("s2");
            Api api = Api.of(crashed);
            old.start();
            old.kill(behind);
            var data = StoredData.madeBy(old, api);
            var breakpoints = new Breakpoints(List.of(applied, crashed));
            Optional<HeldCommits> commits = release.isAtLeast(FormatVersion.V47)
                    ? Optional.of(new HeldCommits(api, release))
                    : Optional.empty();
            var writers = new Writers(release);
            writers.runInto(crashed.client(), () -> {
                commits.ifPresent(held -> held.begin(breakpoints));
                old.kill(crashed);
            });
            old.stop(List.of(applied));
            crashed.powerOff();

            killDuringItsUpgrade(applied, old.idOf(applied));
            assertThat(old.runToItsEnd(applied)).isEqualTo(CANNOT_START);
            assertThat(applied.log())
                    .contains(
                            switch (release.format()) {
                                case V37 -> "this release knows only format 37";
                                case V40 -> "this release reads only the formats [37, 40]";
                                case V47 -> "this release reads only the formats [37, 40, 47]";
                                default -> "this release reads only the formats [37, 40, 47, 51]";
                            });

            // The old release compiled for both engines, and each must use that or compile anew.
            behind.setSetting("engine", "jvm");
            // Neither has rebooted, so they need no word from the third.
            old.upgrade(List.of(applied, behind));
            commits.ifPresent(held -> held.assertEachTakesEffectOnceAt(Api.of(behind)));
            writers.assertNothingLostOrRepeatedAt(Api.of(behind));
            data.assertReadBackThrough(List.of(applied, behind));

            old.upgrade(List.of(crashed));
            old.assertStillTheSameMembers(lab.nodes(), api.awaitSettled());
            applied.kill();
            commits.ifPresent(held -> held.assertEachTakesEffectOnceAt(api));
            writers.assertNothingLostOrRepeatedAt(api);
            data.assertReadBackThrough(List.of(crashed, behind));
            data.assertCarriedOnBy(api);
        }
    }

    /** Once at its first change to the folder, and once when it has opened all of it. */
    private static void killDuringItsUpgrade(LabNode node, String id) {
        Path identity = node.dataDir().resolve("members").resolve(id).resolve("identity");
        byte[] sealed = Folders.readBytes(identity);
        node.start();
        Api.until(() -> Folders.readBytes(identity), now -> !Arrays.equals(now, sealed));
        node.kill();
        node.start().awaitListening().kill();
    }
}
