/**
 * S3 on the object store, addressed by path or by host. What is not supported answers {@code NotImplemented}: no header or parameter that
 * would change a request's meaning is ignored.
 *
 * <p>This package sees only requests that are already authenticated.
 */
package dev.driftwood.gateway.s3;
