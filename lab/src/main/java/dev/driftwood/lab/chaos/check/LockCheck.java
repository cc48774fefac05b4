package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.history.Request.Invoke;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Whether a lock kept its holders apart. Each adds one to a counter, and prints what it was. So in the order of the
 * versions that they wrote, they must have found 0, 1, 2 and so on.
 */
final class LockCheck {
    private LockCheck() {}

    static List<Violation> of(List<Invocation> invocations) {
        var violations = new ArrayList<Violation>();
        invocations.stream()
                .filter(invocation ->
                        invocation.takesALock() && invocation.outcome().isPresent())
                .collect(groupingBy(LockCheck::counterOf, TreeMap::new, toList()))
                .forEach((counter, contenders) -> judge(counter, contenders, violations));
        return violations;
    }

    private static void judge(String counter, List<Invocation> contenders, List<Violation> violations) {
        contenders.sort(Comparator.comparing(
                contender -> versionWritten(contender, counter).orElse(0L)));
        int count = 0;
        for (Invocation contender : contenders) {
            Standing outcome = contender.outcome().orElseThrow();
            if (!outcome.succeeded()) {
                if (!outcome.writes().isEmpty()) {
                    violations.add(
                            contender.breaks(Promise.ATOMIC, "it failed, and lists the writes " + outcome.writes()));
                }
                continue;
            }
            String due = Integer.toString(count++);
            if (!outcome.result().equals(due)) {
                violations.add(contender.breaks(
                        Promise.LINEARIZABLE,
                        "under the lock of %s it printed %s instead of %s".formatted(counter, outcome.result(), due)));
            }
        }
    }

    private static Optional<Long> versionWritten(Invocation contender, String counter) {
        return contender.outcome().orElseThrow().writes().stream()
                .filter(write -> write.key().equals(counter))
                .map(write -> write.version())
                .findFirst();
    }

    /** It is the key of its script's first step. */
    private static String counterOf(Invocation contender) {
        var request = (Invoke) contender.sends().findFirst().orElseThrow().request();
        return request.script().steps().getFirst().keys().getFirst();
    }
}
