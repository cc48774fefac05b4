/**
 * Workflows: functions that commit their continuation, and go on in further invocations. It owns their rows in a home shard, the sending
 * of their steps and their saved states. The effect handler and the commit know nothing of it.
 */
package dev.driftwood.invocation.workflow;
