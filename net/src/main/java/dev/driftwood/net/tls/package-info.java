/** A cluster's certificates: making them, and turning them into TLS for peers and for clients. It opens no socket. */
package dev.driftwood.net.tls;
