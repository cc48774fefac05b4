/** Finds failed invocations and failing notices by their time. It knows nothing of why they failed. */
package dev.driftwood.invocation.failure;
