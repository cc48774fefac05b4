package dev.driftwood.replication.replica;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.revival.Revival;
import dev.driftwood.replication.wire.CopyEntry;
import dev.driftwood.replication.wire.Fence;
import dev.driftwood.replication.wire.NodeInventory;
import dev.driftwood.replication.wire.Restart;
import dev.driftwood.replication.wire.RevivalRecord;
import dev.driftwood.replication.wire.RollCall;
import dev.driftwood.replication.wire.RollCallReply;
import dev.driftwood.replication.witness.RevivalBanCheck;
import dev.driftwood.replication.witness.WitnessProtocol;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in a {@link Revival}. Its steps take turns with every other change to the node's replicas. */
public final class RevivalService {
    private static final Logger log = LoggerFactory.getLogger(RevivalService.class);
    private static final Rpc<Empty, Empty> BANNED =
            Rpc.of("revival.banned", TrafficClass.CONTROL, Empty.parser(), Empty.parser());
    private static final Duration NOTICE_TIMEOUT = Duration.ofSeconds(2);

    /** A node that has just rebooted may first have to outwait a lease. */
    private static final Duration CHECK_TIMEOUT = WitnessProtocol.LEASE.multipliedBy(2);

    private static final int FORMAT = 1;

    private final ReplicaHost host;
    private final LocalReplicas replicas;
    private final ReplicaCopyInventory copies;
    private final CopyVerifier verifier = new CopyVerifier();
    private final MonotonicClock clock;

    /** In the data folder, so that it outlasts this member. */
    private final ChecksummedFile file;

    private final Set<NodeId> beingTold = ConcurrentHashMap.newKeySet();
    private volatile RevivalRecord latest = RevivalRecord.getDefaultInstance();
    private volatile Set<NodeId> banned = Set.of();

    /** The banned are refused from now on. */
    public RevivalService(ReplicaHost host, LocalReplicas replicas, MonotonicClock clock) throws IOException {
        this.clock = clock;
        this.host = host;
        this.replicas = replicas;
        this.copies = new ReplicaCopyInventory(host, replicas);
        this.file = new ChecksummedFile(host.identity().dataDir().resolve("revival"), FORMAT);
        adopt(RevivalRecord.parseFrom(file.read().orElse(new byte[0])));
        file.mend();
        host.transport().refuseCallsFrom(this::turnsAway, RevivalBanCheck.IS_BANNED);
        host.transport().serve(RevivalBanCheck.IS_BANNED, (_, caller) -> BoolValue.of(banned.contains(caller.node())));
    }

    public Set<NodeId> banned() {
        return banned;
    }

    public void serve() {
        host.transport().serve(Revival.ROLL_CALL, (call, _) -> answer(call));
        host.transport().serve(Revival.INVENTORY, (_, caller) -> {
            awaitCheckOfDisk(caller.deadline());
            return inventory();
        });
        host.transport().serve(Revival.VERIFY, (copy, _) -> BoolValue.of(isSound(copy)));
        host.transport().serve(Revival.FENCE, (order, _) -> fence(order));
        host.transport().serve(Revival.RESTART, (order, caller) -> restart(order, caller.deadline()));
        host.transport().serve(BANNED, (_, caller) -> {
            host.identity().retire(caller.node() + " says that a revival has given it up for good");
            return Empty.getDefaultInstance();
        });
    }

    /** A banned member that turns up is told so. It retires, which keeps its copies, and joins as a new one. */
    private boolean turnsAway(NodeId caller) {
        if (!banned.contains(caller)) {
            return false;
        }
        if (beingTold.add(caller)) {
            Thread.startVirtualThread(() -> {
                Deadline deadline = Deadline.after(clock, NOTICE_TIMEOUT);
                try {
                    host.transport().call(caller, BANNED, Empty.getDefaultInstance(), deadline);
                } catch (CallFailed e) {
                    log.debug("{} is banned, and is told at a later call: {}", caller, e.getMessage());
                    var _ = deadline.pause(Transport.REDIAL_PAUSE);
                }
                beingTold.remove(caller);
            });
        }
        return true;
    }

