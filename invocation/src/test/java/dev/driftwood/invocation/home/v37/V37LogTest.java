package dev.driftwood.invocation.home.v37;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.driftwood.base.HashAlgorithm;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.trigger.SimulatedShards;
import dev.driftwood.invocation.trigger.SimulatedShards.Shard;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.V37FinalWrite;
import dev.driftwood.invocation.wire.V37Intent;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.Notify;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Write;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;

/**
 * A random log of every command that a home had in format V37, with splits. The digest is that of the homes' tables after each
 * command, when the release 9bf91d57 applies the same log. So it must never be changed to make this pass, and nor may the log.
 */
class V37LogTest {
    private static final String DIGEST_IN_THE_RELEASE =
            "53a226baad84387b2f7a15edfcd468f74682bf60aeaa0cce484316fd6749e53e";
    private static final List<String> KEYS = List.of("b/a.lock/", "b/a", "b/a-journal", "b/c.lock/", "b/other");

    private final Random random = new Random(37);
    private final MessageDigest digest = HashAlgorithm.SHA_256.begin();
    private final List<Entry> accepted = new ArrayList<>();
    private SimulatedShards shards = new SimulatedShards();
    private int events;
    private int period;

    @Test
    void todaysHomeMakesOfItWhatTheReleaseDid() {
        for (int home = 0; home < 200; home++) {
            shards = new SimulatedShards();
            accepted.clear();
            events = 0;
            period = 0;
            for (int command = 0; command < 200; command++) {
                if (command == 150) {
                    shards.split(shards.all().getFirst());
                }
                applyAnyCommand();
            }
        }

        assertThat(HexFormat.of().formatHex(digest.digest())).isEqualTo(DIGEST_IN_THE_RELEASE);
    }

    private void applyAnyCommand() {
        Shard shard = shards.all().get(random.nextInt(shards.all().size())).fromV37();
        List<Entry> unfinished = rowsOf(shard).stream()
                .filter(row -> row.key().byteAt(0) == 'u' || row.key().byteAt(0) == 's')
                .map(row -> parse(row.value()))
                .toList();
        if (unfinished.size() < random.nextInt(1, 4)) {
            accept(shard);
        } else {
            Entry entry = random.nextInt(10) == 0 ? pick(accepted) : pick(unfinished);
            Command.Builder command = commandFor(entry);
            command.getAddresseeBuilder().setSeries(entry.getSeries()).setSequence(entry.getSequence());
            var _ = shard.apply(SimulatedShards.HOMES, command.build(), Empty.parser());
        }
        rowsOf(shard).forEach(row -> digest.update(row.key().concat(row.value()).toByteArray()));
    }

    private void accept(Shard shard) {
        String object = "b/source" + accepted.size();
        var request =
                Request.newBuilder().setId(InvocationIds.routed("id", object)).setAccount(pick(List.of("", "key")));
        if (shards.all().size() == 1 && random.nextBoolean()) {
            var write = put(object)
                    .setTicket(Ticket.newBuilder().setNonce(++events))
                    .setNotify(Notify.newBuilder().addSubscriptions(events));
            var _ = shard.apply(
                    SimulatedShards.OBJECTS,
                    dev.driftwood.store.wire.Command.newBuilder()
                            .setWrite(write)
                            .build(),
                    Empty.parser());
            request.getOriginBuilder()
                    .setSubscription(events)
                    .setSerial(events)
                    .setObject(object)
                    .setVersion(1);
        }
        FirstStep.Builder first = switch (random.nextInt(5)) {
            case 0 -> FirstStep.newBuilder().setV37Intent(intent());
            case 1 -> FirstStep.newBuilder().setV37Ending(ending());
            case 2 -> FirstStep.newBuilder().setV37Ending(ending()).setV37FinalWrite(finalWrite(object));
            default -> FirstStep.newBuilder();
        };
        var accept = Command.Accept.newBuilder().setRequest(request).setFirst(first);
        accept.setStamp(shard.apply(
                        SimulatedShards.HOMES,
                        Command.newBuilder().setAccept(accept).build(),
                        Verdict.parser())
                .getStamp());
        accepted.add(shard.apply(
                        SimulatedShards.HOMES,
                        Command.newBuilder().setAccept(accept).build(),
                        Verdict.parser())
                .getEntry());
    }

