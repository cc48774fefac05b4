package dev.driftwood.lab.chaos.workload;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.lab.chaos.workload.Clients.Target;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The look at everything once the faults are over. It only records: a question that gets no answer is left so. */
public final class FinalAudit {
    /** For each stage. A question that is first asked after this is asked just once. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private static final Duration REPLY_WAIT = Duration.ofSeconds(15);
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final int AT_ONCE = 32;

    private final Clients clients;
    private final Inspection inspection;
    private volatile Deadline deadline = Deadline.after(PATIENCE);

    /** Says what is wrong with an object's bytes, if anything. */
    public interface Inspection {
        Optional<String> of(String key, byte[] bytes);
    }

    public FinalAudit(Clients clients, Inspection inspection) {
        this.clients = clients;
        this.inspection = inspection;
    }

    /**
     * Invocations come first, so that no write is still under way when the objects are read. But a send that got no
     * reply may be accepted at any time, so those that were not found are asked for again at the end.
     */
    public Span of(Collection<String> ids, Collection<String> keys, List<String> prefixes) {
        long start = Span.now();
        Set<String> denied = ConcurrentHashMap.newKeySet();
        forEach(ids, id -> {
            if (awaitEnd(id) instanceof Standing standing && standing.status() == 404) {
                denied.add(id);
            }
        });
        forEach(keys, this::read);
        forEach(prefixes, prefix -> insist(() -> clients.list(anyNode(), prefix), Reply.Listed.class::isInstance));
        forEach(denied, this::awaitEnd);
        return new Span(start, Span.now());
    }

    private Reply awaitEnd(String id) {
        return insist(() -> clients.find(anyNode(), id), FinalAudit::isFinal);
    }

    /** Through each holder, since a holder serves its own copy. */
    private void read(String key) {
        Reply holders = insist(() -> clients.holders(anyNode(), key), Reply.Holders.class::isInstance);
        List<Target> nodes = clients.all().stream()
                .filter(node -> holders instanceof Reply.Holders(var names) && names.contains(node.name()))
                .toList();
        for (Target node : nodes.isEmpty() ? List.of(anyNode()) : nodes) {
            insist(
                    () -> clients.get(
                                    node.withTimeout(REPLY_WAIT),
                                    key,
                                    Keys.isLog(key),
                                    bytes -> inspection.of(key, bytes))
                            .reply(),
                    FinalAudit::isFinal);
        }
    }

    private void forEach(Collection<String> subjects, Consumer<String> question) {
        deadline = Deadline.after(PATIENCE);
        Parallel.map(subjects, AT_ONCE, subject -> {
            question.accept(subject);
            return subject;
        });
    }

    private Reply insist(Supplier<Reply> ask, Predicate<Reply> enough) {
        Reply reply = ask.get();
        while (!enough.test(reply) && deadline.pause(PAUSE)) {
            reply = ask.get();
        }
        return reply;
    }

    private Target anyNode() {
        return clients.any(ThreadLocalRandom.current()).withTimeout(REPLY_WAIT);
    }

    static boolean isFinal(Reply reply) {
        return switch (reply) {
            case Standing standing -> standing.ended() || standing.status() == 404;
            case Reply.Problem problem -> problem.status() == 404;
            default -> reply instanceof Reply.Found;
        };
    }
}
