package dev.driftwood.store.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.store.object.ObjectName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An output never goes back in time, and never freezes. */
class OutputOrderTest extends CommitScenario {
    private static final ObjectName SOURCE = LOW;
    private static final ObjectName OUTPUT = HIGH;
    private static final CommitResult RUN_AGAIN = new CommitResult.Conflict(SOURCE);

    @BeforeEach
    void putTheSourceInAShardOfItsOwn() {
        shards.split();
        write(SOURCE, putting("old"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void aSlowCallDoesNotReplaceWhatWasMadeFromALaterSource(int otherInputs) {
        PreparedChanges slow = run(putting("of old"), otherInputs);
        write(SOURCE, putting("new"));
        assertApplies(run(putting("of new"), otherInputs));

        assertThat(slow.stage(homes.open(), 0, Optional.empty(), deadline())).isEqualTo(RUN_AGAIN);
        assertThat(commit(slow)).isEqualTo(RUN_AGAIN);
        assertThat(read(OUTPUT)).contains("of new");
        assertApplies(run(putting("of new again"), otherInputs));
    }

    @Test
    void aWriteThatWasHeldBackCannotApplyWhenItComesAgain() {
        PreparedChanges slow = run(putting("of old"), 0);
        write(SOURCE, putting("new"));
        assertApplies(run(putting("of new"), 0));
        assertThat(commit(slow)).isEqualTo(RUN_AGAIN);
        write(OUTPUT, new KeyEdit.Delete());

        List.copyOf(shards.log).forEach(sent -> shards.apply(sent.key(), sent.command()));

        assertThat(read(OUTPUT)).isEmpty();
    }

    @Test
    void aSlowCallDoesNotBringBackTheOutputOfADeletedSource() {
        PreparedChanges slow = run(putting("of old"), 0);
        write(SOURCE, new KeyEdit.Delete());
        assertApplies(run(new KeyEdit.Delete(), 0));

        assertThat(commit(slow)).isEqualTo(RUN_AGAIN);
    }

    @Test
    void aSourceThatChangesMeanwhileIsNoConflictByItself() {
        assertApplies(run(putting("first"), 0));
        PreparedChanges slow = run(putting("second"), 0);
        write(SOURCE, putting("new"));

        assertApplies(slow);
    }

    @Test
    void aRevivalThatLosesTheLaterSourceFreezesNothing() {
        Runnable revival = shards.leaveAReplicaBehind(SOURCE.hash());
        write(SOURCE, putting("lost"));
        assertApplies(run(putting("of lost"), 0));
        revival.run();

        assertApplies(run(putting("of old"), 0));
        assertThat(read(OUTPUT)).contains("of old");
    }

    @Test
    void aSourceThatWasDeletedAndForgottenFreezesNothing() {
        assertApplies(run(putting("of old"), 0));
        write(SOURCE, new KeyEdit.Delete());
        shards.collect();
        assertApplies(run(putting("of nothing"), 0));

        write(SOURCE, putting("new"));
        assertApplies(run(putting("of new"), 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void outputsOfOtherSourcesDoNotMakeItForgetThisOne(int others) {
        PreparedChanges slow = run(putting("of old"), 0);
        write(SOURCE, putting("new"));
        assertApplies(run(putting("of new"), 0));
        for (int i = 0; i < others; i++) {
            ObjectName other = name("other" + i);
            assertApplies(run(() -> Map.of(other, new KeyStamp(0, false, 1))));
        }
        write(OUTPUT, putting("a client's"));

        assertThat(commit(slow)).isEqualTo(RUN_AGAIN);
    }

    @Test
    void aCommandOfV40StillForgetsWhatTheLastVersionWasMadeFrom() {
        PreparedChanges slow = run(putting("of old"), 0);
        write(SOURCE, putting("new"));
        shards.tableOf(OUTPUT.hash()).takeCommandsFrom(FormatVersion.V40);
        assertApplies(run(putting("of new"), 0));
        assertThat(commit(slow)).isEqualTo(RUN_AGAIN);

        write(OUTPUT, putting("a client's"));

        assertApplies(slow);
    }

    @Test
    void anOutputIsRememberedByTheNewestSourceThatItsMakerSaw() {
        PreparedChanges slow = run(putting("of old"), 0);
        KeyStamp old = lookUp(SOURCE).stamp();
        write(SOURCE, putting("new"));

        assertApplies(run(new Read(
                Map.of(SOURCE, old), Map.of(SOURCE, lookUp(SOURCE).stamp().version()), false, 0)));

        assertThat(commit(slow)).isEqualTo(RUN_AGAIN);
    }

    @Test
    void aSourceThatNeverRestsFreezesNoOutputThatWasLookedUpFirst() {
        assertApplies(run(putting("first"), 1000));
        long before = lookUp(OUTPUT).stamp().version();
        Map<ObjectName, KeyStamp> read = Map.of(SOURCE, lookUp(SOURCE).stamp());
        write(SOURCE, putting("new"));

        assertThat(commit(run(new Read(read, Map.of(), true, 0)))).isEqualTo(RUN_AGAIN);
        assertApplies(run(new Read(read, Map.of(), true, before)));
        assertThat(commit(run(new Read(read, Map.of(), true, before)))).isEqualTo(RUN_AGAIN);
    }

    private record Read(
            Map<ObjectName, KeyStamp> oldest, Map<ObjectName, Long> newest, boolean hasOthers, long outputBefore)
            implements TransactionReadSet {
        @Override
        public long versionBeforeReading(ObjectName output) {
            return outputBefore;
        }
    }

    private PreparedChanges run(TransactionReadSet inputs) {
        return commits.prepare(
                new ChangeSet(List.of(blind(OUTPUT, putting("made"))), inputs, List.of(), 0, Optional.empty()),
                deadline());
    }

    /** Reads the source as it is now. */
    private PreparedChanges run(KeyEdit output, int otherInputs) {
        var inputs = new LinkedHashMap<ObjectName, KeyStamp>();
        IntStream.range(0, otherInputs).forEach(i -> inputs.put(name("other" + i), new KeyStamp(0, false, 1)));
        inputs.put(SOURCE, lookUp(SOURCE).stamp());
        return commits.prepare(new ChangeSet(List.of(blind(OUTPUT, output)), inputs, List.of(), 0), deadline());
    }

    private CommitResult commit(PreparedChanges changes) {
        return changes.commitOne(homes.open(), 0, () -> deadline());
    }

    private void assertApplies(PreparedChanges changes) {
        assertThat(commit(changes)).isInstanceOf(CommitResult.Applied.class);
    }
}