    private Command.Builder commandFor(Entry entry) {
        long sequence = entry.getSequence();
        int step = entry.getV37Intents() + (random.nextInt(10) == 0 ? 1 : 0);
        Command.Builder command = Command.newBuilder();
        switch (random.nextInt(14)) {
            case 0 -> {
                var finish = command.getV37FinishBuilder()
                        .setSequence(sequence)
                        .setStep(step)
                        .setEnding(ending())
                        .setPreviousWriteVersion(random.nextInt(3));
                if (random.nextBoolean()) {
                    finish.setFinalWrite(finalWrite("b/source" + sequence));
                }
            }
            case 1 -> command.getV37CloseBuilder().setSequence(sequence).setFault(fault());
            case 2, 3 ->
                command.getV37FailBuilder()
                        .setSequence(sequence)
                        .setReleases(entry.getV37ReleasesCount())
                        .setPreviousWriteVersion(random.nextInt(3))
                        .setPreviousWriteSize(5);
            case 4 ->
                command.getV37SuspendBuilder()
                        .setSequence(sequence)
                        .setAttempts(entry.getAttempts())
                        .setIntents(step)
                        .setKeyHash(7)
                        .setCouldFailInstead(random.nextBoolean())
                        .setCpuMicros(random.nextInt(4_000_000))
                        .setAgeMillis(3000);
            case 5 -> command.getV37ResumeBuilder().addSequences(sequence);
            case 6 ->
                command.getRetryBuilder()
                        .setSequence(sequence)
                        .setAttempt(random.nextInt(5))
                        .setExcused(random.nextInt(3))
                        .setBootMillis(random.nextInt(9));
            case 7 ->
                command.getAgeBuilder()
                        .putMillisBySequence(sequence, random.nextInt(9000))
                        .setIsReset(random.nextBoolean());
            case 8 ->
                command.getBlockBuilder()
                        .setSequence(sequence)
                        .getBlockedBuilder()
                        .setKeyHash(9)
                        .setV37IsWrite(true)
                        .setV37CpuMicros(5)
                        .setV37FailedConditions(random.nextInt(3));
            case 9 -> command.getExpireBuilder().setPeriod(++period).setPeriodsKept(3);
            default ->
                command.getV37IntendBuilder()
                        .setSequence(sequence)
                        .setStep(step)
                        .setIntent(intent());
        }
        return command;
    }

    private V37Intent.Builder intent() {
        String key = pick(KEYS);
        return V37Intent.newBuilder()
                .setKey(key)
                .setPreviousWriteVersion(random.nextInt(5))
                .addObservations(Ticket.newBuilder().build().toByteString())
                .setTakesLock(key.endsWith("/") && random.nextInt(4) > 0)
                .setIsSqlite(random.nextBoolean())
                .setIsOutOfCpu(random.nextBoolean())
                .setDeletes(random.nextInt(4) == 0);
    }

    private Ending.Builder ending() {
        return random.nextBoolean()
                ? Ending.newBuilder().setResult("done")
                : Ending.newBuilder().setFault(fault());
    }

    private Fault.Builder fault() {
        return Fault.newBuilder().setCode("code").setOfFunction(random.nextInt(4) == 0);
    }

    private static V37FinalWrite.Builder finalWrite(String key) {
        return V37FinalWrite.newBuilder()
                .setKey(key)
                .setPrepared(put(key).build().toByteString());
    }

    private static Write.Builder put(String key) {
        return Write.newBuilder().setName(key).setPut(Content.newBuilder().setInline(ByteString.copyFromUtf8("x")));
    }

    private static List<TableView.Entry> rowsOf(Shard shard) {
        return shard.read(
                SimulatedShards.HOMES.id(),
                (view, _) -> StreamSupport.stream(
                                view.scan(ByteString.EMPTY, ByteString.EMPTY).spliterator(), false)
                        .toList());
    }

    private static Entry parse(ByteString row) {
        return LedgerTable.parse(Entry.parser(), row);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
