package dev.driftwood.invocation.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Finding;
import dev.driftwood.invocation.wire.InputSummary;
import dev.driftwood.invocation.wire.MemberFindings;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.StepFindings;
import dev.driftwood.invocation.wire.StepInputs;
import dev.driftwood.store.commit.ReadRanges;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkflowFindingsTest {
    private static final int ROOM_BYTES = 8 << 10;

    private final WorkflowHome home = new WorkflowHome();

    /** By member and checkpoints. */
    private final Map<String, List<String>> known = new HashMap<>();

    @Test
    void aMemberReliesOnItsAncestorsItsChildrenAndEarlierCallsButNotOnItsSiblings() {
        home.script = step -> Optional.of(
                switch (noteWhatItKnows(step)) {
                    case "0.1" -> finding(WorkflowHome.calls(2), "b/root-again");
                    case "1.0" -> finding(WorkflowHome.fails("trap", true), "b/failed");
                    case "2.0" -> finding(WorkflowHome.RETURNS, "b/sibling");
                    case "3.0" -> finding(WorkflowHome.calls(0), "b/own");
                    default -> WorkflowHome.RETURNS;
                });
        home.start("w", finding(WorkflowHome.calls(1), "b/root"));
        home.pass(Duration.ofSeconds(10));

        assertThat(known.get("3.1")).containsExactlyInAnyOrder("b/root", "b/failed", "b/root-again", "b/own");
        assertThat(known.get("0.2"))
                .containsExactlyInAnyOrder("b/root", "b/failed", "b/root-again", "b/own", "b/sibling");
    }

    @Test
    void aChildThatIsRetriedKnowsNothingOfItsFailedStep() {
        home.script = step -> Optional.of(finding(WorkflowHome.fails("trap", true), "b/" + noteWhatItKnows(step)));
        home.start("w", finding(WorkflowHome.calls(1), "b/root"));
        home.pass(Duration.ofSeconds(10));
        home.workflows.retry(home.report("w"));
        home.pass(Duration.ofSeconds(10));

        assertThat(home.ran).hasSize(5);
        assertThat(known.get("1.0")).containsExactly("b/root");
        assertThat(known.get("0.1")).containsExactlyInAnyOrder("b/root", "b/1.0");
    }

    @Test
    void pollingTakesOneRowAndAllRowsGoWithTheirWorkflow() {
        home.script = step -> Optional.of(
                switch (step.getStep().getMember() == 0 ? step.getStep().getCheckpoints() : -1) {
                    case 10 -> WorkflowHome.calls(600);
                    case 11 -> WorkflowHome.RETURNS;
                    case -1 -> finding(WorkflowHome.RETURNS, "b/of-a-child");
                    default -> finding(WorkflowHome.calls(0), "b/gate");
                });
        home.start("w", WorkflowHome.calls(0));
        home.pass(Duration.ofMinutes(1));
        assertThat(home.workflows.findingsOf(home.ran.getLast().getStep()).getStepsCount())
                .isEqualTo(1 + 600);

        home.pass(WorkflowHome.RETENTION.multipliedBy(2));
        assertThat(home.rows.hasWorkflows()).isFalse();
    }

    @Test
    void whatHasNoRoomIsStillCoveredByAPrefix() {
        List<String> objects = IntStream.range(0, 5000)
                .mapToObj(number -> "bucket" + number % 20 + "/é" + number)
                .toList();
        StepInputs packed = packed(objects);
        MemberFindings row = MemberFindings.newBuilder()
                .addSteps(StepFindings.newBuilder().setFindings(packed.getFindings()))
                .build();
        List<KnownInputs.Input> inputs =
                new KnownInputs(row, List.of()).ofEarlierSteps().toList();
        InputSummary summary = packed.getSummary();

        assertThat(packed.getSerializedSize()).isLessThan(2 * ROOM_BYTES);
        assertThat(objects)
                .allMatch(object -> inputs.stream()
                        .anyMatch(input -> input.finding().hasUnknownUnder()
                                ? object.startsWith(input.subject())
                                : object.equals(input.subject())))
                .allMatch(
                        object -> summary.getOthersList().stream().anyMatch(range -> ReadRanges.includes(range, object))
                                || summary.getNamedList().stream().anyMatch(input -> object.equals(input.getObject())));
    }

    private String noteWhatItKnows(Request request) {
        String name = request.getStep().getMember() + "." + request.getStep().getCheckpoints();
        known.put(
                name,
                new KnownInputs(home.workflows.findingsOf(request.getStep()), List.of())
                        .ofEarlierSteps()
                        .map(KnownInputs.Input::subject)
                        .toList());
        return name;
    }

    private static Ending finding(Ending ending, String object) {
        return ending.toBuilder().setStepInputs(packed(List.of(object))).build();
    }

    private static StepInputs packed(List<String> objects) {
        List<Finding> findings = objects.stream()
                .map(object ->
                        Finding.newBuilder().setObject(object).setVersion(1).build())
                .toList();
        return new RunFindings(InputSummary.getDefaultInstance(), findings, 1).pack(ROOM_BYTES);
    }
}
