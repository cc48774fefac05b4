package dev.driftwood.replication.ratis.patches;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RatisPatchesTest {
    @Test
    void everyPatchIsCheckedAtStartUp() {
        RatisPatches.verify();

        var sources = new File("src/main/java/" + getClass().getPackageName().replace('.', '/'));
        assertThat(Stream.of(sources.list()).map(name -> name.replace(".java", "")))
                .filteredOn(name -> !name.equals("package-info") && !name.equals("RatisPatches"))
                .containsExactlyInAnyOrderElementsOf(
                        RatisPatches.ALL.stream().map(Class::getSimpleName).toList());
    }

    @Test
    void aMemberThatRatisLacksIsAnError() {
        assertThatThrownBy(() -> RatisInternals.field(RatisInternals.inner("RaftServerImpl"), "absent"))
                .isInstanceOf(LinkageError.class);
    }
}
