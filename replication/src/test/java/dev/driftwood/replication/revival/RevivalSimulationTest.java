package dev.driftwood.replication.revival;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.revival.SimulatedDisks.Copy;
import dev.driftwood.replication.revival.SimulatedDisks.Disk;
import dev.driftwood.replication.revival.SimulatedDisks.Log;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.witness.LogPosition;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The real planner, on seeded histories of writes, moves, splits, lost disks, and revivals that are cut short. */
class RevivalSimulationTest {
    private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");
    private static final int SEEDS = Integer.getInteger("simulation.seeds", 2000);
    private static final int DISASTERS = 3;

    /** How often each kind of source was taken, so that a model which stopped reaching one would be noticed. */
    private final Map<String, Integer> sources = new TreeMap<>();

    @Test
    void everyRangeEndsWithOneOwnerThatHasAllThatAnyDiskHadOfIt() {
        for (long seed = 0; seed < SEEDS; seed++) {
            try {
                run(new SimulatedDisks(seed));
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
            }
        }
        assertThat(sources).containsKeys("own", "a former holder's", "a retired member's", "an ancestor's", "none");
    }

    @Test
    void revivalsThatAskNoNodeInCommonTakeDifferentEpochs() {
        for (long seed = 0; seed < SEEDS; seed++) {
            var cluster = new SimulatedDisks(seed);
            List<NodeId> nodes = cluster.shuffled(cluster.disks.keySet());
            int cut = cluster.random.nextInt(1, nodes.size());

            assertThat(cluster.survey(nodes.subList(0, cut)).nextEpoch(NOW))
                    .isNotEqualTo(
                            cluster.survey(nodes.subList(cut, nodes.size())).nextEpoch(NOW));
        }
    }

    private void run(SimulatedDisks cluster) {
        for (int disaster = 0; disaster < DISASTERS; disaster++) {
            for (int events = cluster.random.nextInt(60); events > 0; events--) {
                cluster.doSomething();
            }
            if (cluster.random.nextInt(4) == 0) {
                // As if a revival had fenced one disk and ended, and the nodes that it was to ban had then returned.
                fence(
                        cluster.shuffled(cluster.disks.values()).getFirst(),
                        cluster.shuffled(cluster.heads.keySet()).getFirst(),
                        cluster.survey(cluster.disks.keySet()).nextEpoch(NOW));
            }
            boolean isDone = false;
            while (!isDone) {
                for (int losses = cluster.random.nextInt(3); losses > 0; losses--) {
                    cluster.replaceADisk();
                }
                isDone = revive(cluster);
            }
            assertIsWhole(cluster);
        }
    }

    /** Returns false if it was cut short. */
    private boolean revive(SimulatedDisks cluster) {
        RevivalSurvey survey = cluster.survey(cluster.disks.keySet());
        RecoveryEpoch epoch = survey.nextEpoch(NOW);
        cluster.disks.values().forEach(disk -> assertThat(epoch.number()).isGreaterThan(disk.epoch));
        RevivalPlan cautious = RevivalPlanner.plan(survey, epoch, Set.of(), Set.of(), Set.of(), Map.of());
        assertThat(cautious.steps()).allMatch(step -> step.source().isPresent());
        Set<GroupId> mayBeEmpty = Set.copyOf(cautious.withoutCopy());
        List<GroupId> planned = RevivalPlanner.plan(survey, epoch, Set.of(), mayBeEmpty, Set.of(), Map.of())
                .revived();
        assertThat(planned)
                .as("the groups that are revived")
                .noneMatch(group -> cluster.heads.containsKey(group) && cluster.canGoOn((ShardId) group));

        for (Disk disk : cluster.shuffled(cluster.disks.values())) {
            if (cluster.random.nextInt(30) == 0) {
                return false;
            }
            disk.epoch = epoch.number();
            planned.forEach(group -> fence(disk, (ShardId) group, epoch));
        }
        RevivalPlan plan = RevivalPlanner.plan(
                cluster.survey(cluster.disks.keySet()), epoch, Set.of(), mayBeEmpty, Set.of(), Map.of());
        assertThat(plan.revived()).as("the plan after the fences").isEqualTo(planned);
        Map<GroupId, Optional<Copy>> copies = new HashMap<>();
        plan.steps().forEach(step -> copies.put(step.group(), step.source().map(cluster::find)));
        for (RevivalPlan.Step step : plan.steps()) {
            if (cluster.random.nextInt(30) == 0) {
                return false;
            }
            sources.merge(kindOf(step, cluster.map), 1, Integer::sum);
            restart(cluster, step, Objects.requireNonNull(copies.get(step.group())), epoch);
        }
        return true;
    }

