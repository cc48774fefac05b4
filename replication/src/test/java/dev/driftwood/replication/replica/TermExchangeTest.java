package dev.driftwood.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.wire.AskedTerm;
import dev.driftwood.replication.wire.Barrier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TermExchangeTest {
    private static final NodeId PEER = new NodeId("peer", 1);

    private final List<Sent> calls = new ArrayList<>();
    private final TermExchange exchange = new TermExchange((peer, groups) -> {
        calls.add(new Sent(peer, List.copyOf(groups), new CompletableFuture<>()));
        return calls.getLast().answer();
    });

    private record Sent(NodeId peer, List<AskedTerm> groups, CompletableFuture<Barrier> answer) {}

    @Test
    void aQuestionIsNeverAnsweredByACallThatBeganBeforeIt() {
        var early = exchange.ask(PEER, question(1, 5));
        var late = exchange.ask(PEER, question(1, 5));

        calls.getFirst().answer().complete(Barrier.getDefaultInstance());

        assertThat(early).isCompletedWithValue(Optional.of(Barrier.getDefaultInstance()));
        assertThat(late).isNotDone();
        assertThat(calls).hasSize(2);
    }

    @Test
    void waitingQuestionsShareOneCallThatTellsEachGroupsLatestTerm() {
        for (AskedTerm each : List.of(question(1, 5), question(1, 6), question(1, 5), question(2, 3))) {
            var _ = exchange.ask(PEER, each);
        }

        calls.getFirst().answer().complete(Barrier.getDefaultInstance());
        calls.getLast().answer().complete(Barrier.getDefaultInstance());

        assertThat(calls).hasSize(2);
        assertThat(calls.getLast().groups()).containsExactlyInAnyOrder(question(1, 6), question(2, 3));
    }

    @Test
    void aSilentPeerHoldsUpNoOtherAndIsAskedAgainAfterItsCallHasFailed() {
        var other = new NodeId("other", 2);
        var unanswered = exchange.ask(PEER, question(1, 5));
        var _ = exchange.ask(other, question(1, 5));

        calls.getFirst().answer().completeExceptionally(new IllegalStateException("no reply"));
        var _ = exchange.ask(PEER, question(1, 5));

        assertThat(unanswered).isCompletedWithValue(Optional.empty());
        assertThat(calls).extracting(Sent::peer).containsExactly(PEER, other, PEER);
    }

    private static AskedTerm question(int group, long term) {
        return AskedTerm.newBuilder().setGroup(group).setTerm(term).build();
    }
}
