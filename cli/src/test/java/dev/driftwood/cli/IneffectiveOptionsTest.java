package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class IneffectiveOptionsTest {
    @ParameterizedTest
    @CsvSource({
        "status --url http://127.0.0.1:1 --dir here, --dir has no effect together with --url",
        "up --engine jvm --set engine=native, --engine has no effect together with --set engine",
        "certs --revoke s0 --days 3, --days has no effect without a node",
        "chaos --seed 7 grow, --seed has no effect before 'grow'",
        "chaos grow --minutes 1, --minutes has no effect in chaos grow",
        "bench media --unshaped --uplink 1gbit, --unshaped has no effect",
        "bench media --cluster-cores 4, --cluster-cores has no effect without --url",
        "bench parked --measure 5, --measure has no effect in bench parked",
        "load stock cluster.json --album photos --seed 2, --seed has no effect"
    })
    void anOptionThatWouldHaveNoEffectIsRefused(String line, String complaint) {
        assertThat(complaintAbout(line)).contains(complaint);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "status --dir here",
                "up --engine jvm --set reuse=off",
                "certs s0=host --days 3",
                "chaos --seed 7 --minutes 1",
                "chaos grow --seed 7",
                "bench media --unshaped --measure 5"
            })
    void theSameOptionsAreAcceptedWhereTheyHaveOne(String line) {
        assertThat(complaintAbout(line)).isEmpty();
    }

    @Test
    void theCommandStopsAndSaysSo() {
        var said = new StringWriter();
        int status = Driftwood.commandLine()
                .setErr(new PrintWriter(said, true))
                .execute("chaos", "--seed", "7", "check", "nowhere");

        assertThat(status).isEqualTo(CommandLine.ExitCode.USAGE);
        assertThat(said.toString()).startsWith("driftwood: --seed has no effect");
    }

    private static String complaintAbout(String line) {
        CommandLine.ParseResult given = Driftwood.commandLine().parseArgs(line.split(" "));
        try {
            IneffectiveOptions.refuseIn(given);
            return "";
        } catch (CommandLine.ParameterException e) {
            return String.valueOf(e.getMessage());
        }
    }
}
