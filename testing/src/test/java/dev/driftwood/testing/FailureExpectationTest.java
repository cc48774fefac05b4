package dev.driftwood.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

class FailureExpectationTest {
    @Test
    void theStatedFailureDoesNotFailTheSuite() {
        assertThatThrownBy(() -> run(() -> {
                    throw new IllegalStateException("wrapped", new AssertionError("the write was lost"));
                }))
                .isInstanceOf(TestAbortedException.class)
                .hasMessage(FailureExpectation.AS_EXPECTED + "A title");
    }

    @Test
    void anotherFailureDoes() {
        assertThatThrownBy(() -> run(() -> {
                    throw new AssertionError("the cluster did not start");
                }))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("but not with");
    }

    @Test
    void soDoesPassing() {
        assertThatThrownBy(() -> run(() -> null))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("The test passed");
    }

    @ExpectedToFail(issue = "A title", with = "was lost")
    private static void run(Invocation<Void> test) throws Throwable {
        FailureExpectation.run(
                test,
                FailureExpectationTest.class
                        .getDeclaredMethod("run", Invocation.class)
                        .getAnnotation(ExpectedToFail.class));
    }
}
