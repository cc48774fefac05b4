/**
 * Calls between nodes, over one authenticated port each. It knows nodes' ids and addresses, and nothing of the map,
 * consensus or what the calls mean. Start at {@link dev.driftwood.net.transport.Transport}.
 */
package dev.driftwood.net.transport;
