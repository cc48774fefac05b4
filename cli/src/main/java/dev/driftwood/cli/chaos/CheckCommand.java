package dev.driftwood.cli.chaos;

import dev.driftwood.lab.chaos.check.Report;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

@Command(
        name = "check",
        header = "Check a recorded history against every promise.",
        description = {
            "Write a line for each fault that you made to faults.jsonl, such as:",
            "  {\"start\": 1799076731.2, \"end\": 1799076749.8, \"kind\": \"power loss\", \"nodes\": [\"s3\"]}",
            "After a restart, add the times 'listening' and 'ready', and after a lost disk 'repaired'. A kind that begins"
                    + " with power, cut, starve or slow_disk is judged as that fault, and \"sustained\": true reports it"
                    + " separately. The recorder cannot see a node die by itself, so check the supervisors.",
            ""
        })
final class CheckCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "Holds history.jsonl and, if there were faults, faults.jsonl.")
    Path dir;

    @Override
    public Integer call() {
        return announce(Report.on(dir), dir);
    }

    static int announce(Report report, Path dir) {
        boolean passed = report.verdict().passed();
        System.out.print(report.summary());
        System.out.println("\n" + (passed ? "Every promise was kept." : "A promise was broken.") + " The timeline is "
                + dir.resolve(Report.TIMELINE_FILE));
        return passed ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
