package dev.driftwood.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.consensus.TestCluster.Node;
import dev.driftwood.cluster.consensus.replica.LocalReplica;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UrgentWorkTest {
    /** They span more than the time for which a node must have kept up. */
    private static final int OFFERS = 20;

    @TempDir
    Path folder;

    @Test
    void aNodeTakesALeadBackOnlyOnceItsUrgentWorkIsDone() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node busy = cluster.node(1);
            var hasUrgentWork = new AtomicBoolean(true);
            var offers = new AtomicInteger();
            var taken = new AtomicBoolean();
            busy.groups().takeNoLeadBackWhile(hasUrgentWork::get);
            busy.tap(LocalReplica.STATUS, (request, caller, node) -> {
                var status = node.handle(request, caller);
                offers.addAndGet(request.getOffersLead() ? 1 : 0);
                taken.compareAndSet(false, status.getTakesLead());
                return status;
            });

            cluster.want(busy, cluster.node(0), cluster.node(2));
            // It may also win an ordinary election.
            cluster.runUntil(() -> offers.get() >= OFFERS || busy.leads());
            assertThat(taken).isFalse();

            hasUrgentWork.set(false);
            cluster.settle();
        }
    }
}
