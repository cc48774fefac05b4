/**
 * One run of a function, from node to node: the effect handler, and what it hands to the commit.
 * Start with {@link dev.driftwood.invocation.attempt.EffectHandler}. It knows no sockets and no threads.
 */
package dev.driftwood.invocation.attempt;
