package dev.driftwood.invocation.home.v37;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.MemoryCluster;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.trigger.SimulatedShards;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.V37Close;
import dev.driftwood.invocation.wire.V37Fail;
import dev.driftwood.invocation.wire.V37Intend;
import dev.driftwood.invocation.wire.V37Intent;
import dev.driftwood.invocation.wire.V37Suspend;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.outbox.OutboxMachine;
import dev.driftwood.store.shard.KeyEvents;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.DeliveryFailure;
import dev.driftwood.store.wire.Notify;
import dev.driftwood.store.wire.OutboxQuery;
import dev.driftwood.store.wire.OutboxReport;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Invocations that format V37 left unfinished, as today's recovery finds them. */
class V37ClosingTest {
    private static final String ID = InvocationIds.routed("id", "box/source");

    private final SimulatedShards shards = new SimulatedShards();
    private final MemoryCluster cluster = new MemoryCluster(shards);
    private Entry accepted = Entry.getDefaultInstance();
    private int steps;
    private long lastVersion;

    @Test
    void oneThatHadNotBegunToWriteIsRunAgain() throws Exception {
        accept(Request.newBuilder());

        assertThat(recover()).isPositive();
    }

    @Test
    void aLastWriteThatWasAppliedIsListedAndTheInvocationIsNotRunAgain() throws Exception {
        accept(Request.newBuilder());
        write("box/one", "box/two");

        assertThat(recover()).isZero();

        assertThat(entry().getEnding().getFault().getCode()).isEqualTo("timed_out");
        assertThat(listed()).containsExactly("box/one 1", "box/two 1");
    }

    /** It had ended, and a later write has told the key's shard so. Its home was then revived from before the end. */
    @Test
    void oneThatItsRevivedHomeNeverSawEndStillEnds() throws Exception {
        accept(Request.newBuilder());
        write("box/one");
        var later = new WriteId(accepted.getSeries(), accepted.getSequence() + 1, 0);
        put("box/one", Write.newBuilder().setNumbered(WriteCommands.numbered(later, later.sequence())));

        assertThat(recover()).isZero();

        assertThat(entry().getEnding().getFault().getCode()).isEqualTo("timed_out");
        assertThat(listed()).as("the writes that the shard remembers").isEmpty();
    }

