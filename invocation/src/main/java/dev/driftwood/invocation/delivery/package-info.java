/**
 * What a home's commands do to the events of triggers and to notices. It runs in the log, so it knows no clock, socket or disk.
 */
package dev.driftwood.invocation.delivery;
