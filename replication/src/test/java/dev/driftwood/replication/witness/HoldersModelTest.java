package dev.driftwood.replication.witness;

import static dev.driftwood.replication.witness.HoldersModel.HOLDERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.replication.witness.HoldersModel.Fate;
import dev.driftwood.replication.witness.HoldersModel.Faults;
import dev.driftwood.replication.witness.HoldersModel.Rule;
import dev.driftwood.replication.witness.HoldersModel.Write;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Searches every state of the {@link HoldersModel}, for each shape of quorum that a cluster of any size has. */
class HoldersModelTest {
    private static final List<HoldersModel> CLUSTERS = List.of(
            new HoldersModel(3, 1, true, Rule.HOLDERS),
            new HoldersModel(4, 2, true, Rule.HOLDERS),
            new HoldersModel(5, 2, true, Rule.HOLDERS),
            new HoldersModel(5, 3, true, Rule.HOLDERS),
            new HoldersModel(6, 3, false, Rule.HOLDERS));

    @Test
    void faultsThatLoseAWriteAlsoLoseOneUnderRoundsWithSomeChoiceOfWitnesses() {
        assertThat(newLoss(Rule.HOLDERS)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"ROUNDS", "HOLDERS"})
    void eachPartOfTheRuleIsNeeded(Rule broken) {
        assertThat(newLoss(broken)).isPresent();
    }

    @Test
    void oneOldDiskLosesNothingWhoeverIsSilent() {
        for (HoldersModel cluster : CLUSTERS) {
            List<Write> writes = cluster.savedWrites();
            assertThat(cluster.everyFault()
                            .filter(faults -> Integer.bitCount(faults.that(Fate::forgets)) == 1)
                            .filter(faults -> writes.stream().anyMatch(write -> cluster.loses(write, faults))))
                    .isEmpty();
        }
    }

    @Test
    void aMajorityWaitsWhereRoundsWouldNotInOnlyTwoCases() {
        Set<String> cases = new TreeSet<>();
        List<Write> writes = HoldersModel.unfinishedWrites();
        for (HoldersModel cluster : CLUSTERS) {
            HoldersModel rounds = cluster.under(Rule.ROUNDS);
            cluster.everyFault()
                    .filter(faults -> faults.that(fate -> fate.forgets() && fate != Fate.REBOOTS_ON_A_COPY) == 0)
                    .forEach(faults -> {
                        for (Write write : writes) {
                            for (int up : List.of(0b011, 0b101, 0b110, HOLDERS)) {
                                if ((up & faults.silent()) == 0
                                        && rounds.canElect(up, write, faults)
                                        && !cluster.canElect(up, write, faults)) {
                                    cases.add(reasonForWait(cluster, up, write, faults));
                                }
                            }
                        }
                    });
        }
        assertThat(cases)
                .containsExactly(
                        "a copy in a large cluster lacks a peer", "a holder told of an entry and left with it");
    }

    private static String reasonForWait(HoldersModel cluster, int up, Write write, Faults faults) {
        int copies = faults.that(fate -> fate == Fate.REBOOTS_ON_A_COPY);
        int logs = HoldersModel.logs(write, faults);
        if ((logs & up) == 0 && (logs & ~faults.silent()) != 0) {
            return "a holder told of an entry and left with it";
        }
        boolean copyLacksAPeer = (up & copies) != 0 && (faults.silent() & HOLDERS) != 0;
        return copyLacksAPeer && cluster.writeQuorum() > 2
                ? "a copy in a large cluster lacks a peer"
                : "%s %s %s".formatted(cluster, write, faults);
    }

    /** Rounds may have any nodes as witnesses, the holders included. A node that answers may as well be taken for silent. */
    private static Optional<String> newLoss(Rule rule) {
        for (HoldersModel sound : CLUSTERS) {
            HoldersModel cluster = sound.under(rule);
            var rounds = new HoldersModel(cluster.nodes(), cluster.writeQuorum(), true, Rule.ROUNDS);
            List<Write> writes = cluster.savedWrites();
            List<Write> writesByRounds = rounds.savedWrites();
            Optional<Faults> found = cluster.everyFault()
                    .filter(faults -> writes.stream().anyMatch(write -> cluster.loses(write, faults)))
                    .filter(faults -> HoldersModel.subsetsOf(faults.silent())
                            .mapToObj(silent -> new Faults(faults.fates(), silent))
                            .noneMatch(fewer -> writesByRounds.stream().anyMatch(write -> rounds.loses(write, fewer))))
                    .findFirst();
            if (found.isPresent()) {
                return Optional.of(cluster + " " + found.get());
            }
        }
        return Optional.empty();
    }
}
