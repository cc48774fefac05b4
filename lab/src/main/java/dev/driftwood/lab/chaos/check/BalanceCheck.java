package dev.driftwood.lab.chaos.check;

import dev.driftwood.lab.chaos.check.ScriptReplay.Performed;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.history.Script.Action;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Whether transfers kept the sum of their accounts. Whoever reads all accounts under a lock must find that sum. And each version of an
 * account must differ from the one before by its transfer's amount. The audit's reads are held to the last versions, so that covers
 * the sum at rest.
 */
final class BalanceCheck {
    private record Booking(Invocation by, Performed step) {}

    private BalanceCheck() {}

    static List<Violation> of(List<ScriptReplay> commits) {
        var violations = new ArrayList<Violation>();
        Map<String, Map<Long, Booking>> accounts = new TreeMap<>();
        for (ScriptReplay commit : commits) {
            checkSum(commit).ifPresent(violations::add);
            for (Performed step : commit.performed) {
                if (step.action() == Action.ADD) {
                    accounts.computeIfAbsent(step.key(), _ -> new TreeMap<>())
                            .put(step.sight().version(), new Booking(commit.invocation, step));
                }
            }
        }
        accounts.values().forEach(bookings -> checkBookings(bookings.values(), violations));
        return violations;
    }

    private static Optional<Violation> checkSum(ScriptReplay commit) {
        if (commit.performed.stream().noneMatch(step -> step.action() == Action.LOCK)) {
            return Optional.empty();
        }
        long surplus = commit.performed.stream()
                .filter(step -> step.action() == Action.READ && step.sight().version() != 0)
                .mapToLong(step -> step.sight().size() - Script.OPENING_BALANCE)
                .sum();
        return surplus == 0
                ? Optional.empty()
                : Optional.of(commit.invocation.breaks(
                        Promise.ATOMIC, "under a lock, it found the sum of the accounts off by " + surplus));
    }

    private static void checkBookings(Collection<Booking> inOrder, List<Violation> violations) {
        long balance = Script.OPENING_BALANCE;
        for (Booking booking : inOrder) {
            Performed step = booking.step();
            long found = step.sight().size()
                    - Long.parseLong(Objects.requireNonNull(step.step().label()));
            if (found != balance) {
                String what = "it found %d in %s, but the transfer before it had left %d"
                        .formatted(found, step.key(), balance);
                violations.add(booking.by().breaks(Promise.ATOMIC, what));
            }
            balance = step.sight().size();
        }
    }
}
