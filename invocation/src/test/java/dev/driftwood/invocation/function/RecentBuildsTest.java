package dev.driftwood.invocation.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.function.RecentBuilds.Build;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentBuildsTest {
    @Test
    void howeverManyAreDeployedNodesPreloadOnlyTheNewestThatFit() {
        assertThat(afterDeploying(1000, 100 << 10)).hasSize(16).first().isEqualTo(new Build("999", 100 << 10));
        assertThat(afterDeploying(1000, 5 << 20)).extracting(Build::hash).containsExactly("999", "998", "997");
    }

    private static List<Build> afterDeploying(int modules, int bytes) {
        List<Build> recent = List.of();
        for (int i = 0; i < modules; i++) {
            recent = RecentBuilds.newestThatFit(new Build(Integer.toString(i), bytes), recent);
        }
        return recent;
    }
}
