package dev.driftwood.lab.sabotage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class SabotageTest {
    /** Otherwise a renamed method would turn a breakage into a healthy node, and the checker would take the blame. */
    @Test
    void everyBreakageStillFindsWhatItBreaks() throws IOException {
        for (String breakage : Sabotage.BREAKAGES) {
            for (Edit edit : Sabotage.edits(breakage)) {
                try (var in = ClassLoader.getSystemResourceAsStream(edit.target() + ".class")) {
                    byte[] original = Objects.requireNonNull(in, edit.target()).readAllBytes();
                    byte[] untouched = new Edit(edit.target(), ClassTransform.ACCEPT_ALL).applyTo(original);
                    byte[] broken = edit.applyTo(original);

                    assertThat(broken).as("%s in %s", breakage, edit.target()).isNotEqualTo(untouched);
                    assertThat(ClassFile.of().verify(broken)).isEmpty();
                }
            }
        }
    }
}
