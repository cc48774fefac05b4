/** Keeps each notice in its invocation's home until its receiver has taken it. It knows nothing of HTTP or of signatures. */
package dev.driftwood.invocation.notice;
