package dev.driftwood.invocation;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.InvocationReply.Reason;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.EarlyAnswers;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.RequestDigests;
import dev.driftwood.invocation.revival.LostWriteAudit;
import dev.driftwood.invocation.tracing.PhaseTimes;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The way in for clients: admits a send, and submits it to its home. */
public final class Invocations implements CallForwarder.Local {
    public static final String FULL =
            "this node has all the work that it can finish in time; try again, or try another";

    private final SendAdmission admission;
    private final Submitter submitter;
    private final HomeClient homes;
    private final ShardCircuitBreaker breaker;
    private final InvocationIdGenerator newIds;
    private final EarlyAnswers earlyAnswers;
    private final UnaryOperator<Entry> audit;

    /** @param audit corrects an entry whose writes a revival has lost */
    Invocations(SendAdmission admission, Submitter submitter, UnaryOperator<Entry> audit) {
        this.audit = audit;
        this.admission = admission;
        this.submitter = submitter;
        homes = submitter.homes();
        earlyAnswers = new EarlyAnswers(homes, submitter.clock());
        breaker = submitter.breaker();
        newIds = new InvocationIdGenerator(breaker);
    }

    /** @param wait how long to wait for the end once it is accepted; after that the record is returned as pending */
    @Override
    public InvocationReply invoke(InvocationRequest request, Duration wait) {
        return invoke(request, Optional.empty(), wait);
    }

    /**
     * @param origin the event that it delivers, if a trigger sends it. It has then passed {@link #admitBackground}, and home
     *     accepts it only while that event is waiting
     */
    public InvocationReply invoke(InvocationRequest request, Optional<Origin> origin, Duration wait) {
        var times = new PhaseTimes(submitter.clock(), PhaseTimes.Phase.ADMISSION);
        try {
            // This comes first, since a send that is refused for overload is passed to a peer, to which it looks new.
            homes.requireNoLongStandstill();
            return switch (admission.admit(request, origin)) {
                case SendAdmission.Admitted(var permit) -> {
                    try (permit) {
                        times.enter(PhaseTimes.Phase.OUTCOME);
                        yield submit(permit, wait);
                    }
                }
                case SendAdmission.WithoutFunction(var reason, var message, var place) -> {
                    try (place) {
                        yield joinEarlierSend(request).orElseGet(() -> refuse(reason, message));
                    }
                }
                case SendAdmission.Rejected(var reason, var message) -> refuse(reason, message);
            };
        } catch (HomeUnreachable e) {
            var _ = breaker.probe(InvocationIds.homeOf(request.id()));
            String why = String.valueOf(e.getMessage());
            return e.mayApply() ? new InvocationReply.Unknown(why) : refuse(Reason.UNAVAILABLE, why);
        } finally {
            times.log("send", request.id());
        }
    }

    /**
     * Says of the unchecked arguments of further sends whether they are refused for overload, and counts those. Those that it passes must still be
     * {@linkplain #invoke invoked}. Neither this nor that blocks.
     */
    @Override
    public Predicate<String> screenFor(String function, Grants callersGrants, boolean isBackground) {
        Predicate<String> refuses = admission.screenFor(function, callersGrants, isBackground);
        return arguments -> {
            boolean isRefused = refuses.test(arguments);
            if (isRefused) {
                submitter.statistics().countRefused(function);
                submitter.speculation().sawOverload();
            }
            return isRefused;
        };
    }

    @Override
    public boolean hasStoodStill() {
        return homes.hasStoodStillForLong();
    }

    /** Whether an invocation of the function that nobody waits for may be sent now. If so it is counted. It never blocks. */
    public boolean admitBackground(String function) {
        return admission.admitBackground(function);
    }

    /**
     * The invocation's record, if any send of the id has been accepted.
     *
     * @throws StoreException if a revived shard does not say whether it has the writes
     */
    public Optional<InvocationRecord> find(String id) throws HomeUnreachable {
        return findEntry(id).map(InvocationRecord::of);
    }

    Optional<Entry> findEntry(String id) throws HomeUnreachable {
        return findSettled(id).map(audit);
    }

    /** Waits for each home to list its calls that revivals have cost writes or a record. Returns those that have yet to. */
    public List<ShardId> awaitAudits(ClusterMap map, Deadline deadline) {
        List<ShardId> left =
                new ArrayList<>(map.shards().stream().map(Shard::id).toList());
        do {
            left.removeIf(home -> homes.isAudited(home, map, deadline.atMost(LostWriteAudit.INTERVAL)));
        } while (!left.isEmpty() && deadline.pause(LostWriteAudit.INTERVAL.dividedBy(4)));
        return left;
    }

    public InvocationIdGenerator newIds() {
        return newIds;
    }

    private InvocationReply submit(SendAdmission.Permit permit, Duration wait) throws HomeUnreachable {
        Deadline timeToReply = Deadline.after(submitter.clock(), InvocationDeadline.PROMISED_ANSWER);
        return switch (submitter.submit(permit, wait)) {
            case Submitter.Result.Recorded(var entry) ->
                replyWith(
                        entry.getRequest().getSeed() == permit.request().getSeed()
                                ? entry
                                : earlyAnswers.settled(entry, timeToReply.remaining()));
            case Submitter.Result.Denied(var why) -> refuse(Reason.CONFLICT, why);
            case Submitter.Result.Withdrawn(var obstacle) -> {
                SendAdmission.Rejected rejected = admission.rejectFor(permit.request(), obstacle);
                yield refuse(rejected.reason(), rejected.message());
            }
        };
    }

    private Optional<InvocationReply> joinEarlierSend(InvocationRequest request) throws HomeUnreachable {
        var digest = RequestDigests.ofRequest(request.function(), request.arguments());
        return findSettled(request.id())
                .filter(entry -> entry.getRequestDigest().equals(digest))
                .map(this::replyWith);
    }

    private Optional<Entry> findSettled(String id) throws HomeUnreachable {
        Optional<Entry> found = homes.find(id);
        return found.isPresent()
                ? Optional.of(earlyAnswers.settled(found.get(), InvocationDeadline.CALL_PATIENCE))
                : found;
    }

    private InvocationReply replyWith(Entry entry) {
        try {
            return new InvocationReply.Accepted(audit.apply(entry));
        } catch (StoreException silence) {
            return new InvocationReply.Unknown(String.valueOf(silence.getMessage()));
        }
    }

    private InvocationReply refuse(Reason reason, String message) {
        if (reason == Reason.OVERLOADED) {
            submitter.speculation().sawOverload();
        }
        return new InvocationReply.Refused(reason, message);
    }
}
