package dev.driftwood.invocation.trigger;

import static dev.driftwood.invocation.trigger.SimulatedShards.HOMES;
import static dev.driftwood.invocation.trigger.SimulatedShards.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Inheritance;
import dev.driftwood.invocation.wire.Intent;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Applied;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Runs accepted invocations one command at a time, through lost and rival attempts, and sometimes gives up on them. Each
 * appends to two objects, whose names are its arguments and a step's number.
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
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Map<InvocationNumber, Entry> unfinished = new LinkedHashMap<>();
    private final Set<String> successors = new LinkedHashSet<>();
    private final Map<String, Request> lastByObject = new HashMap<>();
    private long entriesMade;
    private double lossRate;
    private boolean meetsOutages;

    SimulatedInvocations(SimulatedShards shards, Scheduler scheduler, RandomGenerator random) {
        this.shards = shards;
        this.scheduler = scheduler;
        this.random = random;
        this.lossRate = random.nextDouble(0.5);
    }

    /** From now on invocations are also blocked and suspended, which parks their events. */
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
        entriesMade += verdict.getGranted() ? 1 : 0;
        if (verdict.getGranted() && !verdict.getEntry().hasEnding() && request.hasOrigin()) {
            checkNoneOverlaps(request);
        }
        if (verdict.getGranted() && !verdict.getEntry().hasEnding()) {
            unfinished.put(InvocationNumber.of(verdict.getEntry()), verdict.getEntry());
            attempt(verdict.getEntry(), 0, 0);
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
        startSuccessors();
        for (Entry entry : List.copyOf(unfinished.values())) {
            InvocationNumber number = InvocationNumber.of(entry);
            var resume = Command.Resume.newBuilder().addSequences(number.sequence());
            commit(number.home(), Command.newBuilder().setResume(resume));
            Entry now = shards.of(number.home())
                    .query(HOMES, entry.getRequest().getIdBytes(), Verdict.parser())
                    .getEntry();
            if (now.hasEnding() || now.getSequence() != entry.getSequence() || !now.hasRequest()) {
                unfinished.remove(number);
            } else if (now.hasClosing() || random.nextDouble() < 2 * lossRate) {
                giveUp(number);
            } else if (meetsOutages && random.nextDouble() < 2 * lossRate) {
                waitForAShard(now);
            } else {
                replay(entry);
            }
        }
    }

    private void waitForAShard(Entry entry) {
        var block =
                Command.Block.newBuilder().setSequence(entry.getSequence()).setBlocked(Blocked.getDefaultInstance());
        var suspend = Command.Suspend.newBuilder()
                .setSequence(entry.getSequence())
                .setAttempts(entry.getAttempts())
                .setIntents(entry.getIntents());
        Command.Builder command = random.nextBoolean()
                ? Command.newBuilder().setBlock(block)
                : Command.newBuilder().setSuspend(suspend);
        scheduler.soon(() -> commit(InvocationNumber.of(entry).home(), command));
    }

    private void startSuccessors() {
        for (String id : List.copyOf(successors)) {
            KeyHash home = InvocationIds.homeOf(id);
            var resume = Command.Resume.newBuilder()
                    .addAllSequences(LongStream.range(0, entriesMade).boxed().toList());
            commit(home, Command.newBuilder().setResume(resume));
            Verdict found = shards.of(home).query(HOMES, ByteString.copyFromUtf8(id), Verdict.parser());
            if (found.hasEntry()) {
                unfinished.put(InvocationNumber.of(found.getEntry()), found.getEntry());
            }
        }
        successors.clear();
    }

    private void replay(Entry entry) {
        Inheritance inherited = entry.getRequest().getOrigin().getInheritance();
        int step = inherited.getIntents();
        if (step == 0 || inherited.getLastWriteVersion() != 0) {
            attempt(entry, step, inherited.getLastWriteVersion());
        } else {
            unlessLost(() -> write(entry, entry.getRequest().getArguments() + "/" + (step - 1), step - 1, 0));
        }
    }

    private void attempt(Entry entry, int step, long previousVersion) {
        InvocationNumber number = InvocationNumber.of(entry);
        unlessLost(() -> {
            if (step == WRITES) {
                var finish = Command.Finish.newBuilder()
                        .setSequence(number.sequence())
                        .setStep(step)
                        .setPreviousWriteVersion(previousVersion);
                finish.getEndingBuilder().setResult("done");
                commit(number.home(), Command.newBuilder().setFinish(finish));
                return;
            }
            String key = entry.getRequest().getArguments() + "/" + step;
            var intend = Command.Intend.newBuilder()
                    .setSequence(number.sequence())
                    .setStep(step)
                    .setIntent(Intent.newBuilder().setKey(key).setPreviousWriteVersion(previousVersion));
            Verdict granted = commit(number.home(), Command.newBuilder().setIntend(intend));
            if (granted.getGranted()) {
                unlessLost(() -> write(entry, key, step, granted.getMark()));
            }
        });
    }

    private void write(Entry entry, String key, int step, long mark) {
        var write = WriteCommands.write(
                        new Mutation.Append(ObjectName.parse(key), ByteString.copyFromUtf8("x")), Instant.EPOCH)
                .setNumbered(WriteCommands.numbered(InvocationNumber.of(entry).write(step), mark));
        long version = versionOf(
                key,
                dev.driftwood.store.wire.Command.newBuilder().setWrite(write).build());
        if (version > 0) {
            attempt(entry, step + 1, version);
        }
    }

    private void giveUp(InvocationNumber number) {
        var close = Command.Close.newBuilder().setSequence(number.sequence()).setFault(TIMED_OUT);
        Verdict closed = commit(number.home(), Command.newBuilder().setClose(close));
        Entry entry = closed.getEntry();
        if (entry.hasClosing()) {
            unlessLost(() -> {
                long version = entry.getIntents() == 0
                        ? 0
                        : versionOf(
                                entry.getOpenKey(),
                                WriteCommands.settle(number.write(entry.getIntents() - 1), closed.getMark()));
                var fail =
                        Command.Fail.newBuilder().setSequence(number.sequence()).setPreviousWriteVersion(version);
                if (commit(number.home(), Command.newBuilder().setFail(fail)).getGranted()) {
                    Request failed = entry.getRequest();
                    entriesMade++;
                    successors.add(InvocationIds.successorOf(
                            failed.getId(), failed.getOrigin().getInheritance().getPredecessors() + 1));
                }
            });
        }
    }

    private long versionOf(String key, dev.driftwood.store.wire.Command command) {
        return shards.of(KeyHash.of(key))
                .apply(OBJECTS, command, Applied.parser())
                .getResult()
                .getVersion();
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
