package dev.driftwood.net.transport;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.TimeoutScheduler;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** One question put to several nodes at once, so that a slow one holds up nobody who can do without it. */
public final class ParallelPeerQuery<K, A> {
    @FunctionalInterface
    public interface Question<K, A> {
        A putTo(K node) throws CallFailed;
    }

    private final Map<K, A> answers = new HashMap<>();
    private int outstanding;
    private Predicate<Map<K, A>> enough = _ -> false;
    private CompletableFuture<Void> satisfied = new CompletableFuture<>();

    private ParallelPeerQuery(int outstanding) {
        this.outstanding = outstanding;
    }

    public static <K, A> ParallelPeerQuery<K, A> of(Collection<K> nodes, Question<K, A> question) {
        var poll = new ParallelPeerQuery<K, A>(nodes.size());
        nodes.forEach(node -> Thread.startVirtualThread(() -> poll.ask(node, question)));
        return poll;
    }

    /** The answers so far, once they are {@code enough}, or no more can come, or the deadline has passed. For one thread. */
    public Map<K, A> await(Predicate<Map<K, A>> enough, Deadline deadline) {
        try {
            TimeoutScheduler.await(expect(enough), deadline);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        synchronized (this) {
            return Map.copyOf(answers);
        }
    }

    private void ask(K node, Question<K, A> question) {
        Map<K, A> answer = Map.of();
        try {
            answer = Map.of(node, question.putTo(node));
        } catch (CallFailed _) {
            // No answer is an answer too.
        } finally {
            finish(answer);
        }
    }

    private synchronized CompletableFuture<Void> expect(Predicate<Map<K, A>> condition) {
        enough = condition;
        satisfied = new CompletableFuture<>();
        check();
        return satisfied;
    }

    private synchronized void finish(Map<K, A> answer) {
        answers.putAll(answer);
        outstanding--;
        check();
    }

    private void check() {
        if (!satisfied.isDone() && (outstanding == 0 || enough.test(answers))) {
            satisfied.complete(null);
        }
    }
}
