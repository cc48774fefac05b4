package dev.driftwood.invocation.trigger;

import static dev.driftwood.invocation.trigger.SimulatedShards.HOMES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.InlineEncoder;
import dev.driftwood.invocation.MemoryCluster;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.CommitRound;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.CommitResult;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Runs accepted invocations one command at a time, through lost and rival attempts, and sometimes gives up on them. Each
 * appends to two objects in one transaction. Their names are its arguments and a number.
 */
final class SimulatedInvocations {
    static final int WRITES = 2;
    private static final Fault TIMED_OUT =
            Fault.newBuilder().setCode("timed_out").build();

    /** Runs something after a random delay. */
    interface Scheduler {
        void soon(Runnable action);
    }

    private final SimulatedShards shards;
    private final MemoryCluster store;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final boolean appliesEarly;
    private final Map<InvocationNumber, Entry> unfinished = new LinkedHashMap<>();
    private final Map<String, Request> lastByObject = new HashMap<>();
    private double lossRate;
    private boolean meetsOutages;

    SimulatedInvocations(SimulatedShards shards, Scheduler scheduler, RandomGenerator random, boolean appliesEarly) {
        this.appliesEarly = appliesEarly;
        this.shards = shards;
        store = new MemoryCluster(shards);
        this.scheduler = scheduler;
        this.random = random;
        this.lossRate = random.nextDouble(0.5);
    }

    /** From now on invocations are also blocked, which parks their events. */
    void meetOutages() {
        meetsOutages = true;
    }

    void endFaults() {
        lossRate = 0;
    }

    Verdict accept(Request request, KeyHash home) {
        var accept = Command.Accept.newBuilder().setRequest(request);
        Verdict verdict = commit(home, Command.newBuilder().setAccept(accept));
        if (verdict.getIsStale()) {
            verdict = commit(home, Command.newBuilder().setAccept(accept.setStamp(verdict.getStamp())));
        }

        if (verdict.getGranted() && !verdict.getEntry().hasEnding() && request.hasOrigin()) {
            checkNoneOverlaps(request);
        }
        if (verdict.getGranted() && !verdict.getEntry().hasEnding()) {
            unfinished.put(InvocationNumber.of(verdict.getEntry()), verdict.getEntry());
            attempt(verdict.getEntry());
        }
        return verdict;
    }

    private void checkNoneOverlaps(Request accepted) {
        Origin origin = accepted.getOrigin();
        Request earlier = lastByObject.put(origin.getSubscription() + " " + origin.getObject(), accepted);
        if (earlier != null && !earlier.getId().equals(accepted.getId())) {
            Entry found = shards.of(InvocationIds.homeOf(earlier.getId()))
                    .query(HOMES, earlier.getIdBytes(), Verdict.parser())
                    .getEntry();
            assertThat(found.hasRequest() && !found.hasEnding())
                    .as("%s began while %s was unfinished", accepted.getId(), earlier.getId())
                    .isFalse();
        }
    }

    /** What home's leader does for each unfinished invocation, whether or not its attempt is still alive. */
    void recover() {

        for (Entry entry : List.copyOf(unfinished.values())) {
            InvocationNumber number = InvocationNumber.of(entry);
            Entry now = shards.of(number.home())
                    .query(HOMES, entry.getRequest().getIdBytes(), Verdict.parser())
                    .getEntry();
            if (now.hasEnding() || now.getSequence() != entry.getSequence() || !now.hasRequest()) {
                unfinished.remove(number);
            } else if (now.getRound().getPhase() == CommitRound.Phase.COMMITTED) {
                applyAndFinish(now, now.getRounds() - 1);
            } else if (random.nextDouble() < 2 * lossRate) {
                giveUp(number);
            } else if (meetsOutages && random.nextDouble() < 2 * lossRate) {
                waitForAShard(now);
            } else {
                retry(now);
            }
        }
    }

