package dev.driftwood.store.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.testing.ExpectedToFail;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that make no new version of a checked key, and that come after a commit was prepared. */
class LateChangesTest extends CommitScenario {
    @Test
    void aRenameUndoesNoTagThatWasSetMeanwhile() {
        write(LOW, putting("bytes"));
        PreparedChanges early = rename();
        var tagging = new Mutation.SetAttribute(LOW, "@tags", "keep=yes", OptionalLong.empty());
        var _ = shards.apply(
                LOW.hash(),
                Command.newBuilder()
                        .setWrite(WriteCommands.write(tagging, Instant.EPOCH)
                                .setTicket(Ticket.newBuilder().setNonce(1)))
                        .build());

        assertThat(early.stage(homes.open(), 0, Optional.empty(), deadline()))
                .isEqualTo(new CommitResult.Conflict(LOW));

        Transaction again = homes.open();
        assertThat(rename().stage(again, 0, Optional.empty(), deadline())).isEqualTo(STAGED);
        assertThat(homes.commit(again)).isTrue();
        assertThat(lookUp(HIGH).current().orElseThrow().metadata().user()).containsEntry("@tags", "keep=yes");
    }

    @Test
    void ofTwoRoundsThatAddToWhatTheOtherHasListedOnlyTheOlderCommits() {
        Transaction older = staged(blind(LOW, putting("mine")));
        Transaction younger = staged(blind(HIGH, putting("mine")));

        assertThat(mustGiveWay(younger)).isTrue();
        assertThat(mustGiveWay(older)).isFalse();
        assertThat(homes.commit(younger)).isFalse();
        assertThat(homes.commit(older)).isTrue();
    }

    /** A client adds to the range after the transaction has listed it again. If it then misses the transaction's write, it has come first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRoundThatHasListedDoesNotCommitAfterAReaderHasMissedIt(boolean readsByListing) {
        Transaction transaction = stagedHavingListed();

        write(HIGH, putting("added"));
        assertThat(readsByListing ? keys(10).contains(LOW.key()) : read(LOW).isPresent())
                .isFalse();

        assertThat(homes.commit(transaction)).isFalse();
    }

    @Test
    @ExpectedToFail(issue = "Reads wait for the commit of a program that has listed", with = "the reader's wait")
    void aReaderDoesNotWaitForARoundThatHasListed() {
        stagedHavingListed();

        assertThat(read(LOW)).isEmpty();

        assertThat(elapsed()).as("the reader's wait").isZero();
    }

    private Transaction stagedHavingListed() {
        TransactionReadSet listed = new TransactionReadSet() {
            @Override
            public Map<ObjectName, KeyStamp> oldest() {
                return Map.of();
            }

            @Override
            public boolean checksListings() {
                return true;
            }
        };
        var index = new ChangeSet(List.of(blind(LOW, putting("empty"))), listed, List.of(), 0, Optional.empty());
        Transaction transaction = homes.open();
        assertThat(commits.prepare(index, deadline()).stage(transaction, 0, Optional.empty(), deadline()))
                .isEqualTo(STAGED);
        return transaction;
    }

    private boolean mustGiveWay(Transaction transaction) {
        var told = new AtomicBoolean();
        Scan all = Scan.newBuilder().setPrefix("box/").setLimit(10).build();
        var _ = rows.scanAsTransaction(
                transaction, () -> told.set(true), all, scan -> shards.scan(LOW.hash(), scan), deadline());
        return told.get();
    }

    private PreparedChanges rename() {
        return prepare(
                checked(LOW, new KeyEdit.Delete()),
                new Change(
                        HIGH,
                        Optional.empty(),
                        putting("bytes"),
                        0,
                        Optional.of(new Change.MetadataSource(LOW, true)),
                        0));
    }
}
