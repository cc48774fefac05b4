package dev.driftwood.base.load;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The requests that a node has admitted and not seen end, by flow. Times and work are in seconds. Not thread-safe. */
final class UnfinishedWork {
    /** A request that has waited so long is stuck, or the news of its ending was lost. */
    private static final double UNCOUNTED_AFTER = 5;

    private final Map<AdmissionFlow, FlowAccount> accounts = new HashMap<>();
    private final Set<FlowAccount> withWork = new LinkedHashSet<>();
    private final Map<Object, Request> requests = new LinkedHashMap<>();

    static final class Request {
        final FlowAccount account;
        final double work;
        private final long since;
        private final long forgottenAt;
        private FlowAccount.Tally tally;

        Request(FlowAccount account, double work, long since, long forgottenAt) {
            this.account = account;
            this.work = work;
            this.since = since;
            this.forgottenAt = forgottenAt;
            tally = account.inTime;
        }

        /** How much longer it has taken than twice its CPU time. */
        double waitBy(long now) {
            return (double) (now - since) / 1e9 - 2 * work;
        }

        private void moveTo(FlowAccount.Tally next) {
            tally.add(-1, work);
            next.add(1, work);
            tally = next;
        }
    }

    FlowAccount accountOf(AdmissionFlow flow, long now) {
        return accounts.computeIfAbsent(flow, _ -> new FlowAccount(flow, now));
    }

    double greatestDemandOfCallers() {
        return callers().mapToDouble(account -> account.demand).max().orElse(0);
    }

    double coresAskedBelow(double demand) {
        return callers()
                .filter(account -> account.demand < demand)
                .mapToDouble(account -> account.cores)
                .sum();
    }

    private Stream<FlowAccount> callers() {
        return accounts.values().stream().filter(account -> account.flow.isOfCallers());
    }

    int count() {
        return requests.size();
    }

    Collection<FlowAccount> flows() {
        return withWork;
    }

    void add(Object key, Request request) {
        var _ = remove(key);
        requests.put(key, request);
        request.tally.add(1, request.work);
        withWork.add(request.account);
    }

    Optional<Request> find(Object key) {
        return Optional.ofNullable(requests.get(key));
    }

    Optional<Request> remove(Object key) {
        Optional<Request> removed = Optional.ofNullable(requests.remove(key));
        removed.ifPresent(this::subtract);
        return removed;
    }

    /** Counts the requests that have waited longer than the horizon as overdue, and forgets those whose time is up. */
    void age(double horizon, long now) {
        for (var all = requests.values().iterator(); all.hasNext(); ) {
            Request request = all.next();
            if (now - request.forgottenAt >= 0) {
                all.remove();
                subtract(request);
            } else if (request.waitBy(now) > horizon) {
                request.moveTo(request.waitBy(now) > UNCOUNTED_AFTER ? request.account.stuck : request.account.overdue);
            }
        }
        accounts.values().removeIf(account -> account.isForgettable(now));
        accounts.values().forEach(account -> account.reviewDemand(now));
    }

    private void subtract(Request request) {
        request.tally.add(-1, request.work);
        if (request.account.unfinished() == 0) {
            withWork.remove(request.account);
        }
    }
}
