package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.driftwood.lab.chaos.check.KeyAccess.Change;
import dev.driftwood.lab.chaos.check.KeyAccess.Write;
import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Whether the look at everything, after the faults, was complete and found the cluster whole. */
final class AuditCheck {
    private final Span audit;
    private final Topology topology;
    private final Map<String, Call> lastReads = new HashMap<>();
    private final Map<String, Call> lastHolders = new HashMap<>();
    private final Map<String, Set<String>> servers = new HashMap<>();

    AuditCheck(Span audit, List<Call> calls, Topology topology) {
        this.audit = audit;
        this.topology = topology;
        for (Call call : calls) {
            if (covers(call) && call.request() instanceof Request.Get) {
                lastReads.put(call.request().subject(), call);
                if (call.reply() instanceof Reply.Found) {
                    servers.computeIfAbsent(call.request().subject(), _ -> new TreeSet<>())
                            .add(call.node());
                }
            } else if (covers(call) && call.request() instanceof Request.Replicas) {
                lastHolders.put(call.request().subject(), call);
            }
        }
    }

    boolean covers(Call call) {
        return call.span().start() >= audit.start();
    }

    List<Violation> of(Invocation invocation) {
        boolean told = invocation.calls().stream()
                .anyMatch(call -> covers(call)
                        && Invocation.says(call, standing -> standing.ended() || standing.status() == 404));
        return told ? List.of() : List.of(invocation.breaks(Promise.ANSWER, "no node could say how it ended"));
    }

    /** Whether what was read at the end is the right version is judged with the key's other reads. */
    List<Violation> of(String key, List<KeyAccess> accesses) {
        List<Write> writes = accesses.stream()
                .filter(Write.class::isInstance)
                .map(Write.class::cast)
                .toList();
        var violations = new ArrayList<Violation>();
        Reply read = lastReads.containsKey(key) ? lastReads.get(key).reply() : null;
        if (read instanceof Reply.Found found) {
            if (found.lines() != null) {
                violations.addAll(checkLines(key, found.lines(), found.version(), writes));
            }
            Set<String> served = servers.getOrDefault(key, Set.of());
            Reply holders = lastHolders.containsKey(key) ? lastHolders.get(key).reply() : null;
            if (!(holders instanceof Reply.Holders(var nodes)
                    && nodes.size() == Topology.REPLICAS
                    && topology.racksOf(nodes.stream()) == Topology.REPLICAS
                    && served.containsAll(nodes))) {
                violations.add(new Violation(
                        Promise.REPLICATED,
                        key,
                        audit,
                        "at the end it has " + holders + ", and is served by " + served));
            }
        } else if (!writes.isEmpty() && !(read instanceof Reply.Problem(int status, String _) && status == 404)) {
            violations.add(new Violation(Promise.SAVED, key, audit, "at the end it cannot be read: " + read));
        }
        return violations;
    }

    /** The digests would show all of this too, but here the culprit has a name. */
    private List<Violation> checkLines(String key, List<String> lines, long version, List<Write> writes) {
        Map<String, Long> counts = lines.stream().collect(groupingBy(line -> line, LinkedHashMap::new, counting()));
        var violations = new ArrayList<Violation>();
        for (Write write : writes) {
            if (write.version() <= version && write.change() instanceof Change.Append(var line)) {
                long count = counts.getOrDefault(line.label(), 0L);
                counts.remove(line.label());
                if (count != 1) {
                    String what = "its line %s is in %s %d times".formatted(line.label(), key, count);
                    violations.add(new Violation(
                            count == 0 ? Promise.SAVED : Promise.ONCE,
                            write.by().name(),
                            write.by().span(),
                            what));
                }
            }
        }
        for (String line : counts.keySet()) {
            String what = "the line %s is in %s, but no outcome lists that write".formatted(line, key);
            violations.add(new Violation(Promise.ONCE, line.replaceAll("[.+].*", ""), new Span(0, audit.end()), what));
        }
        return violations;
    }
}
