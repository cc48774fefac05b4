package dev.driftwood.invocation.reuse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.UnsafeByteOperations;
import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.wire.Sighting;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.RenditionDependencies;
import dev.driftwood.invocation.attempt.SharedRunListener;
import dev.driftwood.invocation.function.FunctionSettings;
import dev.driftwood.invocation.reuse.PrefixTable.Entry;
import dev.driftwood.invocation.reuse.PrefixTable.Known;
import dev.driftwood.invocation.reuse.PrefixTable.Running;
import dev.driftwood.invocation.wire.Prefix;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts an attempt from the longest <em>prefix</em> of another run that it would have computed itself. Thread-safe.
 *
 * <p>Work is named by a set of {@linkplain OwnInputQuery looks} and the answers to them, beginning with the looks that the
 * function made before its first effect last time. One call leads that work, and its prefix ends just before its first look
 * outside the set, its first write, or its end. The others then add that look, with their own answers, and try again.
 *
 * <p><b>Why it is safe.</b> A run is decided by its code, its grants to read, the answers to its looks, and the versions
 * that it opened. An attempt takes a prefix only if it has the same fingerprint for every look in it, and only if it gets
 * the same versions when it repeats the look-ups. So the state holds nothing that the attempt would not have computed.
 * An attempt that was waiting before the leader began need not repeat the look-ups, which are as fresh as its own would be.
 * So those who wait get on, however often the object is overwritten.
 */
public final class PrefixSharing implements SharedRunListener {
    private static final Rpc<Prefix, Empty> DELIVER =
            Rpc.of("reuse.deliver", TrafficClass.CONTINUATION, Prefix.parser(), Empty.parser());
    private static final int MAX_STATE_BYTES = 768 << 10;
    private static final int MAX_LOOK_UPS = 32;

    /** Bringing a prefix back costs about this much once, and each restore a tenth of it. */
    private static final Duration LEAST_CPU_WORTH_SHARING = Duration.ofMillis(1);

    /**
     * @param turn runs guest code for the attempt on a worker, until its next effect
     * @param afresh does so from the function's beginning
     * @param inputs what the attempt's run starts from, if it pauses at its looks
     */
    public record Runner(
            LoadedFunction function,
            RunSupervisor supervisor,
            Function<Supplier<Step>, Step> turn,
            Supplier<Step> afresh,
            Supplier<RunInputs> inputs) {}

    private final boolean isOn;
    private final PrefixTable table;
    private final Transport transport;
    private final RenditionDependencies dependencies;
    private final Counter reused;

    /** By the code and the outline of the arguments. This is only advice: a wrong list costs sharing, and nothing else. */
    private final Cache<ByteString, List<String>> earlyLooks;

    public PrefixSharing(
            boolean isOn,
            long maxBytes,
            Transport transport,
            RenditionDependencies dependencies,
            MeterRegistry metrics) {
        this.isOn = isOn;
        this.table = new PrefixTable(maxBytes / 2);
        this.earlyLooks = Caffeine.newBuilder()
                .maximumWeight(maxBytes / 2)
                .weigher((ByteString _, List<String> looks) -> 2 * PrefixTable.ENTRY_BYTES * (1 + looks.size()))
                .executor(Runnable::run)
                .build();
        this.transport = transport;
        this.dependencies = dependencies;
        reused = Counter.builder("driftwood.reused")
                .description("Invocations that took over another's computing in place of doing it")
                .register(metrics);
        transport.serve(DELIVER, (prefix, _) -> {
            table.add(prefix);
            return Empty.getDefaultInstance();
        });
    }

    /** A rendition has one owner, which computes it once, and must see its own version of the source. */
    private boolean mayShare(Request request) {
        return isOn && !request.hasStep() && !request.hasCapture() && !FunctionSettings.mayFetch(request.getCode());
    }

    /** Whether one more such invocation would most likely take over another's computing. */
    public boolean covers(Request request) {
        if (!mayShare(request)) {
            return false;
        }
        var search = new Search(request);
        Entry last = search.walk(table::peek);
        return search.best != null || (last instanceof Running running && running.hasRoom());
    }

