package dev.driftwood.gateway.api;

import dev.driftwood.base.Deadline;
import dev.driftwood.cluster.membership.AlreadyFoundedException;
import dev.driftwood.cluster.membership.DrainResult;
import dev.driftwood.cluster.membership.FormatUpgrade;
import dev.driftwood.cluster.membership.Membership;
import dev.driftwood.gateway.api.Endpoint.Audience;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.witness.WitnessAdmin;
import dev.driftwood.store.object.ObjectName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** For operators: founding the cluster, its state, where an object lives, splitting its shard, and draining or trusting nodes. */
public record ClusterEndpoints(Membership membership, MapCache maps, Groups groups, WitnessAdmin witnesses) {
    private static final Duration FOUNDING_WAIT = Duration.ofSeconds(15);
    private static final Duration ELECTION_WAIT = Duration.ofSeconds(4);

    /** @param leader null while the shard has none */
    record Replicas(List<String> nodes, @Nullable String leader) {}

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("cluster", "GET", "/v1/cluster", _ -> Json.response(200, membership.status()))
                        .openTo(Audience.MONITORS),
                Endpoint.of("init", "POST", "/v1/cluster/init", _ -> found()),
                Endpoint.of("finish_upgrade", "POST", "/v1/cluster/upgrade", _ -> finishUpgrade()),
                Endpoint.of("drain", "POST", "/v1/nodes/{name}/drain", call -> drain(call.variable())),
                Endpoint.of("cancel_drain", "DELETE", "/v1/nodes/{name}/drain", call -> cancelDrain(call.variable())),
                Endpoint.of("trust", "POST", "/v1/nodes/{names}/trust", call -> trust(call.variable())),
                Endpoint.of("split", "POST", "/v1/objects/{name}/split", call -> split(call.variable())),
                Endpoint.of("replicas", "GET", "/v1/objects/{name}/replicas", call -> replicas(call.variable()))
                        .openTo(Audience.READERS));
    }

    private Response found() throws RequestFailure {
        try {
            List<String> storage = membership
                    .found(Deadline.after(FOUNDING_WAIT))
                    .orElseThrow(
                            () -> ErrorCode.CLUSTER_EXISTS.because(
                                    "These seeds have a cluster already, which the other nodes join by themselves. Nothing was changed."));
            return Json.response(200, Map.of("storage", storage));
        } catch (AlreadyFoundedException e) {
            throw ErrorCode.CLUSTER_EXISTS.because(String.valueOf(e.getMessage()));
        } catch (NotApplied e) {
            throw ErrorCode.SERVICE_UNAVAILABLE.because("No cluster was founded: " + e.getMessage());
        } catch (OutcomeUnknown e) {
            throw ErrorCode.OUTCOME_UNKNOWN.because(
                    "The cluster may have been founded, and it is safe to ask again: " + e.getMessage());
        }
    }

    private Response finishUpgrade() throws RequestFailure {
        try {
            FormatUpgrade.Outcome outcome = membership.upgrade().finish(Api.deadline());
            if (!outcome.heldBackBy().isEmpty()) {
                throw ErrorCode.TOO_FEW_NODES.because(
                        "Nothing was changed. These nodes do not answer, or run a release that lacks format V%d: %s. Start them on the new release, or drain and stop them."
                                .formatted(outcome.format(), String.join(", ", outcome.heldBackBy())));
            }
            return Json.response(200, Map.of("format", outcome.format()));
        } catch (GroupFailure e) {
            throw ErrorCode.OUTCOME_UNKNOWN.because(
                    "The upgrade is not finished, and some nodes may no longer be able to go back. Ask again: "
                            + e.getMessage());
        }
    }

    /** A key has its shard whether or not it has been written. */
    private Response replicas(String object) throws RequestFailure {
        ClusterMap map = maps.current();
        ShardId shard = map.shardFor(ObjectName.parse(object).toString());
        if (!map.isFounded()) {
            throw ErrorCode.SERVICE_UNAVAILABLE.because("This node has not found its cluster yet.");
        }
        List<String> nodes = map.holders(shard).stream()
                .filter(node ->
                        map.member(node).filter(member -> !member.lost()).isPresent())
                .map(NodeId::name)
                .toList();
        Optional<NodeId> leader = groups.askForLeader(shard, Deadline.after(ELECTION_WAIT));
        return Json.response(200, new Replicas(nodes, leader.map(NodeId::name).orElse(null)));
    }

    private Response split(String object) throws RequestFailure {
        ShardId shard = maps.current().shardFor(ObjectName.parse(object).hash());
        try {
            groups.split(shard, Api.deadline());
            return Json.response(202, Map.of("splitting", shard.toString()));
        } catch (NotApplied e) {
            throw ErrorCode.SERVICE_UNAVAILABLE.because("The split of " + shard + " has not begun: " + e.getMessage());
        } catch (OutcomeUnknown e) {
            throw ErrorCode.OUTCOME_UNKNOWN.because(
                    "The split may have begun. Asking again may split a half of it too.");
        }
    }

    private Response trust(String names) throws RequestFailure {
        var nodes = new ArrayList<NodeId>();
        for (String name : names.split(",", -1)) {
            nodes.add(maps.current()
                    .memberNamed(name)
                    .orElseThrow(() -> ErrorCode.NO_SUCH_NODE.because("The cluster has no node named " + name + "."))
                    .id());
        }
        var trusted = new ArrayList<String>();
        Deadline deadline = Api.deadline();
        for (NodeId node : nodes) {
            try {
                if (witnesses.trustDiskOf(node, deadline)) {
                    trusted.add(node.name());
                }
            } catch (CallFailed e) {
                boolean changedNothing = trusted.isEmpty() && !e.mayHaveRun();
                throw (changedNothing ? ErrorCode.SERVICE_UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN)
                        .because("%s does not answer, so those named after it were not asked. Trusted so far: %s."
                                .formatted(node.name(), trusted));
            }
        }
        return Json.response(200, Map.of("trusted", trusted));
    }

    private static RequestFailure noSuchNode(String node) {
        return ErrorCode.NO_SUCH_NODE.because("The cluster has no node named " + node + ".");
    }

    private Response cancelDrain(String node) throws RequestFailure {
        try {
            if (membership.cancelDrain(node, Api.deadline()) == DrainResult.NO_SUCH_NODE) {
                throw noSuchNode(node);
            }
            return Json.response(200, Map.of("cancelled", node));
        } catch (NotApplied e) {
            throw ErrorCode.SERVICE_UNAVAILABLE.because("The drain goes on: " + e.getMessage());
        } catch (OutcomeUnknown e) {
            throw ErrorCode.OUTCOME_UNKNOWN.because("The drain may have been cancelled. It is safe to ask again.");
        }
    }

    private Response drain(String node) throws RequestFailure {
        try {
            return switch (membership.drain(node, Api.deadline())) {
                case ACCEPTED -> Json.response(202, Map.of("draining", node));
                case NO_SUCH_NODE -> throw noSuchNode(node);
                case TOO_FEW_NODES ->
                    throw ErrorCode.TOO_FEW_NODES.because("Its replicas would have nowhere to go. Add a node first.");
            };
        } catch (NotApplied e) {
            throw ErrorCode.SERVICE_UNAVAILABLE.because("The drain has not begun: " + e.getMessage());
        } catch (OutcomeUnknown e) {
            throw ErrorCode.OUTCOME_UNKNOWN.because("The drain may have begun. It is safe to ask again.");
        }
    }
}