    @Test
    void aLastWriteThatWasNotAppliedIsBarredEvenIfTheInvocationWasSuspended() throws Exception {
        accept(Request.newBuilder());
        write("box/one");
        intend("box/two");
        send(Command.newBuilder()
                .setV37Suspend(V37Suspend.newBuilder().setAttempts(1).setIntents(2)));
        assertThat(entry().hasV37Suspension()).isTrue();

        assertThat(recover()).isZero();
        apply("box/two");

        assertThat(listed()).containsExactly("box/one 1");
        assertThat(cluster.read("box/two").getNumber()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTriggersIsListedAmongItsFailuresAndGetsNoSuccessor(boolean isApplied) throws Exception {
        acceptAnEvent();
        intend("box/one");
        if (isApplied) {
            apply("box/one");
        }

        assertThat(recover()).isZero();

        assertThat(failure().getDelivery()).isEqualTo(ID);
        assertThat(failure().getWritesList()).isEqualTo(isApplied ? List.of("box/one") : List.of());
    }

    @Test
    void aSuccessorThatHadNotStartedFailsWithItsPredecessorsWrites() throws Exception {
        acceptAnEvent();
        write("box/one");
        send(Command.newBuilder()
                .setV37Close(V37Close.newBuilder().setFault(Fault.newBuilder().setCode("timed_out"))));
        send(Command.newBuilder().setV37Fail(V37Fail.newBuilder().setPreviousWriteVersion(1)));

        assertThat(recover()).isZero();

        assertThat(failure().getDelivery()).isEqualTo(ID.replace("@", ".1@"));
        assertThat(failure().getWritesList()).containsExactly("box/one");
    }

    /** A name that ends in {@code .db} is that of a SQLite database, and {@code .db!} is one that is saved in mid-transaction. */
    @ParameterizedTest
    @CsvSource({
        "a.lock/ b.lock/, b.lock/ a.lock/",
        "earlier a.lock/ a-journal, a.lock/",
        "a.db.lock/ a.db-journal a.db, a.db-journal a.db.lock/",
        "a.db.lock/ b.db.lock/ a.db-mj123456789, b.db.lock/ a.db.lock/",
        "a.db.lock/ b.db.lock/ a.db-mj123456789 a.db, ''",
        "a.db.lock/ a.db!, ''",
        "a.lock/ a-journal a, ''",
        "a.lock/ other, ''",
        "folder/, ''"
    })
    void onlyLocksThatGuardNothingHalfWrittenAreReleased(String written, String released) throws Exception {
        accept(Request.newBuilder());
        String[] keys = Stream.of(written.split(" ")).map(key -> "box/" + key).toArray(String[]::new);
        write(keys);

        recover();

        List<String> releases = listed().subList(keys.length, listed().size());
        assertThat(String.join(" ", releases).replace("box/", "").replace(" 2", ""))
                .isEqualTo(released);
        releases.forEach(release ->
                assertThat(cluster.read(release.replace(" 2", "")).getNumber()).isZero());
    }

    @Test
    void aLockThatAnotherHoldsByNowStays() throws Exception {
        accept(Request.newBuilder());
        write("box/a.lock/");
        put("box/a.lock/", Write.newBuilder().setTicket(Ticket.newBuilder().setNonce(1)));

        recover();

        assertThat(listed()).containsExactly("box/a.lock/ 1");
        assertThat(cluster.read("box/a.lock/").getNumber()).isEqualTo(2);
    }

    private void acceptAnEvent() throws HomeUnreachable {
        put(
                "box/source",
                Write.newBuilder()
                        .setTicket(Ticket.newBuilder().setNonce(1))
                        .setNotify(Notify.newBuilder().addSubscriptions(1)));
        accept(Request.newBuilder()
                .setOrigin(Origin.newBuilder()
                        .setSubscription(1)
                        .setSerial(1)
                        .setObject("box/source")
                        .setVersion(1)));
    }

    private void accept(Request.Builder request) throws HomeUnreachable {
        accepted = new PendingSubmission(cluster.homes, request.setId(ID).build(), () -> Duration.ZERO)
                .acceptFirst()
                .orElseThrow()
                .getEntry();
    }

    private void write(String... keys) throws HomeUnreachable {
        for (String key : keys) {
            intend(key);
            apply(key.replace("!", ""));
        }
    }

    private void intend(String key) throws HomeUnreachable {
        var intent = V37Intent.newBuilder()
                .setKey(key.replace("!", ""))
                .setPreviousWriteVersion(lastVersion)
                .setTakesLock(key.endsWith(".lock/"))
                .setIsSqlite(key.matches(".*\\.db(\\.lock/)?"));
        send(Command.newBuilder()
                .setV37Intend(V37Intend.newBuilder().setStep(steps++).setIntent(intent)));
    }

    private void apply(String key) {
        var id = new WriteId(accepted.getSeries(), accepted.getSequence(), steps - 1);
        lastVersion = put(key, Write.newBuilder().setNumbered(WriteCommands.numbered(id, 0)));
    }

    private long put(String key, Write.Builder write) {
        write.setName(key).setPut(WriteCommands.inline(ByteString.EMPTY));
        var command =
                dev.driftwood.store.wire.Command.newBuilder().setWrite(write).build();
        return cluster.propose(KeyHash.of(key), command, cluster.deadline())
                .getResult()
                .getVersion();
    }

    private void send(Command.Builder command) throws HomeUnreachable {
        var _ = cluster.homes.propose(InvocationNumber.of(accepted), command);
    }

    private int recover() {
        return cluster.recoverFor(Duration.ofSeconds(5), _ -> {});
    }

    private Entry entry() throws HomeUnreachable {
        return cluster.homes.find(ID).orElseThrow();
    }

    private List<String> listed() throws HomeUnreachable {
        assertThat(entry().getEnding().hasFault()).as("it has failed").isTrue();
        return entry().getWritesList().stream()
                .map(write -> write.getKey() + " " + write.getVersion())
                .toList();
    }

    private DeliveryFailure failure() {
        var query = OutboxQuery.newBuilder().setSubscription(1).setFailures(1).build();
        return shards.all()
                .getFirst()
                .query(new OutboxMachine(KeyEvents::visitHeads), query.toByteString(), OutboxReport.parser())
                .getFailures(0)
                .getFailure();
    }
}
