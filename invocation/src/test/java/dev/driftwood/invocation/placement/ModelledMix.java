package dev.driftwood.invocation.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;

/** Forty objects for each node of a {@link ModelledCluster}, asked for by Zipf 0.9, whose jobs cost what the mix of phones' do. */
final class ModelledMix {
    private static final int MIB = 1 << 20;
    private static final int SHARDS_OF_A_NODE = 4;
    private static final double SPREAD_OF_CPU = 0.35;

    /** @param share of all calls */
    record Stored(
            String key, String code, long bytes, long readBytes, double cpu, double share, List<ModelledNode> holders) {
        double drawCpu(Random random) {
            return cpu * Math.exp(SPREAD_OF_CPU * (random.nextGaussian() - SPREAD_OF_CPU / 2));
        }
    }

    private final Random random;
    private final List<Stored> objects = new ArrayList<>();
    private final Map<String, Stored> byKey = new HashMap<>();
    private final double[] cumulative;
    private double callsASecond;

    ModelledMix(List<ModelledNode> nodes, Random random) {
        this.random = random;
        cumulative = new double[40 * nodes.size()];
        Arrays.setAll(cumulative, rank -> Math.pow(rank + 1, -0.9));
        Arrays.parallelPrefix(cumulative, Double::sum);
        int size = nodes.size();
        for (int rank = 0; rank < cumulative.length; rank++) {
            int shard = random.nextInt(SHARDS_OF_A_NODE * size);
            int stride = 1 + shard / size;
            List<ModelledNode> holders = List.of(
                    nodes.get(shard % size),
                    nodes.get((shard + stride) % size),
                    nodes.get((shard + 2 * stride + 3) % size));
            double share = Math.pow(rank + 1, -0.9) / cumulative[cumulative.length - 1];
            String name = "media/" + rank;
            Stored object = switch (rank % 20) {
                case 2, 7, 12, 17 -> new Stored(name + ".heic", "thumbnail", 2 * MIB, 2 * MIB, 200, share, holders);
                case 4, 14 -> new Stored(name + ".mp4", "preview", 20 * MIB, 2 * MIB, 200, share, holders);
                case 9 -> new Stored(name + ".m4a", "transcode", 4 * MIB, MIB / 2, 150, share, holders);
                default -> new Stored(name + ".jpg", "thumbnail", 5 * MIB, 5 * MIB, 40, share, holders);
            };
            objects.add(object);
            byKey.put(object.key(), object);
        }
    }

    Stored next() {
        return objects.get(-1 - Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1])));
    }

    Stored named(String key) {
        return Objects.requireNonNull(byKey.get(key));
    }

    double meanCpu() {
        return objects.stream().mapToDouble(each -> each.share() * each.cpu()).sum();
    }

    void setRate(double perSecond) {
        callsASecond = perSecond;
    }

    double opensPerSecond(Stored object) {
        return object.share() * callsASecond;
    }
}