    private static void fence(Disk disk, ShardId shard, RecoveryEpoch epoch) {
        Optional.ofNullable(disk.replicas.remove(shard)).ifPresent(disk.setAside::add);
        disk.floors.put(shard, new LogPosition(0, epoch.firstIndex()));
    }

    private static void restart(
            SimulatedDisks cluster, RevivalPlan.Step step, Optional<Copy> source, RecoveryEpoch epoch) {
        var shard = (ShardId) step.group();
        assertThat(step.family().getChildrenList())
                .as("the children of %s, which come first", shard)
                .allMatch(child -> cluster.canGoOn(new ShardId(child.getGroup())));
        HashRange range = step.family().hasRange()
                ? SplitState.decode(step.family().getRange())
                : cluster.map.rangeOf(shard).orElseThrow();
        Set<Long> writes = source.stream()
                .flatMap(copy -> copy.end().writes().stream().filter(copy::has))
                .filter(write -> range.contains(new KeyHash(write)))
                .collect(toSet());
        Predicate<Long> isLost = write -> range.contains(new KeyHash(write)) && !writes.contains(write);
        assertThat(cluster.saved.stream().filter(isLost))
                .as("what %s loses, though a disk has it", shard)
                .noneMatch(write ->
                        cluster.disks.values().stream().flatMap(Disk::copies).anyMatch(copy -> copy.has(write)));
        cluster.saved.removeIf(isLost);

        Applied state = Applied.newBuilder()
                .setTerm(1)
                .setIndex(epoch.firstIndex())
                .setRosterIndex(epoch.firstIndex())
                .addVoters(step.heir().toString())
                .setFamily(step.family())
                .build();
        var first = new Log(null, shard, state, writes, Optional.empty());
        // A split that no disk and no map remembers has never happened.
        for (ShardId other : List.copyOf(cluster.heads.keySet())) {
            if (!other.equals(shard)
                    && range.contains(new KeyHash(cluster.range(other).first()))) {
                assertThat(cluster.canGoOn(other))
                        .as("%s, whose keys go to %s", other, shard)
                        .isFalse();
                cluster.heads.remove(other);
            }
        }
        cluster.heads.put(shard, first);
        cluster.ranges.put(shard, range);
        cluster.disk(step.heir()).replicas.put(shard, new Copy(first, first));
    }

    private static void assertIsWhole(SimulatedDisks cluster) {
        long next = Long.MIN_VALUE;
        for (ShardId shard : cluster.heads.keySet().stream()
                .sorted(Comparator.comparingLong(each -> cluster.range(each).first()))
                .toList()) {
            HashRange range = cluster.range(shard);
            assertThat(cluster.canGoOn(shard)).as("whether %s goes on", shard).isTrue();
            assertThat(range.first()).as("where %s begins", shard).isEqualTo(next);
            assertThat(cluster.saved.stream().filter(write -> range.contains(new KeyHash(write))))
                    .allMatch(cluster.head(shard).writes()::contains);
            next = range.last() + 1;
        }
        assertThat(next - 1).isEqualTo(Long.MAX_VALUE);
    }

    private static String kindOf(RevivalPlan.Step step, ClusterMap map) {
        return step.source()
                .map(copy -> {
                    if (!copy.group().equals(step.group())) {
                        return "an ancestor's";
                    } else if (map.holders(step.group()).contains(step.heir())) {
                        return "own";
                    }
                    return map.holders(step.group()).stream()
                                    .anyMatch(voter ->
                                            voter.name().equals(step.heir().name()))
                            ? "a retired member's"
                            : "a former holder's";
                })
                .orElse("none");
    }
}
