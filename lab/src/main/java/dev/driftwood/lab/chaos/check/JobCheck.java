package dev.driftwood.lab.chaos.check;

import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** Judges the last read of each object's tally, to which a job appends one line, and the notices of that. Each object is written once. */
final class JobCheck {
    private JobCheck() {}

    static List<Violation> of(List<Call> calls, List<Event.Notice> notices) {
        Map<String, Long> firstSent = new HashMap<>();
        Map<String, Long> confirmed = new HashMap<>();
        Map<String, Call> writes = new HashMap<>();
        Map<Request.Tally, Call> lastReads = new LinkedHashMap<>();
        for (Call call : calls) {
            if (call.request() instanceof Request.StartJob start) {
                firstSent.putIfAbsent(start.job(), call.span().start());
                confirmed.merge(
                        start.job(),
                        call.reply() instanceof Reply.Saved ? call.span().end() : Span.NEVER,
                        Math::min);
            } else if (call.request() instanceof Request.Put put) {
                writes.put(put.subject(), call);
            } else if (call.request() instanceof Request.Tally tally && firstSent.containsKey(tally.trigger())) {
                lastReads.put(tally, call);
            }
        }
        Map<Request.Tally, List<Event.Notice>> posts =
                notices.stream().collect(Collectors.groupingBy(Event.Notice::about));
        List<Violation> violations = new ArrayList<>();
        lastReads.forEach((tally, read) -> {
            var starting = new Span(
                    firstSent.getOrDefault(tally.trigger(), 0L), confirmed.getOrDefault(tally.trigger(), Span.NEVER));
            int runs = TriggerCheck.linesOf(read).map(List::size).orElse(-1);
            BiConsumer<Promise, String> broken = (promise, flaw) -> violations.add(
                    new Violation(promise, tally.subject(), read.span(), "job " + tally.trigger() + " " + flaw));
            flawOfRuns(runs, Objects.requireNonNull(writes.get(tally.subject())), starting)
                    .ifPresentOrElse(
                            flaw -> broken.accept(Promise.JOB_ONCE, flaw),
                            () -> flawOfNotices(runs, posts.getOrDefault(tally, List.of()))
                                    .ifPresent(flaw -> broken.accept(Promise.NOTIFIED, flaw)));
        });
        return violations;
    }

    private static Optional<String> flawOfRuns(int runs, Call write, Span starting) {
        boolean isOwed = starting.end() != Span.NEVER
                && write.reply() instanceof Reply.Saved
                && write.span().precedes(starting);
        if (runs < 0) {
            return Optional.of("left a tally that could not be read");
        } else if (runs > 1 || (runs == 0 && isOwed)) {
            return Optional.of("acted on it " + runs + " times");
        }
        return Optional.of("acted on it, though it came later")
                .filter(_ -> runs == 1 && starting.precedes(write.span()));
    }

    private static Optional<String> flawOfNotices(int runs, List<Event.Notice> posts) {
        List<Event.Notice> successes =
                posts.stream().filter(post -> post.state().equals("succeeded")).toList();
        if (successes.stream().map(Event.Notice::id).distinct().count() > runs) {
            return Optional.of("told of more successes than there were");
        }
        return Optional.of("never delivered its notice")
                .filter(_ -> runs == 1 && successes.stream().noneMatch(Event.Notice::taken));
    }
}
