package dev.driftwood.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Members;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * A month of crashes on a real map, in which 2% of nodes crash each minute. {@code -Dnodes=2000} runs it at another
 * size. It prints what it measures.
 */
class ChurnTest {
    private static final int NODES = Integer.getInteger("nodes", 600);
    private static final ClusterMap MAP = Members.founded(NODES, NODES / 40);
    private static final int DAYS = 30;
    private static final double DAY = Duration.ofDays(1).toSeconds();

    /** 30 s away, and 5 s to start. */
    private static final Mishap CRASH = new Mishap(0.02 / 60, 35);

    /** Ten minutes to be declared lost, and then half a tebibyte to each of twelve nodes at 64 MiB/s. */
    private static final Mishap LOSS = new Mishap(0.02 / DAY, 600 + (512 << 10) / 64);

    /** Something that befalls each node at random, and takes its replicas out of their groups for a while. */
    private record Mishap(double perSecond, double seconds) {}

    private record Change(double at, NodeId node, int mishaps) {}

    /** Seconds without a majority: of all shards added up, of the time in which any shard had none, and of the map. */
    private static final class Outages {
        int begun;
        double ofShards;
        double ofAny;
        double ofTheMap;

        double share() {
            return ofShards / MAP.shards().size() / (DAYS * DAY);
        }
    }

    @Test
    void aShardLacksAMajorityOnlyAsOftenAsTwoOfThreeUnrelatedNodesAreAway() {
        double away = 1 - Math.exp(-CRASH.perSecond() * CRASH.seconds());
        Outages outages = endure("crashes", CRASH);
        assertThat(outages.share()).isCloseTo(3 * away * away - 2 * away * away * away, withinPercentage(3));
        assertThat(outages.ofTheMap / (DAYS * DAY)).isLessThan(outages.share() / 10);
    }

    @Test
    void withLossesTooAnInvocationThatNeedsFourShardsStillFindsThem() {
        assertThat(4 * endure("crashes and losses", CRASH, LOSS).share()).isLessThan(0.005);
    }

    private static Outages endure(String name, Mishap... mishaps) {
        var outages = new Outages();
        Map<NodeId, Integer> troubles = new HashMap<>();
        Map<GroupId, Integer> absent = new HashMap<>();
        int shardsOut = 0;
        double now = 0;
        for (Change change : changes(mishaps)) {
            double elapsed = change.at() - now;
            now = change.at();
            outages.ofShards += elapsed * shardsOut;
            outages.ofAny += shardsOut > 0 ? elapsed : 0;
            outages.ofTheMap += absent.getOrDefault(GroupId.MAP, 0) > 2 ? elapsed : 0;
            int after = troubles.merge(change.node(), change.mishaps(), Integer::sum);
            int gone = Integer.signum(after) - Integer.signum(after - change.mishaps());
            for (GroupPlacement group : MAP.groupsOn(change.node())) {
                int missing = absent.merge(group.id(), gone, Integer::sum);
                int lost = group.id().equals(GroupId.MAP) ? 0 : missing / 2 - (missing - gone) / 2;
                shardsOut += lost;
                outages.begun += Math.max(0, lost);
            }
        }
        System.out.printf(
                "%s: a shard lacks a majority %.3f%% of the time, %.1f times a day for %.0f s; some shard %.0f%%; the map %.4f%%%n",
                name,
                100 * outages.share(),
                (double) outages.begun / MAP.shards().size() / DAYS,
                outages.ofShards / outages.begun,
                100 * outages.ofAny / (DAYS * DAY),
                100 * outages.ofTheMap / (DAYS * DAY));
        return outages;
    }

    private static List<Change> changes(Mishap... mishaps) {
        var random = new Random(1);
        var changes = new ArrayList<Change>();
        for (Member member : MAP.members()) {
            for (Mishap mishap : mishaps) {
                double at = 0;
                while ((at += random.nextExponential() / mishap.perSecond()) < DAYS * DAY) {
                    changes.add(new Change(at, member.id(), 1));
                    changes.add(new Change(at + mishap.seconds(), member.id(), -1));
                }
            }
        }
        changes.sort(Comparator.comparingDouble(Change::at));
        return changes;
    }
}
