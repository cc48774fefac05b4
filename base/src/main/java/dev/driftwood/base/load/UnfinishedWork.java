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
        boolean waitsElsewhere;
        boolean hasPassedThreads;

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

        /** A place that it has given up is not taken again, since a queue that forms later is not what it waits in. */
        private void age(double horizon, double timeInQueues, long now) {
            double wait = waitBy(now);
            boolean hasPlace = tally == account.inTime || tally == account.overdue;
            double grace = waitsElsewhere ? Congestion.SLOW_AFTER : Congestion.HORIZON_OF_A_FLOOD;
            if (hasPlace && wait <= Math.min(grace + timeInQueues, UNCOUNTED_AFTER)) {
                moveTo(wait > horizon ? account.overdue : tally);
            } else if (waitsElsewhere) {
                moveTo(account.elsewhere);
            } else {
                moveTo(wait > UNCOUNTED_AFTER ? account.stuck : account.waiting);
            }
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

    double coresAskedBelow(double demand, long now) {
        return callers()
                .filter(account -> account.demand < demand)
                .mapToDouble(account -> account.coresAsked(now))
                .sum();
    }

    private Stream<FlowAccount> callers() {
        return accounts.values().stream().filter(account -> account.flow.isOfCallers());
    }

    /** The share of the work that has places which is overdue. */
    double overdueShare() {
        double all = 0;
        double overdue = 0;
        for (FlowAccount account : withWork) {
            if (account.flow.kind() != AdmissionFlow.Kind.BACKGROUND) {
                all += account.inTime.work + account.overdue.work;
                overdue += account.overdue.work;
            }
        }
        return all == 0 ? 0 : overdue / all;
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

    /** Finds the requests that are overdue or only wait, and forgets those whose time is up. */
    void age(double horizon, Congestion congestion, long now) {
        for (var all = requests.values().iterator(); all.hasNext(); ) {
            Request request = all.next();
            if (now - request.forgottenAt >= 0) {
                all.remove();
                subtract(request);
            } else if (request.account.flow.kind() == AdmissionFlow.Kind.STORAGE) {
                request.age(horizon, congestion.mostForThreads(), now);
            } else if (request.hasPassedThreads) {
                request.age(horizon, congestion.waitForCore(), now);
            } else {
                request.age(horizon, congestion.timeInQueues(), now);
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
