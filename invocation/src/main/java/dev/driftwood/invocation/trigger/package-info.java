/**
 * Triggers: their definitions, and the dispatcher that turns the events in each shard's outbox into invocations. Nothing
 * here bears on exactly-once, which {@code TriggerDeliveries} enforces in the log. It knows nothing of HTTP.
 */
package dev.driftwood.invocation.trigger;
