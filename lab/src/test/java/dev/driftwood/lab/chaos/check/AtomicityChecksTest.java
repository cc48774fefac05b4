package dev.driftwood.lab.chaos.check;

import static dev.driftwood.lab.chaos.check.HandMade.MISSING;
import static dev.driftwood.lab.chaos.check.HandMade.PENDING;
import static dev.driftwood.lab.chaos.check.HandMade.probe;
import static dev.driftwood.lab.chaos.check.HandMade.saw;
import static dev.driftwood.lab.chaos.check.HandMade.standing;
import static dev.driftwood.lab.chaos.check.HandMade.step;
import static dev.driftwood.lab.chaos.check.HandMade.succeeded;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply.Write;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Request.Invoke;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.history.Script.Action;
import dev.driftwood.lab.chaos.history.Script.Sight;
import dev.driftwood.lab.chaos.history.Script.Step;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AtomicityChecksTest {
    private static final String ID = "a";
    private static final String DATA = "b/data";
    private static final String MARKER = "b/marker";
    private static final String LOG = "b/log";
    private static final Invoke WRITER =
            probe(ID, step(Action.WRITE, "data", DATA), step(Action.WRITE, "marker", MARKER));
    private static final Standing WROTE =
            succeeded(WRITER, List.of(saw(1), saw(1)), new Write(DATA, 1), new Write(MARKER, 1));

    private final HandMade story = new HandMade();

    @Test
    void aFailureThatListsAWriteIsCaught() {
        Standing failed = standing(200, "failed", new Write(LOG, 1));
        story.call(probe(ID, step(Action.APPEND, ID, LOG), step(Action.FAIL, "")), PENDING);
        assertThat(story.audit().find(ID, failed).broken()).containsExactly(Promise.ATOMIC);
    }

    @Test
    void soIsOneThatWritesWithoutListingIt() {
        story.call(probe(ID, step(Action.APPEND, ID, LOG), step(Action.TRAP, "")), PENDING);
        assertThat(story.audit().find(ID, HandMade.foundFailed("trap")).broken())
                .isEmpty();

        assertThat(story.endsAs(LOG, 1, ID).broken()).containsExactly(Promise.ONCE);
    }

    @Test
    void aReadMayMissAWriteUntilAnotherOfItsInvocationIsSeen() {
        story.call(WRITER, WROTE, 5).call(new Request.Get(DATA), MISSING).get(MARKER, 1, "marker");
        assertThat(endingWithBoth()).isEmpty();
    }

    @Test
    void butNotAfterwards() {
        story.call(WRITER, WROTE, 5).get(MARKER, 1, "marker").call(new Request.Get(DATA), MISSING);
        assertThat(endingWithBoth()).containsExactly(Promise.ATOMIC);
    }

    @Test
    void twoCommitsHaveOneOrderInAllTheirKeys() {
        for (boolean isOpposite : List.of(false, true)) {
            Invoke one = probe("one", step(Action.APPEND, "1", DATA), step(Action.APPEND, "1", LOG));
            Invoke two = probe("two", step(Action.APPEND, "2", DATA), step(Action.APPEND, "2", LOG));
            long inLog = isOpposite ? 2 : 1;
            var both = new HandMade();
            both.call(one, succeeded(one, List.of(saw(1), saw(inLog)), new Write(DATA, 1), new Write(LOG, inLog)), 5);
            both.call(
                    two,
                    succeeded(two, List.of(saw(2), saw(3 - inLog)), new Write(DATA, 2), new Write(LOG, 3 - inLog)),
                    5);

            assertThat(both.broken().contains(Promise.ATOMIC)).isEqualTo(isOpposite);
        }
    }

    @Test
    void norMayAListing() {
        story.call(WRITER, WROTE, 5)
                .get(MARKER, 1, "marker")
                .call(new Request.Listing("b/d"), new Reply.Listed(Map.of()));
        assertThat(endingWithBoth()).containsExactly(Promise.ATOMIC);
    }

    @Test
    void aVersionBetweenTwoWritesOfOneInvocationIsNeverSeen() {
        Invoke twice = probe(ID, step(Action.APPEND, "one", LOG), step(Action.APPEND, "two", LOG));
        Standing outcome = succeeded(twice, List.of(saw(1), saw(2)), new Write(LOG, 2));
        for (boolean isSeen : List.of(false, true)) {
            HandMade told = new HandMade().call(twice, outcome, 5);
            var _ = isSeen ? told.get(LOG, 1, "one") : told;
            assertThat(told.audit()
                            .find(ID, outcome)
                            .endsAs(LOG, 2, "one", "two")
                            .broken())
                    .isEqualTo(isSeen ? Set.of(Promise.ATOMIC) : Set.of());
        }
    }

    @Test
    void aWriteOverAVersionThatItsRunNeverSawIsCaught() {
        Invoke updater = probe(ID, step(Action.READ, "", DATA), step(Action.WRITE, ID, DATA));
        Standing outcome = succeeded(updater, List.of(saw(1, "old"), saw(3)), new Write(DATA, 3));
        story.put(DATA, "old", new Reply.Saved(1)).call(updater, outcome, 5).put(DATA, "lost", new Reply.Saved(2));
        assertThat(story.audit().find(ID, outcome).endsAs(DATA, 3, ID).broken()).containsExactly(Promise.LINEARIZABLE);
    }

    @Test
    void aTransferThatMissesTheOneBeforeItIsCaught() {
        story.audit();
        transfer("one", 1, 5);
        transfer("two", 2, 10);
        assertThat(story.broken()).doesNotContain(Promise.ATOMIC);

        transfer("three", 3, 10);
        assertThat(story.broken()).contains(Promise.ATOMIC);
    }

    @Test
    void soIsASumUnderALockThatHasHalfOfATransfer() {
        story.audit();
        sum("before", saw(0), saw(0));
        transfer("one", 1, 5);
        sum("after", balance(1, -5), balance(1, 5));
        assertThat(story.broken()).doesNotContain(Promise.ATOMIC);

        sum("between", balance(1, -5), saw(0));
        assertThat(story.broken()).contains(Promise.ATOMIC);
    }

    /** Of five each time. */
    private void transfer(String id, long version, long movedInAll) {
        Invoke transfer =
                probe(id, new Step(Action.ADD, List.of(DATA), "-5"), new Step(Action.ADD, List.of(MARKER), "5"));
        List<Sight> sights = List.of(balance(version, -movedInAll), balance(version, movedInAll));
        story.call(transfer, succeeded(transfer, sights, new Write(DATA, version), new Write(MARKER, version)));
    }

    private void sum(String id, Sight one, Sight other) {
        Invoke sum =
                probe(id, step(Action.LOCK, "", "b/lock"), step(Action.READ, "", DATA), step(Action.READ, "", MARKER));
        story.call(sum, succeeded(sum, List.of(saw(0), one, other)));
    }

    private static Sight balance(long version, long change) {
        return new Sight(version, Script.OPENING_BALANCE + change, 0);
    }

    private Set<Promise> endingWithBoth() {
        return story.audit()
                .find(ID, WROTE)
                .endsAs(DATA, 1, "data")
                .endsAs(MARKER, 1, "marker")
                .broken();
    }
}
