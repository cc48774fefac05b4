package dev.driftwood.lab.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class PlatformCostTest {
    @Test
    void hostCallsAndTheKernelOnAGuestsThreadAreNotGuestCode() {
        String samples = """
                         guest-3     700      7f31c2a04b10 (/tmp/job-1/guest.so (deleted))
                         guest-3     700  ffffffff81e3a1b7 ([kernel.kallsyms])
                        guest-12     700      7f31d8a11f00 (/tmp/perf-700.map)
                        guest-12     700      7f31e0000040 (/usr/lib/x86_64-linux-gnu/libc.so.6)
                 C2 CompilerThre     700      7f31e1000040 (/usr/lib/jvm/libjvm.so)
                  guest-watchdog     700      7f31e1000040 (/usr/lib/jvm/libjvm.so)
                         guest-0     999      7f31c2a04b10 (/tmp/job-2/guest.so)
                """;

        assertThat(PlatformCost.guestCodeShare(samples, Set.of(700L))).isEqualTo(0.25);
    }
}
