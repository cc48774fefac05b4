package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.driftwood.lab.chaos.check.KeyAccess.Actor;
import dev.driftwood.lab.chaos.check.KeyAccess.Change;
import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Whether each multipart upload ended once, however many completed or aborted it. All its completions together are one
 * write, which is judged with the key's other accesses.
 */
final class MultipartCheck {
    final List<KeyAccess> accesses = new ArrayList<>();
    final List<Violation> violations = new ArrayList<>();

    MultipartCheck(List<Call> calls) {
        calls.stream()
                .filter(call -> call.request() instanceof Request.Complete || call.request() instanceof Request.Abort)
                .collect(groupingBy(call -> call.request().subject(), TreeMap::new, toList()))
                .forEach(this::judge);
    }

    private void judge(String key, List<Call> endings) {
        List<Call> completions = endings.stream()
                .filter(call -> call.request() instanceof Request.Complete)
                .toList();
        if (completions.isEmpty()) {
            return;
        }
        boolean aborted = endings.stream()
                .anyMatch(call -> call.request() instanceof Request.Abort && call.reply() instanceof Reply.Saved);
        List<Call> saved = completions.stream()
                .filter(call -> call.reply() instanceof Reply.Saved)
                .toList();
        var span = new Span(
                completions.getFirst().span().start(),
                saved.stream().mapToLong(call -> call.span().end()).min().orElse(Span.NEVER));
        var by = new Actor("the completion of its upload", span, Promise.LINEARIZABLE);
        var change =
                new Change.Replace(((Request.Complete) completions.getFirst().request()).content());
        if (!saved.isEmpty()) {
            accesses.add(new KeyAccess.Write(
                    key, by, ((Reply.Saved) saved.getFirst().reply()).version(), change, Request.ALWAYS));
        } else if (!aborted && completions.stream().anyMatch(call -> ClientAccesses.leavesDoubt(call.reply()))) {
            accesses.add(new KeyAccess.Doubt(key, by, change, Request.ALWAYS));
        } else {
            accesses.add(new KeyAccess.Refusal(key, by, change));
        }
        if (aborted && !saved.isEmpty()) {
            violations.add(new Violation(Promise.ONCE, key, span, "its upload was both completed and aborted"));
        }
        if (saved.stream().map(Call::reply).distinct().count() > 1) {
            violations.add(new Violation(Promise.ONCE, key, span, "its upload was completed as two versions"));
        }
    }
}
