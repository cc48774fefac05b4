package dev.driftwood.lab.cluster;

import dev.driftwood.lab.host.ControlGroup;
import dev.driftwood.lab.host.Cores;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.network.AddressBlock;
import dev.driftwood.lab.network.Racks;
import dev.driftwood.tooling.CommandException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * {@code lab.json}: all that a later command must know about a lab. Whatever the lab makes on the host is recorded
 * here first, so that {@code down} finds it after a crash.
 *
 * @param cores the cores that are shared out among the nodes
 */
record LabRecord(
        int format,
        Founding founding,
        ClusterSpec spec,
        Cores cores,
        List<Member> members,
        List<NetworkCut> cuts,
        List<ControlGroup> controlGroups) {
    static final int FORMAT = 1;

    /** What is fixed when the folder is first used. */
    record Founding(
            AddressBlock block, int storageNodes, String secret, String token, String accessKey, String secretKey) {}

    static LabRecord found(ClusterSpec spec) {
        String accessKey = "DW" + randomHex(9).toUpperCase(Locale.ROOT);
        var founding = new Founding(
                AddressBlock.unused(), spec.storage(), randomHex(32), randomHex(24), accessKey, randomHex(20));
        return new LabRecord(FORMAT, founding, spec, Cores.allowed(), List.of(), List.of(), List.of());
    }

    AddressBlock block() {
        return founding.block();
    }

    int count(Role role) {
        return (int) members.stream().filter(member -> member.role() == role).count();
    }

    LabRecord withSpec(ClusterSpec wanted, Cores shared) {
        return new LabRecord(format, founding, wanted, shared, members, cuts, controlGroups);
    }

    /** With one more node, in the next rack in turn. */
    LabRecord withNode(Role role) {
        return withNode(role, spec.rackNames().get(members.size() % spec.racks()));
    }

    LabRecord withNode(Role role, String rack) {
        if (members.size() == AddressBlock.MAX_NODES || !spec.rackNames().contains(rack)) {
            throw new CommandException("no room for a node in " + rack + "; the racks are " + spec.rackNames());
        }
        var member = new Member(role.nodeName(count(role)), role, rack, members.size());
        return new LabRecord(format, founding, spec, cores, plus(members, member), cuts, controlGroups);
    }

    LabRecord withCut(NetworkCut cut) {
        return new LabRecord(format, founding, spec, cores, members, plus(cuts, cut), controlGroups);
    }

    LabRecord withoutCuts() {
        return new LabRecord(format, founding, spec, cores, members, List.of(), controlGroups);
    }

    LabRecord withControlGroup(ControlGroup group) {
        return new LabRecord(format, founding, spec, cores, members, cuts, plus(controlGroups, group));
    }

    LabRecord withoutControlGroups() {
        return new LabRecord(format, founding, spec, cores, members, cuts, List.of());
    }

    private static <T> List<T> plus(List<T> list, T more) {
        return Stream.concat(list.stream(), Stream.of(more)).distinct().toList();
    }

    private static String randomHex(int bytes) {
        byte[] random = new byte[bytes];
        new SecureRandom().nextBytes(random);
        return HexFormat.of().formatHex(random);
    }

    Cores coresOf(Member member) {
        Integer each = spec.cores();
        return each == null ? cores : cores.share(member.number(), each);
    }

    ExternalCommand onMachineOf(Member member, ExternalCommand program) {
        ExternalCommand pinned =
                spec.cores() == null ? program : program.inside(coresOf(member).pinning());
        return spec.uplink() == null ? pinned : pinned.inside(new Racks(block()).entering(member.number()));
    }
}
