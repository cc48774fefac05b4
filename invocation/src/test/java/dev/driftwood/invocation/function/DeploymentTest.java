package dev.driftwood.invocation.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.wire.FunctionRecord;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class DeploymentTest {
    private static final Grants NARROW = new Grants(List.of("photos/"), List.of());

    @Test
    void aDeploymentDoesNotBringBackGrantsThatWereNarrowedWhileItWasUnderWay() {
        Optional<FunctionRecord> narrowed = Optional.of(record(2, NARROW));

        assertThat(Deployment.mayReplace(narrowed, record(3, Grants.ALL), UnaryOperator.identity()))
                .isFalse();
        assertThat(Deployment.mayReplace(narrowed, record(3, NARROW), UnaryOperator.identity()))
                .isTrue();
        assertThat(Deployment.mayReplace(
                        narrowed,
                        record(3, Grants.ALL),
                        before -> new FunctionSettings(before.limits(), Grants.ALL, before.environment())))
                .isTrue();
    }

    private static FunctionRecord record(long version, Grants grants) {
        var record = FunctionRecord.newBuilder().setVersion(version);
        record.getCodeBuilder()
                .setLimits(Functions.allowance(
                        FunctionSettings.of(Optional.empty()).limits()));
        return record.setCode(grants.applyTo(record.getCode())).build();
    }
}
