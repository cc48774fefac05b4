/**
 * The background work by which homes learn what a revival has lost. Its only hook in their state machine is
 * {@link dev.driftwood.invocation.home.RevivalLedger}, and a call that no revival concerns meets none of it but one check of its record.
 */
package dev.driftwood.invocation.revival;
