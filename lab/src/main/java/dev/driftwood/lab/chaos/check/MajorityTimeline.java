package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.toSet;

import dev.driftwood.lab.chaos.history.Event.Placement;
import dev.driftwood.lab.chaos.history.Fault;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * When each shard had a majority of replicas that no fault impaired.
 *
 * <p>A shard's majority is in doubt while two of the nodes that hold it, or that it is moving to, are impaired, or
 * while its nodes must {@linkplain WitnessWait wait for witnesses}. Otherwise it is
 * never in doubt while the impaired storage nodes are all in one rack, because replicas are promised to be in separate
 * racks. If the history does not say where the replicas were, any two impaired racks put every shard in doubt.
 *
 * <p>Shards are named by the keys in them, which are objects' names or invocations' ids, so a split changes nothing.
 */
final class MajorityTimeline {
    /** The recorder sees a new placement up to this much later than the cluster adopts it. */
    private static final long PLACEMENT_LAG_MICROS = 2_000_000;

    /** Such an id names the hash of its home. An object's name has a slash, and the workload's ids have none. */
    private static final Pattern ROUTED_ID = Pattern.compile("[^/]+@([0-9a-f]{16})");

    /** In order of time. They touch but do not overlap. */
    private final List<Outage> outages = new ArrayList<>();

    private final boolean knowsPlacements;

    /**
     * A span in which the same shards are in doubt.
     *
     * @param possible where the replicas may have been
     */
    private record Outage(Span span, List<Placement> possible, Set<String> impaired, Optional<WitnessWait> witnesses) {
        boolean touches(Collection<String> keys) {
            return possible.isEmpty() || holdersOf(keys).anyMatch(nodes -> areImpaired(nodes) || haveToWait(nodes));
        }

        Stream<List<String>> holdersOf(Collection<String> keys) {
            return possible.stream()
                    .flatMap(placement -> keys.contains(Script.EVERY_KEY)
                            ? placement.shards().stream().map(Placement.Shard::nodes)
                            : keys.stream().map(key -> placement.nodesOf(hashOf(key))));
        }

        boolean areImpaired(List<String> holders) {
            return holders.stream().filter(impaired::contains).count() > 1;
        }

        boolean haveToWait(List<String> holders) {
            return witnesses.filter(current -> current.stops(holders)).isPresent();
        }
    }

    /** @param placements in order of time */
    MajorityTimeline(Topology topology, List<Placement> placements, List<Fault> faults, List<WitnessWait> waits) {
        this.knowsPlacements = !placements.isEmpty();
        var changes = new TreeSet<Long>();
        Stream.concat(faults.stream().map(Fault::span), waits.stream().map(WitnessWait::span))
                .forEach(span -> changes.addAll(List.of(span.start(), span.end())));
        placements.forEach(
                placement -> changes.addAll(List.of(placement.time() - PLACEMENT_LAG_MICROS, placement.time())));
        for (long start : changes) {
            Long end = changes.higher(start);
            Set<String> impaired = faults.stream()
                    .filter(fault -> fault.span().includes(start))
                    .flatMap(fault -> fault.nodes().stream())
                    .collect(toSet());
            Optional<WitnessWait> wait =
                    waits.stream().filter(each -> each.span().includes(start)).findFirst();
            if (end != null && (wait.isPresent() || topology.racksOf(impaired.stream()) > 1)) {
                outages.add(new Outage(new Span(start, end), possibleAt(start, placements), impaired, wait));
            }
        }
    }

    /** The wait for witnesses that is all that kept the shards of these keys from having a majority, if one is. */
    Optional<WitnessWait> waitThatAloneStopped(Span span, Collection<String> keys) {
        List<Outage> met = outages.stream()
                .filter(outage -> outage.span().overlaps(span) && outage.touches(keys))
                .toList();
        return met.stream().anyMatch(outage -> outage.holdersOf(keys).anyMatch(outage::areImpaired))
                ? Optional.empty()
                : met.stream().flatMap(outage -> outage.witnesses().stream()).findFirst();
    }

    boolean heldThroughout(Span span, Collection<String> keys) {
        return outagesOf(span, keys).findAny().isEmpty();
    }

    /** The longest unbroken stretch in which the shards of all these keys had a majority. */
    Duration longestWithin(Span span, Collection<String> keys) {
        long longest = 0;
        long from = span.start();
        for (Span gap : outagesOf(span, keys).toList()) {
            longest = Math.max(longest, gap.start() - from);
            from = Math.max(from, gap.end());
        }
        return new Span(0, Math.max(longest, span.end() - from)).length();
    }

    /** The unbroken stretch with a majority that ends with the span. */
    Duration lastWithin(Span span, Collection<String> keys) {
        long from = outagesOf(span, keys).mapToLong(Span::end).max().orElse(span.start());
        return new Span(Math.min(from, span.end()), span.end()).length();
    }

    /**
     * Whether {@code key}'s shard had a majority at some moment when one of the others had none. Where the history does
     * not say where the replicas were, that is possible in any outage.
     */
    boolean outlasted(Span span, String key, Collection<String> others) {
        Set<Span> own = knowsPlacements ? outagesOf(span, List.of(key)).collect(toSet()) : Set.of();
        return outagesOf(span, others).anyMatch(Predicate.not(own::contains));
    }

    private Stream<Span> outagesOf(Span span, Collection<String> keys) {
        return outages.stream()
                .filter(outage -> outage.span().overlaps(span))
                .filter(outage -> outage.touches(keys))
                .map(Outage::span);
    }

    private static long hashOf(String key) {
        Matcher routed = ROUTED_ID.matcher(key);
        return routed.matches()
                ? Long.parseUnsignedLong(routed.group(1), 16)
                : KeyHash.of(key).value();
    }

    /** The last placement that had been seen by then, and those that were seen just after. */
    private static List<Placement> possibleAt(long time, List<Placement> placements) {
        var possible = new ArrayList<Placement>();
        for (Placement placement : placements) {
            if (placement.time() <= time) {
                possible.clear();
            }
            if (placement.time() <= time + PLACEMENT_LAG_MICROS) {
                possible.add(placement);
            }
        }
        return possible;
    }
}
