package dev.driftwood.cluster.membership;

import dev.driftwood.cluster.membership.wire.Absentees;
import dev.driftwood.cluster.membership.wire.SyncReply;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the status says of files, of which the map knows nothing.
 *
 * @param stillNeeded the draining nodes that no group names, but that may have the last copy of a file, and why
 * @param lost for each node, the files that it lacks and that no storage node has
 */
record MissingFileCounts(Map<NodeId, String> stillNeeded, Map<NodeId, Integer> lost) {
    static final MissingFileCounts ALL_WHOLE = new MissingFileCounts(Map.of(), Map.of());

    /** The nodes whose drain is over as far as the map can tell. */
    static List<Member> emptiedIn(ClusterMap map) {
        return map.members().stream()
                .filter(member -> member.draining()
                        && !member.lost()
                        && map.groupsOn(member.id()).isEmpty())
                .toList();
    }

    /** @param replies of those emptied nodes that answer. One that is dead, or whose disk is, can be done without if nobody else is looking for a file */
    static MissingFileCounts of(ClusterMap map, Map<Member, SyncReply> replies, Absentees rollCall) {
        var stillNeeded = new HashMap<NodeId, String>();
        for (Member leaver : emptiedIn(map)) {
            SyncReply reply = replies.get(leaver);
            if (reply != null && !reply.getFilesAreSpare()) {
                stillNeeded.put(leaver.id(), "the other holders have yet to confirm each of its files");
            } else if ((reply == null ? leaver.role() == Role.STORAGE : reply.getLacksFiles())
                    && mayOthersLackFiles(leaver, rollCall)) {
                stillNeeded.put(
                        leaver.id(),
                        "it or one of its disks does not answer, and may have files that the other holders lack");
            }
        }
        var lost = new HashMap<NodeId, Integer>();
        rollCall.getLostFilesMap().forEach((node, files) -> lost.put(NodeId.parse(node), files));
        return new MissingFileCounts(stillNeeded, lost);
    }

    private static boolean mayOthersLackFiles(Member leaver, Absentees rollCall) {
        return !rollCall.getConclusive()
                || !rollCall.getLackingFilesList().stream().allMatch(leaver.id().toString()::equals);
    }
}
