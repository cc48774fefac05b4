package dev.driftwood.replication.witness;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.wire.Ledger;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Who a disk's witnesses are, and when they change. Guarded by the {@link WitnessReporter}'s lock. */
final class WitnessMembership {
    private final WitnessEnvironment node;
    private final WitnessRoundSender sender;
    private final Supplier<Set<NodeId>> goneForGood;
    private WitnessConfiguration configuration;
    private WitnessConfiguration synced;

    /** The candidates that it may do without, until it has witnesses again. */
    private Set<NodeId> dispensable = Set.of();

    private @Nullable WitnessSelector selector;

    WitnessMembership(
            WitnessEnvironment node, Ledger saved, WitnessRoundSender sender, Supplier<Set<NodeId>> goneForGood) {
        this.node = node;
        this.sender = sender;
        this.goneForGood = goneForGood;
        configuration = WitnessConfiguration.decode(saved);
        synced = configuration;
    }

    /** What the next round that writes the ledger will write. */
    WitnessConfiguration next() {
        return configuration;
    }

    WitnessConfiguration synced() {
        return synced;
    }

    void noteSynced(WitnessConfiguration written) {
        synced = written;
    }

    void noteConfirmed(WitnessConfiguration ofRound) {
        configuration = configuration.afterConfirmationOf(ofRound);
        synced = synced.afterConfirmationOf(ofRound);
    }

    void abandon() {
        configuration = configuration.abandoned();
    }

    void dispenseWithCandidates() {
        dispensable = Set.copyOf(new WitnessSelector(node.self(), node.map()).candidates());
    }

    Set<NodeId> excused() {
        return dispensable.isEmpty() || !configuration.current().isEmpty()
                ? goneForGood.get()
                : Stream.concat(dispensable.stream(), goneForGood.get().stream())
                        .collect(Collectors.toSet());
    }

    /** The witnesses that cannot be reached, if a round needs any of them. */
    List<NodeId> missed(long lastRound) {
        Predicate<NodeId> isReachable = witness -> sender.link(witness).direct.isWorking(node.nanoTime())
                || sender.link(witness).confirmed >= Math.max(1, lastRound - 1);
        return configuration.isWriteQuorum(isReachable, excused())
                ? List.of()
                : configuration.audience(node.map()).keySet().stream()
                        .filter(isReachable.negate())
                        .toList();
    }

    /** A candidate is present once it answers, and remains so until it has been silent for long. */
    void reconsider(boolean isVouchedFor) {
        if (selector == null || selector.epoch() != node.map().epoch()) {
            selector = new WitnessSelector(node.self(), node.map());
            configuration = configuration.withCandidates(selector.candidates());
        }
        if (!isVouchedFor) {
            sender.excuseAbsences();
        }
        // With no lease, a change would only add to the witnesses that must answer.
        if (isVouchedFor || configuration.current().isEmpty()) {
            Stream<NodeId> absent = selector.candidates().stream()
                    .filter(each -> isPresent(each) ? sender.link(each).isAbsent(node.nanoTime()) : !isAnswering(each));
            WitnessQuorum next = selector.without(
                    Stream.concat(absent, goneForGood.get().stream()).collect(Collectors.toSet()));
            configuration = configuration.switchedTo(next, this::isAnswering);
        }
        if (!configuration.current().isEmpty()) {
            dispensable = Set.of();
        }
        sender.forgetAllBut(configuration.audience(node.map()).keySet());
    }

    boolean isPresent(NodeId candidate) {
        return configuration.current().members().contains(candidate)
                && !configuration.current().absent().contains(candidate);
    }

    boolean isAnswering(NodeId witness) {
        return sender.link(witness).isAnsweringByEitherRoute(node.nanoTime());
    }
}
