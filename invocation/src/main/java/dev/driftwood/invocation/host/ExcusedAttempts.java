package dev.driftwood.invocation.host;

import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.net.identity.NodeId;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;

/**
 * Attempts that stopped on this node through no fault of their function's, until every replica of their home has heard so.
 * Thread-safe.
 *
 * <p>A home allows few attempts, because a function may be killing the nodes that it runs on. A node that lives to say why an
 * attempt stopped has shown that this one did not. The cause is often an outage of the home itself, so the news has to wait.
 */
public final class ExcusedAttempts {
    /** Beyond this the oldest are forgotten, and then count against their invocations. */
    private static final int MAX_REMEMBERED = 4096;

    private final SequencedMap<InvocationNumber, Set<NodeId>> heardBy = new LinkedHashMap<>();

    /** That a replica has yet to hear of an attempt. */
    public record Notice(NodeId holder, InvocationNumber number) {}

    public synchronized void add(InvocationNumber number) {
        heardBy.putLast(number, new HashSet<>());
        if (heardBy.size() > MAX_REMEMBERED) {
            heardBy.pollFirstEntry();
        }
    }

    /** @param holders the replicas of an invocation's home */
    public synchronized List<Notice> undelivered(Function<InvocationNumber, Collection<NodeId>> holders) {
        heardBy.entrySet().removeIf(each -> each.getValue().containsAll(holders.apply(each.getKey())));
        return heardBy.entrySet().stream()
                .flatMap(each -> holders.apply(each.getKey()).stream()
                        .filter(holder -> !each.getValue().contains(holder))
                        .map(holder -> new Notice(holder, each.getKey())))
                .toList();
    }

    public synchronized void delivered(Notice notice) {
        Set<NodeId> holders = heardBy.get(notice.number());
        if (holders != null) {
            holders.add(notice.holder());
        }
    }
}
