package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Inputs;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Intent;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Debian's SQLite is cut off after each of its writes in turn, and the locks that home would release are released. */
class AbandonedLocksTest {
    private static final String FILL = """
            create table t as with recursive s(i) as (select 1 union all select i + 1 from s where i < 300)
              select 0 as n, printf('%0500d', i) as text from s;""";

    /** With so small a cache, a transaction writes to the database long before it commits. */
    private static final String UPDATE = "pragma cache_size = 5; update t set n = n + 1;";

    private static final String CHECK = "select count(distinct n), count(*) from t; pragma integrity_check";

    private static LoadedFunction sqlite;

    private LocalObjects objects = new LocalObjects();

    @BeforeAll
    static void load() throws Exception {
        var runtime = new FunctionRuntime();
        sqlite = runtime.load(runtime.prepare(Files.readAllBytes(Guests.HOME.resolve("build/examples/sql.wasm"))));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                UPDATE + UPDATE,
                "pragma synchronous = off;" + UPDATE,
                "pragma journal_mode = memory;" + UPDATE,
                "pragma journal_mode = persist;" + UPDATE,
                "pragma locking_mode = exclusive;" + UPDATE + UPDATE,
                "begin;" + UPDATE + "rollback; vacuum",
                "vacuum into '/b/backup.db'"
            })
    void whereverSqliteFailsItsDatabaseIsLeftWholeAndUnlocked(String sql) {
        afterEachWrite(sql, where -> {
            assertThat(isLocked("b/a.db")).as(where).isFalse();
            assertThat(run("b/a.db", UPDATE + CHECK)).as(where).isEqualTo("1|300\nok\n");
        });
    }

    /** Under these locks SQLite takes no notice of a journal that it finds, and writes its next one over it. */
    @ParameterizedTest
    @ValueSource(
            strings = {UPDATE, "attach '/b/b.db' as b; begin; update main.t set n = 1; update b.t set n = 1; commit"})
    void theNextTransactionCanBeRolledBack(String sql) {
        afterEachWrite(sql, where -> {
            if (!isLocked("b/a.db")) {
                byte[] before = objects.get("b/a.db").orElseThrow();
                run("b/a.db", "pragma cache_size = 5; begin; update t set n = 7 where rowid < 100; rollback");
                assertThat(run("b/a.db", CHECK)).as(where).isEqualTo("1|300\nok\n");
                assertThat(objects.get("b/a.db")).as(where).contains(before);
                assertThat(objects.get("b/b.db-journal")).as(where).isEmpty();
            }
        });
    }

    @Test
    void soIsOneThatItWasCreating() {
        afterEachWrite(
                "attach '/b/new.db' as new; create table new.u(n); insert into u values (1)",
                where -> assertThat(isLocked("b/new.db")).as(where).isFalse());
    }

    @Test
    void evenIfOtherFilesWereSavedWhileItWasEmpty() {
        afterEachWrite("attach '/b/new.db' as new; begin; create table new.u(n);" + UPDATE + "commit", where -> {
            if (!isLocked("b/a.db")) {
                assertThat(isLocked("b/new.db")).as(where).isFalse();
                assertThat(run("b/new.db", "select count(*) from sqlite_schema; pragma integrity_check"))
                        .as(where)
                        .isEqualTo(run("b/a.db", "select distinct n from t") + "ok\n");
            }
        });
    }

    @Test
    void twoDatabasesStayLockedOnlyWhileTheirTransactionHasSavedOneAndNotCommitted() {
        var locked = new ArrayList<String>();
        afterEachWrite("attach '/b/b.db' as b; begin; update main.t set n = 1; update b.t set n = 1; commit", where -> {
            assertThat(isLocked("b/a.db")).as(where).isEqualTo(isLocked("b/b.db"));
            if (isLocked("b/a.db")) {
                locked.add(where);
            } else {
                String sql = "select distinct n from t";
                assertThat(run("b/a.db", sql)).as(where).isEqualTo(run("b/b.db", sql));
            }
        });

        assertThat(locked.getFirst()).isEqualTo("after b/a.db");
        assertThat(locked.getLast()).isEqualTo("after b/b.db");
    }

    /** Closing a second descriptor saves the file as it is, and nothing would roll that back. */
    @Test
    void aDatabaseThatWasSavedInMidTransactionStaysLocked() {
        var locks = new AbandonedLocks();
        locks.note(
                write("b/a.db.lock/"),
                Intent.newBuilder().setTakesLock(true).setIsSqlite(true).build());
        locks.note(write("b/a.db"), Intent.getDefaultInstance());

        assertThat(locks.next(List.of())).isEmpty();
    }

    private void afterEachWrite(String sql, Consumer<String> check) {
        for (int writes = 1; ; writes++) {
            objects = new LocalObjects();
            objects.createBucket("b");
            run("b/a.db", FILL);
            objects.put("b/b.db", objects.get("b/a.db").orElseThrow());
            List<String> written = failAfter(writes, sql);
            if (written.size() < writes) {
                assertThat(written).hasSizeGreaterThan(2);
                return;
            }
            check.accept("after " + written.getLast());
        }
    }

    private List<String> failAfter(int writes, String sql) {
        var locks = new AbandonedLocks();
        var written = new ArrayList<String>();
        var _ = LocalRunner.onGuestThread(() -> {
            Step step = sqlite.start(inputs("b/a.db", sql), Limits.DEFAULT, RunSupervisor.UNBOUNDED);
            while (step instanceof Step.Yielded(var effect, var rest)) {
                if (written.size() == writes) {
                    rest.close();
                    break;
                }
                Answer answer = objects.answer(effect);
                if (effect instanceof Effect.Mutation mutation && answer instanceof Answer.Written) {
                    written.add(effect.key());
                    locks.note(
                            write(effect.key()),
                            AbandonedLocks.describe(mutation, Intent.newBuilder())
                                    .build());
                }
                step = rest.resume(answer);
            }
            return step;
        });
        var released = new ArrayList<AppliedWrite>();
        while (locks.next(released).isPresent()) {
            AppliedWrite lock = locks.next(released).orElseThrow();
            released.add(lock);
            var _ = objects.answer(new Effect.Delete(lock.getKey(), new Condition.Always()));
        }
        return written;
    }

    private boolean isLocked(String database) {
        return objects.get(database + Effect.Write.LOCK_SUFFIX).isPresent();
    }

    private String run(String database, String sql) {
        Outcome outcome = LocalRunner.inPlace(sqlite, objects)
                .run(inputs(database, sql), Limits.DEFAULT)
                .outcome();
        assertThat(outcome).isInstanceOf(Outcome.Succeeded.class);
        return ((Outcome.Succeeded) outcome).stdout();
    }

    private static AppliedWrite write(String key) {
        return AppliedWrite.newBuilder().setKey(key).build();
    }

    private static Inputs inputs(String database, String sql) {
        return new Inputs(
                "{\"argv\": [\"sql\", \"/%s\", \"%s\"]}".formatted(database, sql.replace('\n', ' ')), 1, Instant.EPOCH);
    }
}
