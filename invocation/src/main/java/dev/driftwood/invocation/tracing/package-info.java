/**
 * Shows operators where calls went and where their time did. The hops that an ended invocation's record already holds are exported
 * as OpenTelemetry spans, and no class of that SDK is loaded unless an endpoint is set.
 */
package dev.driftwood.invocation.tracing;
