package dev.driftwood.cluster.consensus.witness;

import dev.driftwood.cluster.consensus.wire.Witness;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.ClusterMap;
import dev.driftwood.cluster.map.Member;
import java.util.Collection;
import java.util.List;

/**
 * A disk's witnesses, and how many of them must take part. Any {@linkplain #wasTold enough to tell} and any {@linkplain
 * #wasAsked enough to ask} have one in common, until the map gives up on some of them.
 *
 * @param epoch of a map that had all these witnesses as members. An older one's silence about them means nothing
 */
record Panel(List<Witness> witnesses, long epoch) {
    static final int FULL_SIZE = 5;

    boolean wasTold(Collection<Witness> answered, ClusterMap map) {
        List<Witness> living = living(map);
        return living.stream().filter(answered::contains).count() >= Math.min(toTell(), living.size());
    }

    boolean wasAsked(Collection<Witness> answered, ClusterMap map) {
        long silent = witnesses.stream()
                .filter(witness -> !answered.contains(witness))
                .count();
        return silent < toTell() || answered.containsAll(living(map));
    }

    /** Whether all who were told of a round may be gone since, so that even the others' answers prove nothing. */
    boolean isDepleted(ClusterMap map) {
        return witnesses.size() - living(map).size() >= toTell();
    }

    static Witness witness(Member member) {
        return Witness.newBuilder()
                .setNode(member.id().toString())
                .setAddress(member.address().toString())
                .build();
    }

    /** Where the witness listens now, unless another member has taken its place. */
    static String addressOf(Witness witness, ClusterMap map) {
        return map.member(NodeId.parse(witness.getNode()))
                .map(member -> member.address().toString())
                .orElse(witness.getAddress());
    }

    /** Half, so that a full panel can lose a rack's two witnesses whether the node is running or starting. */
    private int toTell() {
        return (witnesses.size() + 1) / 2;
    }

    /** Witnesses that were lost for good must not hold a node up for ever. */
    private List<Witness> living(ClusterMap map) {
        return witnesses.stream().filter(witness -> !isGone(witness, map)).toList();
    }

    private boolean isGone(Witness witness, ClusterMap map) {
        return map.epoch() >= epoch
                && map.member(NodeId.parse(witness.getNode())).map(Member::lost).orElse(true);
    }
}