    /**
     * Runs the attempt until its first effect of its own.
     *
     * @param mayLead whether this node is its gateway, to which its prefix would be sent
     */
    public Step start(Attempt attempt, boolean mayLead, Runner runner) throws InterruptedException {
        if (!mayShare(attempt.request())) {
            return runner.afresh().get();
        }
        long lastLeader = table.lastLeader();

        Deadline patience = Deadline.after(mayLead ? PrefixTable.RETENTION : PrefixTable.LEADER_TIMEOUT);
        while (true) {
            var search = new Search(attempt.request());
            Entry last = search.walk(work -> mayLead ? table.join(work, patience) : table.follow(work, patience));
            boolean leads = last instanceof Running;
            Known best = search.best;
            // Others will trust what a leader builds on, so it has to repeat the look-ups after it began to lead.
            boolean isTrusted = mayLead && !leads && best != null && best.leader() > lastLeader;
            Optional<Prefix> base = Optional.ofNullable(best)
                    .map(Known::prefix)
                    .filter(prefix -> isTrusted || dependencies.wouldAnswerAlike(prefix, attempt));
            if (best != null && base.isEmpty() && mayLead && !leads) {
                table.removeStale(best);
                continue;
            }
            if (last instanceof Running own) {
                attempt.lead(search.prints.of(search.looks), search.looks, own.lead());
            }
            return base.isPresent()
                    ? resume(attempt, base.get(), runner)
                    : search.learn(runner.afresh().get());
        }
    }

    /**
     * For another gateway's leader that has come for its first read. In a surge every gateway sends one at the same moment,
     * so this node has probably done the work for its own callers. If so, the leader passes that prefix on as its own.
     */
    public Optional<Step> overtake(Attempt attempt, Runner runner) throws InterruptedException {
        Optional<ByteString> work =
                attempt.workLed().filter(_ -> attempt.journey().readBytesBefore() == 0);
        Deadline patience = Deadline.after(PrefixTable.LEADER_TIMEOUT.dividedBy(3));
        if (work.isEmpty()
                || !(table.follow(work.get(), patience) instanceof Known known)
                || !fits(known, new InputFingerprints(attempt.request()))
                || !dependencies.wouldAnswerAlike(known.prefix(), attempt)) {
            return Optional.empty();
        }
        deliver(attempt, attempt.stopLeadingFor(known.prefix()));
        return Optional.of(resume(attempt, known.prefix(), runner));
    }

    @Override
    public void prefixEnded(Attempt leader, Prefix.Builder prefix, Step step) {
        ResourceUsage usage = usageAt(step);
        List<String> looks = usage.looks().stream().map(OwnInputQuery::toString).toList();
        // A run that listed, saw a key change, or looked up more than is worth repeating, has answers that nobody would
        // check.
        boolean isWorthSharing = !leader.hasListed()
                && prefix.getFoundCount() + prefix.getOpened().getDependenciesCount() <= MAX_LOOK_UPS
                && prefix.getFoundList().stream().noneMatch(Sighting::hasLatest)
                && usage.cpu().toNanos() - prefix.getCpuNanos() >= LEAST_CPU_WORTH_SHARING.toNanos()
                && !usage.looks().contains(OwnInputQuery.ENTROPY);
        prefix.clearLooks()
                .addAllLooks(looks)
                .setAnswers(new InputFingerprints(leader.request()).of(looks))
                .setCpuNanos(usage.cpu().toNanos());
        if (step instanceof Step.Yielded(Effect.Look(var next), var _)) {
            prefix.setNextLook(next.toString());
        }
        switch (step) {
            case Step.Yielded(var _, var rest)
            when isWorthSharing && rest.estimatedBytes() <= MAX_STATE_BYTES ->
                prefix.setContinuation(UnsafeByteOperations.unsafeWrap(rest.encode()));
            case Step.Finished(Outcome.Succeeded(var stdout, var stderr), var _)
            when isWorthSharing -> prefix.getEndingBuilder().setResult(stdout).setLog(stderr);
            default -> prefix.clearFound().clearOpened();
        }
        deliver(leader, prefix.build());
    }

