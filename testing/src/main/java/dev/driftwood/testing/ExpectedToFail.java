package dev.driftwood.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. The test runs like any other. It fails the suite if it passes, or
 * if it fails for another reason than the stated one.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(FailureExpectation.class)
public @interface ExpectedToFail {
    /** The bold title of its entry in docs/known-issues.md, without the last punctuation mark. */
    String issue();

    /** Text that the message of the failure, or of one of its causes, must contain. */
    String with();
}
