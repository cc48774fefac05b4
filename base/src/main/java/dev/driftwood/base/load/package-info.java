/**
 * Admission control: how much work a node lets in, and whose work it refuses. It knows which flow a request belongs to,
 * its weight and when it ends. It must not know what a request does.
 */
package dev.driftwood.base.load;