    private RollCallReply answer(RollCall call) throws Refused {
        ClusterMap map = host.maps().current();
        if (map.isFounded() && map.cluster() != call.getCluster()) {
            throw new Refused("this node belongs to another cluster");
        }
        RollCallReply.Builder reply =
                RollCallReply.newBuilder().setNode(host.self().toString()).addAllBanned(latest.getBannedList());
        if (map.epoch() > call.getMapEpoch()) {
            reply.setUpdate(host.maps().updateSince(call.getMapEpoch()));
        }
        return reply.build();
    }

    /** A disk that waits for witnesses may just have been trusted, or be about to hear from them. */
    private void awaitCheckOfDisk(Deadline caller) {
        caller.atMost(caller.remaining().dividedBy(2))
                .atMost(CHECK_TIMEOUT)
                .await(() -> replicas.hasOpenedSaved() && isChecked());
    }

    private boolean isChecked() {
        return host.witnesses().isChecked() || !host.witnesses().needsWitnesses();
    }

    private NodeInventory inventory() throws IOException, NotApplied {
        synchronized (replicas) {
            return copies.list()
                    .setNode(host.self().toString())
                    .setEpoch(latest.getEpoch())
                    .setIsChecked(isChecked())
                    .setIsWaitingForWitnesses(host.witnesses().waitingFor().isPresent())
                    .build();
        }
    }

    private boolean isSound(CopyEntry copy) throws IOException, NotApplied {
        List<Path> files;
        synchronized (replicas) {
            files = copies.filesOf(copy);
        }
        // It waits for the disk in native code.
        return CompletableFuture.supplyAsync(
                        () -> verifier.areSound(files, copy.getIsCurrent()),
                        Thread.ofPlatform().daemon().name("verify-copy")::start)
                .join();
    }

    private NodeInventory fence(Fence order) throws IOException, NotApplied, Refused {
        RevivalRecord revival = order.getRevival();
        synchronized (replicas) {
            checkIsFor(order.getNode());
            if (revival.getEpoch() > latest.getEpoch()) {
                file.replace(revival.toByteArray());
                adopt(revival);
            }
            for (int number : order.getGroupsList()) {
                checkIsLatest(revival);
                replicas.replacer().fence(GroupId.of(number), new RecoveryEpoch(revival.getEpoch()));
            }
            if (order.getExcusesWitnesses()) {
                host.witnesses().giveUpOn(bannedBy(revival));
            }
            return inventory();
        }
    }

    private Empty restart(Restart order, Deadline deadline) throws IOException, NotApplied, CallFailed {
        BooleanSupplier isReady =
                () -> host.witnesses().isCleared() && host.witnesses().isVouchedFor();
        deadline.atMost(CHECK_TIMEOUT.multipliedBy(2)).await(isReady);
        if (!isReady.getAsBoolean()) {
            throw new Refused("no witnesses vouch for this disk. `trust` it if it was not restored");
        }
        GroupId group = GroupId.of(order.getGroup());
        synchronized (replicas) {
            checkIsFor(order.getNode());
            checkIsLatest(order.getRevival());
            log.warn(
                    "Reviving {} from {}, at an operator's word. Any later write is lost",
                    group,
                    order.hasSource() ? order.getSource().getFolder() : "nothing");
            replicas.replacer().restart(group, folder -> copies.makeFirstState(order, folder));
        }
        return Empty.getDefaultInstance();
    }

    private void checkIsFor(String node) throws Refused {
        if (!node.equals(host.self().toString())) {
            throw new Refused(host.self() + " has taken its place");
        }
    }

    private void checkIsLatest(RevivalRecord revival) throws Refused {
        if (!revival.equals(latest)) {
            throw new Refused("another revival has begun meanwhile");
        }
    }

    private void adopt(RevivalRecord revival) {
        latest = revival;
        banned = bannedBy(revival);
    }

    private static Set<NodeId> bannedBy(RevivalRecord revival) {
        return revival.getBannedList().stream().map(NodeId::parse).collect(Collectors.toUnmodifiableSet());
    }
}
