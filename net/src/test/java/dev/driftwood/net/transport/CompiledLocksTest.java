package dev.driftwood.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** Without jvm.options, JDK 25.0.3 removes a {@link ParallelPeerQuery}'s lock when it happens to inline just these methods. */
class CompiledLocksTest {
    private static final int ASKERS = 3;
    private static final int POLLS_EACH = 400_000;

    @Test
    void aLockStillExcludesOnceItsCodeIsCompiled() throws Exception {
        String poll = ParallelPeerQuery.class.getName();
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + Path.of(System.getProperty("driftwood.home"), "jvm.options"),
                        "-XX:CompileCommand=inline," + poll + "::of",
                        "-XX:CompileCommand=inline," + poll + "::await",
                        "-XX:CompileCommand=dontinline," + poll + "::lambda*",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Askers.class.getName())
                .inheritIO()
                .start();

        assertThat(process.waitFor()).isZero();
    }

    /** Each copies a poll's answers while more of them arrive. */
    static final class Askers {
        private Askers() {}

        static void main() throws Exception {
            var askers = new ArrayList<Callable<Integer>>();
            for (int asker = 0; asker < ASKERS; asker++) {
                askers.add(Askers::askOften);
            }
            try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (var asker : threads.invokeAll(askers)) {
                    asker.get();
                }
            }
        }

        private static int askOften() {
            int answers = 0;
            for (int poll = 0; poll < POLLS_EACH; poll++) {
                answers += ask(List.of(1, 2, 3));
            }
            return answers;
        }

        private static int ask(List<Integer> nodes) {
            return ParallelPeerQuery.of(nodes, node -> node)
                    .await(answers -> !answers.isEmpty(), Deadline.after(Duration.ofSeconds(1)))
                    .size();
        }
    }
}
