/**
 * What is left of format V37, in which each write had an intent and took effect at once. Its log entries must apply exactly as they
 * did, since one replica may have applied them before the upgrade and another applies them after it. And the invocations that it
 * left half done must be ended. Nothing else may depend on this package but the wiring of a node.
 */
package dev.driftwood.invocation.home.v37;
