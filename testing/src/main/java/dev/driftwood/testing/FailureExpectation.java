package dev.driftwood.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Carries out {@link ExpectedToFail}. Only the test's body may fail, and not what is run before or after it. */
final class FailureExpectation implements InvocationInterceptor {
    /** scripts/run_tests.sh counts the tests that were aborted with these words. */
    static final String AS_EXPECTED = "Failed as expected: ";

    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        run(test, call.getExecutable().getAnnotation(ExpectedToFail.class));
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(test, call, context);
    }

    static void run(Invocation<Void> test, ExpectedToFail expected) throws Throwable {
        try {
            test.proceed();
        } catch (TestAbortedException skipped) {
            throw skipped;
        } catch (Throwable failure) {
            for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
                if (String.valueOf(cause.getMessage()).contains(expected.with())) {
                    throw new TestAbortedException(AS_EXPECTED + expected.issue(), failure);
                }
            }
            throw new AssertionError("The test failed, but not with \"" + expected.with() + "\"", failure);
        }
        throw new AssertionError("The test passed. If \"" + expected.issue()
                + "\" is fixed, remove the test's mark and its entry in docs/known-issues.md or docs/limits.md.");
    }
}