    private void waitForAShard(Entry entry) {
        var block =
                Command.Block.newBuilder().setSequence(entry.getSequence()).setBlocked(Blocked.getDefaultInstance());
        scheduler.soon(
                () -> commit(InvocationNumber.of(entry), Command.newBuilder().setBlock(block)));
    }

    private void retry(Entry entry) {
        var retry = Command.Retry.newBuilder().setSequence(entry.getSequence()).setAttempt(entry.getAttempts() + 1);
        if (commit(InvocationNumber.of(entry), Command.newBuilder().setRetry(retry))
                .getGranted()) {
            attempt(entry);
        }
    }

    private void attempt(Entry entry) {
        InvocationNumber number = InvocationNumber.of(entry);
        var plan = Command.Plan.newBuilder().setNonce(random.nextLong());
        keysOf(entry).forEach(key -> plan.getRoundBuilder().addKeysBuilder().setName(key));
        unlessLost(() -> {
            Verdict planned = commit(number, Command.newBuilder().setPlan(plan));
            if (planned.getGranted()) {
                unlessLost(() -> stageAndDecide(entry, planned));
            }
        });
    }

    /** Blind appends share their keys, so the rows of earlier transactions are in no later one's way. */
    private void stageAndDecide(Entry entry, Verdict planned) {
        InvocationNumber number = InvocationNumber.of(entry);
        Transaction transaction = number.transaction(planned.getRound(), entry.getRequest());
        List<Change> appends = keysOf(entry).stream()
                .map(key -> InlineEncoder.append(key, "x"))
                .toList();
        CommitResult staged = store.commits()
                .prepare(new ChangeSet(appends, Map.of(), List.of(), 0), store.deadline())
                .stage(transaction, planned.getMark(), Optional.empty(), store.deadline());
        if (appliesEarly) {
            var _ = store.commits()
                    .apply(transaction, appends.stream().map(Change::name).toList(), store.deadline());
        }
        var decide = Command.Decide.newBuilder().setRound(transaction.number());
        unlessLost(() -> {
            if (staged instanceof CommitResult.Staged
                    && commit(number, Command.newBuilder().setDecide(decide)).getGranted()) {
                applyAndFinish(entry, transaction.number());
            }
        });
    }

    private void applyAndFinish(Entry entry, int transaction) {
        InvocationNumber number = InvocationNumber.of(entry);
        List<ObjectName> names = keysOf(entry).stream().map(ObjectName::parse).toList();
        unlessLost(() -> {
            var writes =
                    store.commits().apply(number.transaction(transaction, entry.getRequest()), names, store.deadline());
            var finish = Command.Finish.newBuilder().setRound(transaction);
            names.forEach(name -> finish.addVersions(writes.getOrDefault(name, new WriteResult.Written(0, 0, ""))
                            .version())
                    .addSizes(0));
            unlessLost(() -> commit(number, Command.newBuilder().setFinish(finish)));
        });
    }

    private static List<String> keysOf(Entry entry) {
        return IntStream.range(0, WRITES)
                .mapToObj(i -> entry.getRequest().getArguments() + "/" + i)
                .toList();
    }

    private void giveUp(InvocationNumber number) {
        var end = Command.End.newBuilder().setEnding(Ending.newBuilder().setFault(TIMED_OUT));
        unlessLost(() -> commit(number, Command.newBuilder().setEnd(end)));
    }

    private Verdict commit(InvocationNumber number, Command.Builder command) {
        command.getAddresseeBuilder().setSeries(number.series()).setSequence(number.sequence());
        return commit(number.home(), command);
    }

    private Verdict commit(KeyHash home, Command.Builder command) {
        return shards.of(home).apply(HOMES, command.build(), Verdict.parser());
    }

    private void unlessLost(Runnable step) {
        if (random.nextDouble() >= lossRate) {
            scheduler.soon(step);
        }
    }
}
