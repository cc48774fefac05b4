package dev.driftwood.net.tls;

import java.nio.file.Path;

/**
 * The three PEM files that a node needs for TLS.
 *
 * @param authority the certificates that may sign a peer's. Two let a cluster change its authority node by node
 * @param certificate this node's, with its name as the common name, followed by any intermediate ones
 */
public record NodeCertificate(Path authority, Path certificate, Path key) {}
