/** Signs notices and posts them, only to the hosts that the owner has listed. */
package dev.driftwood.gateway.notice;
