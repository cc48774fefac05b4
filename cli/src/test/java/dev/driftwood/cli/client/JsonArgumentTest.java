package dev.driftwood.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class JsonArgumentTest {
    @Test
    void argumentsMayComeFromAFileWithAByteOrderMark() {
        var command = CommandLine.populateCommand(new InvokeCommand(), "f", "\uFEFF{\"a\": 1}");

        assertThat(command.arguments).isEqualTo("{\"a\": 1}");
    }
}
