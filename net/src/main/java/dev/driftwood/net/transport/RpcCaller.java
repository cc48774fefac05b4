package dev.driftwood.net.transport;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;

/** Who made a call, where it listens, and when it will stop waiting. It has proved that it holds the secret. */
public record RpcCaller(NodeId node, Address address, Deadline deadline) {}
