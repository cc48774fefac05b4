package dev.driftwood.lab.chaos.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;

/** One line of {@code history.jsonl}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(Event.Node.class),
    @JsonSubTypes.Type(Event.Call.class),
    @JsonSubTypes.Type(Event.Notice.class),
    @JsonSubTypes.Type(Event.Workflow.class),
    @JsonSubTypes.Type(Event.Incident.class),
    @JsonSubTypes.Type(Event.Placement.class),
    @JsonSubTypes.Type(Event.Saturation.class),
    @JsonSubTypes.Type(Event.Memory.class),
    @JsonSubTypes.Type(Event.Replica.class),
    @JsonSubTypes.Type(Event.Audited.class)
})
public sealed interface Event {
    /** A node that is or was in the cluster. */
    record Node(String name, String role, String rack) implements Event {}

    /** One HTTP exchange, from just before it was sent until just after its reply. */
    record Call(Span span, String node, Request request, Reply reply) implements Event {}

    /** A node posted the outcome of a job's invocation for an object, and the receiver took it or refused it. */
    record Notice(long time, String id, Request.Tally about, String state, boolean taken) implements Event {}

    /**
     * What the clients saw of one workflow, from its first start until the audit.
     *
     * @param endings each different end that was reported: a state, with the result or the error
     * @param linesAtFirstEnding how long its log was once an end had been reported
     * @param lines its log at the audit
     */
    record Workflow(
            Span span,
            String id,
            boolean wasAccepted,
            boolean mayBeCancelled,
            List<String> endings,
            int linesAtFirstEnding,
            List<String> lines)
            implements Event {
        public static final String ABSENT = "absent";
    }

    /** Something that a node did by itself and must not, such as dying. */
    record Incident(long time, String node, String what) implements Event {}

    /**
     * Where the replicas were from this time on.
     *
     * @param shards in the order of their hashes, all of which they cover
     */
    record Placement(long time, List<Shard> shards) implements Event {
        /** @param nodes those that hold it, and those that it is moving to */
        public record Shard(long firstHash, List<String> nodes) {}

        public List<String> nodesOf(long hash) {
            return shards.reversed().stream()
                    .filter(shard -> shard.firstHash() <= hash)
                    .findFirst()
                    .orElseThrow()
                    .nodes();
        }
    }

    /** The cores that these nodes may run on were all but fully used, by them or by anything else. */
    record Saturation(Span span, List<String> nodes) implements Event {}

    /** What a node held: on its heap after a full collection, and in all just before it. */
    record Memory(long time, String node, long liveHeapBytes, long residentBytes) implements Event {}

    /**
     * What a member's disk had of a group after the audit, once its log had been applied up to {@code index}. That is
     * the same entry for all the group's replicas, unless this one's log does not reach it.
     *
     * @param entries a digest of all the entries up to there
     * @param rows a digest of each machine's table, by the machine's number
     * @param votersInLog those of the last configuration in its log
     * @param votersInMap those of the newest map, or none if the group was moving
     */
    record Replica(
            String group,
            String member,
            long index,
            long entries,
            Map<Integer, Digest> rows,
            List<String> votersInLog,
            List<String> votersInMap)
            implements Event {}

    /** The faults were over, and in this span every invocation and object was asked for. */
    record Audited(Span span) implements Event {}
}
