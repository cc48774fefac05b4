package dev.driftwood.continuation.run;

import static dev.driftwood.continuation.run.Runs.stdout;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalRunner.Result;
import dev.driftwood.continuation.local.LocalTransaction;
import java.nio.file.Files;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Debian's SQLite, unchanged, on the JVM engine. Its virtual machine is one function, which has to be split. */
class SqliteTest {
    private static final String DATABASE = "/data/app/main.db";

    private static LoadedFunction sqlite;

    private final LocalObjects objects = new LocalObjects();

    @BeforeAll
    static void load() throws Exception {
        var runtime = new FunctionRuntime();
        sqlite = runtime.load(runtime.prepare(Files.readAllBytes(Guests.HOME.resolve("build/examples/sql.wasm"))));
    }

    @BeforeEach
    void createBucket() {
        objects.createBucket("data");
    }

    @Test
    void twelveConcurrentIncrementsLoseNoUpdate() {
        stdout(run(DATABASE, "create table t(n); insert into t values (0)"));

        for (int round = 1; round <= 20; round++) {
            List<Outcome> outcomes = Runs.interleaved(
                    sqlite, inputs(DATABASE, "update t set n = n + 1"), 12, objects, new Random(round));

            assertThat(outcomes).containsOnly(new Outcome.Succeeded("", ""));
            assertThat(stdout(run(DATABASE, "select n from t; pragma integrity_check")))
                    .isEqualTo(12 * round + "\nok\n");
        }
    }

    @Test
    void thoseThatKeepTheDatabaseOpenFromOneTransactionToTheNextAllSucceed() {
        stdout(run(
                DATABASE, "create table t(n); create table u(n); insert into t values (0); insert into u values (0)"));
        String sql =
                "update t set n = n + 1; select * from u where n < 0; update u set n = n + 1; update t set n = n + 1";

        assertThat(Runs.interleaved(sqlite, inputs(DATABASE, sql), 6, objects, new Random(1)))
                .containsOnly(new Outcome.Succeeded("", ""));
        assertThat(stdout(run(DATABASE, "select * from t, u"))).isEqualTo("12|6\n");
    }

    @Test
    void twelveThatCreateTheDatabaseAtOnceAllKeepTheirRows() {
        String sql = "create table if not exists t(n); insert into t values (1)";

        assertThat(Runs.interleaved(sqlite, inputs(DATABASE, sql), 12, objects, new Random(1)))
                .containsOnly(new Outcome.Succeeded("", ""));
        assertThat(stdout(run(DATABASE, "select count(*) from t"))).isEqualTo("12\n");
    }

    @Test
    void itSortsInScratchFilesAndReadsASnapshotWithoutWriting() {
        stdout(run(DATABASE, """
                create table t as with recursive s(n) as (select 1 union all select n + 1 from s where n < 20000)
                  select n, printf('%0100d', n * 7919 % 20000) as text from s;
                pragma cache_size = 10; create index by_text on t(text); pragma cache_size = 2000; vacuum"""));

        Result query = run("file:" + DATABASE + "?immutable=1", "select count(*), sum(n) from t where text >= '0'");

        assertThat(stdout(query)).isEqualTo("20000|200010000\n");
        assertThat(query.effects()).noneMatch(Effect.Mutation.class::isInstance);
    }

    @Test
    void itWritesAndSortsWhenItsGrantsReachOnlyItsOwnBucket() {
        String sql = """
                create table t as with recursive s(n) as (select 1 union all select n + 1 from s where n < 20000)
                  select n, printf('%0100d', n * 7919 % 20000) as text from s;
                pragma cache_size = 10; create index by_text on t(text); select count(*) from t""";

        assertThat(runWithinData(DATABASE, sql)).isEqualTo(new Outcome.Succeeded("20000\n", ""));
        assertThat(runWithinData("/dev/main.db", "select 1"))
                .isInstanceOfSatisfying(
                        Outcome.Failed.class,
                        failed -> assertThat(failed.code()).isEqualTo(Outcome.Failed.REJECTED));
    }

    @Test
    void neitherItsLockNorItsJournalIsEverStoredAndAFailureKeepsNoTransaction() {
        stdout(run(DATABASE, "create table t(n); insert into t values (0)"));

        Outcome failed = new SteppedCall(sqlite, inputs(DATABASE, "update t set n = 7; nonsense"), objects)
                .toItsEnd(
                        false,
                        _ -> assertThat(((EffectAnswer.Listing) objects.list(new Effect.List("data/", "", 9)))
                                        .entries())
                                .extracting(EffectAnswer.Listing.Entry::key)
                                .containsExactly("data/app/main.db"));

        assertThat(failed).isInstanceOf(Outcome.Failed.class);
        assertThat(stdout(run(DATABASE, "update t set n = n + 1; select n from t; pragma integrity_check")))
                .isEqualTo("1\nok\n");
    }

    /** The reader runs before each of the writer's effects in turn. Opening a missing database creates it, even without its lock. */
    @ParameterizedTest
    @ValueSource(strings = {"full", "off"})
    void aReaderOfANewDatabaseNeverFailsItsWriter(String synchronous) {
        int effects = Integer.MAX_VALUE;
        for (int turn = 0; turn < effects; turn++) {
            String first = "/data/first" + turn;
            String second = "/data/second" + turn;
            String sql = ("attach '%s' as b; pragma b.synchronous = %s; begin immediate; create table t(n);"
                            + " create table b.u(n); insert into u values (1); commit")
                    .formatted(second, synchronous);
            int readersTurn = turn;
            var performed = new AtomicInteger();
            Outcome outcome = new SteppedCall(sqlite, inputs(first, sql), objects).toItsEnd(false, _ -> {
                if (performed.getAndIncrement() == readersTurn) {
                    var _ = runWithinData(second, "pragma busy_timeout = 0; select * from u");
                }
            });
            effects = performed.get();

            assertThat(outcome).as("with a reader before effect %d", turn).isInstanceOf(Outcome.Succeeded.class);
            assertThat(runWithinData(second, "select * from u")).isEqualTo(new Outcome.Succeeded("1\n", ""));
        }
    }

    private Result run(String database, String sql) {
        return LocalRunner.moving(sqlite, objects).run(inputs(database, sql), Limits.DEFAULT);
    }

    private Outcome runWithinData(String database, String sql) {
        var transaction = new LocalTransaction(objects);
        return LocalRunner.onGuestThread(() -> {
            Step step = sqlite.start(inputs(database, sql), Limits.DEFAULT, RunSupervisor.UNBOUNDED);
            while (step instanceof Step.Yielded(var effect, var rest)) {
                boolean isAllowed =
                        effect instanceof Effect.List || effect.key().startsWith("data/");
                step = rest.resume(
                        isAllowed ? transaction.answer(effect) : new EffectAnswer.Rejected("not " + effect.key()));
            }
            Outcome outcome = ((Step.Finished) step).outcome();
            assertThat(transaction.commit(outcome)).isTrue();
            return outcome;
        });
    }

    private static RunInputs inputs(String database, String sql) {
        return Runs.inputs("{\"argv\": [\"sql\", \"%s\", \"%s\"]}".formatted(database, sql.replace('\n', ' ')));
    }
}
