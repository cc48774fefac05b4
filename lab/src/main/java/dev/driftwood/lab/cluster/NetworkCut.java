package dev.driftwood.lab.cluster;

import dev.driftwood.lab.network.Firewall.Flow;
import dev.driftwood.tooling.CommandException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A break between nodes. Clients still reach both sides. Each name is a node's or a rack's, and a rack includes the
 * nodes that join it later.
 *
 * @param side who is cut off. These still reach one another
 * @param from whom they lose; empty for everyone else
 * @param except whom they keep all the same
 */
public record NetworkCut(List<String> side, List<String> from, List<String> except, Direction direction) {
    /** Which packets are lost, seen from {@code side}. TCP stalls both ways once its acknowledgements are lost. */
    public enum Direction {
        BOTH,
        OUTBOUND,
        INBOUND
    }

    public static NetworkCut isolate(String... side) {
        return new NetworkCut(List.of(side), List.of(), List.of(), Direction.BOTH);
    }

    public static NetworkCut between(String one, String other) {
        return new NetworkCut(List.of(one), List.of(other), List.of(), Direction.BOTH);
    }

    /** "From everyone but these." */
    public NetworkCut butKeep(String... kept) {
        return new NetworkCut(side, from, List.of(kept), direction);
    }

    public NetworkCut oneWay(Direction lost) {
        return new NetworkCut(side, from, except, lost);
    }

    Set<Flow> flows(List<Member> members) {
        List<Member> near = named(side, members);
        List<Member> kept = named(except, members);
        var flows = new HashSet<Flow>();
        for (Member far : from.isEmpty() ? members : named(from, members)) {
            if (near.contains(far) || kept.contains(far)) {
                continue;
            }
            for (Member member : near) {
                if (direction != Direction.INBOUND) {
                    flows.add(new Flow(member.number(), far.number()));
                }
                if (direction != Direction.OUTBOUND) {
                    flows.add(new Flow(far.number(), member.number()));
                }
            }
        }
        return flows;
    }

    private static List<Member> named(List<String> names, List<Member> members) {
        for (String name : names) {
            if (members.stream().noneMatch(member -> member.answersTo(name))) {
                throw new CommandException("there is no node or rack named " + name + "; the nodes are " + members);
            }
        }
        return members.stream()
                .filter(member -> names.stream().anyMatch(member::answersTo))
                .toList();
    }
}