    /** It restores on a worker, so the thousands who may have waited pass through the same few sandboxes. */
    private Step resume(Attempt attempt, Prefix prefix, Runner runner) {
        attempt.follow(prefix);
        reused.increment();
        if (prefix.hasEnding()) {
            var outcome = new Outcome.Succeeded(
                    prefix.getEnding().getResult(), prefix.getEnding().getLog());
            return new Step.Finished(
                    outcome, new ResourceUsage(Duration.ofNanos(prefix.getCpuNanos()), 0, 0, List.of()));
        }
        MemorySegment encoded = MemorySegment.ofBuffer(prefix.getContinuation().asReadOnlyByteBuffer());
        RunInputs inputs = runner.inputs().get();
        return runner.turn().apply(() -> {
            try {
                return runner.function().restoreForAnother(encoded, inputs, runner.supervisor());
            } catch (InvalidContinuationException e) {
                throw new IllegalStateException("a shared prefix cannot be restored", e);
            }
        });
    }

    private void deliver(Attempt leader, Prefix prefix) {
        Thread.startVirtualThread(() -> {
            try {
                NodeId gateway = NodeId.parse(leader.request().getGateway());
                transport.call(gateway, DELIVER, prefix, Deadline.after(PrefixTable.LEADER_TIMEOUT));
            } catch (CallFailed _) {
                // One of those who wait will lead instead.
            }
        });
    }

    private static boolean fits(Known known, InputFingerprints prints) {
        return known.hasState()
                && prints.of(known.prefix().getLooksList())
                        .equals(known.prefix().getAnswers());
    }

    private static ResourceUsage usageAt(Step step) {
        return step instanceof Step.Yielded(var _, var rest) ? rest.usage() : ((Step.Finished) step).usage();
    }

    private interface Visit<E extends Exception> {
        Entry at(ByteString work) throws E;
    }

    /** One request's way through the table. It ends, because the set of looks grows at each step and is bounded. */
    private final class Search {
        final InputFingerprints prints;
        final ByteString shape;
        final Set<String> looks = new HashSet<>();

        @Nullable
        Known best;

        Search(Request request) {
            prints = new InputFingerprints(request);
            shape = prints.of(List.of(OwnInputQuery.OUTLINE.toString()));
        }

        /** Returns the entry at which the way ends, if the function is known to do anything that could be shared. */
        <E extends Exception> @Nullable Entry walk(Visit<E> visit) throws E {
            List<String> early = earlyLooks.getIfPresent(shape);
            if (early == null) {
                return null;
            }
            looks.addAll(early);
            while (true) {
                Entry entry = visit.at(prints.of(looks));
                if (!(entry instanceof Known known)) {
                    return entry;
                }
                boolean fits = fits(known, prints);
                best = fits ? known : best;
                boolean grew = looks.addAll(known.prefix().getLooksList());
                grew |= known.prefix().hasNextLook() && looks.add(known.prefix().getNextLook());
                if (!grew || (fits && !known.prefix().hasNextLook())) {
                    return entry;
                }
            }
        }

        /** Notes the looks that led to the first step of a run. */
        Step learn(Step first) {
            if (!(first instanceof Step.Abandoned)) {
                ResourceUsage usage = usageAt(first);
                List<String> made =
                        usage.looks().stream().map(OwnInputQuery::toString).toList();
                if (first instanceof Step.Yielded(var effect, var _) && !(effect instanceof Effect.Mutation)) {
                    earlyLooks.put(shape, made);
                } else if (usage.cpu().compareTo(LEAST_CPU_WORTH_SHARING) >= 0) {
                    // It computed without reading. Its last look was probably at the name of its output.
                    earlyLooks.put(shape, made.subList(0, Math.max(0, made.size() - 1)));
                }
            }
            return first;
        }
    }
}
