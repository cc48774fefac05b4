package dev.driftwood.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KernelRequirementsCheckTest {
    @Test
    void aSupportedMachineGetsNoWarning() throws IOException {
        assertThat(new KernelRequirementsCheck("ext4", "0", true).warnings()).isEmpty();
        assertThat(new KernelRequirementsCheck("xfs", "1", true).warnings()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "btrfs, 0, true, cannot vote once the disk is full",
        "nfs4, 0, true, not known to keep what it has synced",
        "ext4, 2, true, vm.overcommit_memory",
        "ext4, 0, false, Linux 6.7"
    })
    void whatANodeCanRunWithoutIsNamedWithItsCost(String fileSystem, String overcommit, boolean findsPages, String cost)
            throws IOException {
        assertThat(new KernelRequirementsCheck(fileSystem, overcommit, findsPages).warnings())
                .singleElement()
                .asString()
                .contains(cost);
    }

    @Test
    void aFileSystemWithoutHardLinksIsRefused() {
        assertThatThrownBy(new KernelRequirementsCheck("exfat", "0", true)::warnings)
                .isInstanceOf(IOException.class)
                .hasMessageContaining("ext4 or XFS");
    }

    @Test
    void aRealFolderInMemoryIsRecognised() throws IOException {
        assertThat(KernelRequirementsCheck.of(Path.of("/dev/shm")).warnings())
                .anyMatch(warning -> warning.contains("loses everything"));
    }
}
