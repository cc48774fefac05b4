/**
 * Runs functions: pausing and resuming them, holding them to their limits, and turning a paused one into bytes and
 * back. {@code FunctionRuntime} is the way in, and {@code FunctionRun} is the heart.
 */
package dev.driftwood.continuation.run;
