package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.shard.ObjectMachine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An object that two dozen gateways open, each seldom, and that its holders say is viral. */
class ViralLookUpsTest extends StoreScenario {
    private final List<Node> gateways = new ArrayList<>();
    private final Set<NodeId> askers = ConcurrentHashMap.newKeySet();

    @BeforeEach
    void goViral() throws IOException {
        for (int i = 0; i < 24; i++) {
            gateways.add(rig.add("r" + i % 3));
        }
        rig.setRoster(ids(a, b, c));
        put(new byte[0]);
        // The shard's count never decays in this rig.
        while (outsider.store().heat().opensPerSecond(NAME.hash()) < 2000) {
            sizeAt(outsider);
        }
        gateways.forEach(ViralLookUpsTest::sizeAt);
        gateways.forEach(gateway -> gateway.groups().intercept((_, machine, _) -> {
            if (machine.equals(ObjectMachine.ID)) {
                askers.add(gateway.id());
            }
        }));
    }

    @Test
    void onlyAFewNodesAskTheHolders() {
        gateways.forEach(gateway -> assertThat(sizeAt(gateway)).isZero());

        assertThat(askers).hasSizeLessThan(gateways.size() / 2);
    }

    @Test
    void everyLookUpSeesTheWritesThatWereConfirmedBeforeItBegan() throws Exception {
        var confirmed = new AtomicLong();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> writer = threads.submit(() -> {
                for (int size = 1; size <= 200; size++) {
                    put(new byte[size]);
                    confirmed.set(size);
                    assertThat(sizeAt(gateways.get(size % gateways.size()))).isEqualTo(size);
                }
            });
            List<Future<?>> readers = gateways.stream()
                    .<Future<?>>map(gateway -> threads.submit(() -> {
                        while (!writer.isDone()) {
                            long least = confirmed.get();
                            assertThat(sizeAt(gateway)).isGreaterThanOrEqualTo(least);
                        }
                    }))
                    .toList();
            writer.get();
            for (Future<?> reader : readers) {
                reader.get();
            }
        }
    }

    @Test
    void theLossOfItsRelaysFailsNoLookUp() {
        gateways.forEach(ViralLookUpsTest::sizeAt);
        Set<NodeId> relays = Set.copyOf(askers);
        put(new byte[1]);

        gateways.stream().filter(node -> relays.contains(node.id())).forEach(Node::kill);

        assertThat(gateways.stream().filter(node -> !relays.contains(node.id())))
                .isNotEmpty()
                .allSatisfy(gateway -> assertThat(sizeAt(gateway)).isOne());
    }

    private static long sizeAt(Node node) {
        return node.store().open(NAME, deadline()).orElseThrow().size();
    }
}
