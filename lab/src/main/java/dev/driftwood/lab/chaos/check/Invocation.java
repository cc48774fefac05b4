package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.history.Request.Find;
import dev.driftwood.lab.chaos.history.Request.Invoke;
import dev.driftwood.lab.chaos.history.Script.Action;
import dev.driftwood.lab.chaos.history.Span;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Every send and look-up of one idempotency key, in the order in which they were sent. */
record Invocation(String id, List<Call> calls) {
    static List<Invocation> among(List<Call> calls) {
        return calls.stream()
                .filter(call -> call.request() instanceof Invoke || call.request() instanceof Find)
                .collect(groupingBy(call -> call.request().subject(), LinkedHashMap::new, toList()))
                .entrySet()
                .stream()
                .map(entry -> new Invocation(entry.getKey(), entry.getValue()))
                .toList();
    }

    static boolean says(Call call, Predicate<Standing> claim) {
        return call.reply() instanceof Standing standing && claim.test(standing);
    }

    Stream<Call> sends() {
        return calls.stream().filter(call -> call.request() instanceof Invoke);
    }

    /** No send of it has a script that is meant to fail. */
    boolean isValid() {
        return sends().noneMatch(send -> ((Invoke) send.request()).script().meantToFail());
    }

    boolean takesALock() {
        return sends().anyMatch(send -> ((Invoke) send.request()).function().equals(Invoke.COUNTER));
    }

    /** Its id, which picks its home, and every object that it may read or write. */
    Set<String> keys() {
        return idAndKeysOf(_ -> true);
    }

    /** Its id and every object that it may write. Once their shards have a majority, an outcome is due. */
    Set<String> keysOfOutcome() {
        return idAndKeysOf(action -> action.writes() || action == Action.LOCK);
    }

    /** Under a lock, what it has only read is held too. */
    Set<String> keysThatItsCommitHolds() {
        return takesALock() || idAndKeysOf(Action.LOCK::equals).size() > 1 ? keys() : keysOfOutcome();
    }

    /** The sends that may have been accepted. */
    Stream<Call> liveSends() {
        return sends().filter(call -> !(call.reply() instanceof Reply.NeverSent)
                && !says(call, standing -> standing.state().equals("refused")));
    }

    /** The call that first told any client of its acceptance. */
    Optional<Call> acceptance() {
        return firstToSay(Standing::accepted);
    }

    /** The call that first told any client of its outcome. */
    Optional<Call> ending() {
        return firstToSay(Standing::ended);
    }

    Optional<Standing> outcome() {
        return ending().map(call -> (Standing) call.reply());
    }

    /** All its effects lie between the first send that was not refused and the first news of its outcome. */
    Span life() {
        return new Span(
                liveSends().findFirst().orElse(calls.getFirst()).span().start(),
                ending().map(call -> call.span().end()).orElse(Span.NEVER));
    }

    /** Only an accepted invocation writes, so its writes also come after the last look-up that did not find it. */
    Span timeToWrite() {
        Span life = life();
        long denied = calls.stream()
                .filter(call -> call.request() instanceof Find && says(call, standing -> standing.status() == 404))
                .mapToLong(call -> call.span().start())
                .filter(start -> start < life.end())
                .max()
                .orElse(0);
        return new Span(Math.max(life.start(), denied), life.end());
    }

    /** The requests that may be the one that was accepted. There are several only if rivals shared the key. */
    List<Invoke> candidates() {
        List<Call> accepted =
                sends().filter(call -> says(call, Standing::accepted)).toList();
        return (accepted.isEmpty() ? liveSends() : accepted.stream())
                        .map(call -> (Invoke) call.request())
                        .collect(groupingBy(invoke -> invoke.script().author(), LinkedHashMap::new, toList()))
                        .values()
                        .stream()
                        .map(List::getFirst)
                        .toList();
    }

    /** The candidates that were never told that the key is another's, or all of them if each was. */
    List<Invoke> winners() {
        List<Invoke> unbeaten = candidates().stream()
                .filter(candidate -> sends().noneMatch(send -> says(send, standing -> standing.status() == 409)
                        && ((Invoke) send.request()).script().equals(candidate.script())))
                .toList();
        return unbeaten.isEmpty() ? candidates() : unbeaten;
    }

    Violation breaks(Promise promise, String what) {
        return new Violation(
                promise,
                id,
                new Span(calls.getFirst().span().start(), calls.getLast().span().end()),
                what);
    }

    private Set<String> idAndKeysOf(Predicate<Action> actions) {
        Stream<String> objects = sends().flatMap(send -> ((Invoke) send.request()).script().steps().stream())
                .filter(step -> actions.test(step.action()))
                .flatMap(step -> step.keys().stream());
        return Stream.concat(Stream.of(id), objects).collect(toSet());
    }

    private Optional<Call> firstToSay(Predicate<Standing> claim) {
        return calls.stream()
                .filter(call -> says(call, claim))
                .min(Comparator.comparingLong(call -> call.span().end()));
    }
}
