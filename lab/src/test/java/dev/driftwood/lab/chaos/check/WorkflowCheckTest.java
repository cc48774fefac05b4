package dev.driftwood.lab.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Span;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkflowCheckTest {
    private static final String WHOLE = "r.0 r.1 rb.0 ra.0 rc.0 ra.1 rb.1 rac.0 raa.0 rab.0 raa.1 rab.1 ra.2 r.2";
    private static final String SUCCEEDED = "succeeded (r (ra (raa) (rab) on_purpose) (rb) on_purpose)";

    private static String flawOf(String log, boolean mayBeCancelled, int laterLines, String... endings) {
        List<String> lines = log.isEmpty() ? List.of() : List.of(log.split(" "));
        var run = new Event.Workflow(
                new Span(0, 1), "id", true, mayBeCancelled, List.of(endings), lines.size() - laterLines, lines);
        return WorkflowCheck.of(run).map(Violation::what).orElse("");
    }

    @Test
    void aWholeRunAndOneThatWasCancelledPass() {
        assertThat(flawOf(WHOLE, false, 0, SUCCEEDED)).isEmpty();
        assertThat(flawOf("r.0 r.1 ra.0 ra.cancelled r.cancelled", true, 0, "cancelled"))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "rb.1, rb.1 rb.1, applied twice",
        "'rab.1 ', '', came before",
        "' r.2', '', with these steps",
        "rc.0, rc.0 rc.1, never be committed",
        "r.1 rb.0, rb.0 r.1, came before",
        "r.2, r.cancelled, never be committed"
    })
    void aStepThatIsRepeatedSkippedOrEarlyIsFound(String right, String wrong, String flaw) {
        assertThat(flawOf(WHOLE.replace(right, wrong), false, 0, SUCCEEDED)).contains(flaw);
    }

    @Test
    void anEndThatIsWrongOrNotFinalIsFound() {
        assertThat(flawOf(WHOLE, false, 0, "succeeded (r)")).contains("it is succeeded (r)");
        assertThat(flawOf(WHOLE, true, 0, SUCCEEDED, "cancelled")).contains("each of");
        assertThat(flawOf("", false, 0, Event.Workflow.ABSENT)).contains("it is absent");
        assertThat(flawOf("r.0", false, 0, "cancelled")).contains("it is cancelled");
        assertThat(flawOf("r.0 r.1", true, 1, "cancelled")).contains("had ended after 1");
        assertThat(flawOf("r.0 r.1 r.cancelled ra.0", true, 0, "cancelled")).contains("its caller's last");
    }
}
