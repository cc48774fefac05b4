/**
 * Admission control: how fast a node lets work in, and whose work it refuses. It knows which flow a request belongs to,
 * what it costs and how long such requests queue. It must not know what a request does.
 */
package dev.driftwood.base.load;
