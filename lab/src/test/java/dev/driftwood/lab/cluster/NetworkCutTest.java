package dev.driftwood.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.lab.network.Firewall.Flow;
import java.util.List;
import org.junit.jupiter.api.Test;

class NetworkCutTest {
    private static final List<Member> MEMBERS = List.of(
            new Member("s0", Role.STORAGE, "r0", 0),
            new Member("s1", Role.STORAGE, "r1", 1),
            new Member("s2", Role.STORAGE, "r2", 2),
            new Member("c0", Role.COMPUTE, "r0", 3));

    @Test
    void aRackThatIsCutOffStaysWhole() {
        assertThat(NetworkCut.isolate("r0")
                        .oneWay(NetworkCut.Direction.OUTBOUND)
                        .flows(MEMBERS))
                .containsExactlyInAnyOrder(new Flow(0, 1), new Flow(0, 2), new Flow(3, 1), new Flow(3, 2));
    }

    @Test
    void aNodeCanLoseEveryoneButOne() {
        assertThat(NetworkCut.isolate("s1").butKeep("s0").flows(MEMBERS))
                .containsExactlyInAnyOrder(new Flow(1, 2), new Flow(2, 1), new Flow(1, 3), new Flow(3, 1));
    }

    @Test
    void anInboundCutLosesOnlyWhatTheNodeWouldHear() {
        assertThat(NetworkCut.between("s1", "s2")
                        .oneWay(NetworkCut.Direction.INBOUND)
                        .flows(MEMBERS))
                .containsExactly(new Flow(2, 1));
    }

    @Test
    void aMisspeltNameIsRefusedRatherThanCuttingNothing() {
        assertThatThrownBy(() -> NetworkCut.isolate("s1").butKeep("s9").flows(MEMBERS))
                .hasMessageContaining("named s9");
    }
}
