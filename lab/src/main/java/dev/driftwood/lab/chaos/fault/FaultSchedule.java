package dev.driftwood.lab.chaos.fault;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Rounds of faults, dealt from a shuffled deck so that every kind comes up before any comes twice. */
final class FaultSchedule {
    private static final int MOST_AT_ONCE = 3;

    private final List<FaultKind> kinds;
    private final SplittableRandom random;
    private final List<FaultKind> deck = new ArrayList<>();

    /** @param seed decides its victims and its times */
    record Card(FaultKind kind, long seed) {}

    FaultSchedule(Set<FaultKind> kinds, long seed) {
        this.kinds = kinds.stream().sorted().toList();
        this.random = new SplittableRandom(seed);
    }

    /** One fault, or a few that overlap. */
    List<Card> nextRound() {
        if (deck.isEmpty()) {
            // Splits are in every round anyway, so their own card comes last.
            kinds.stream().filter(kind -> kind != FaultKind.SPLIT).forEach(deck::add);
            Collections.shuffle(deck, random);
            kinds.stream().filter(kind -> kind == FaultKind.SPLIT).forEach(deck::add);
        }
        int wanted = random.nextInt(1, MOST_AT_ONCE + 1);
        var round = new ArrayList<Card>();
        for (FaultKind kind : List.copyOf(deck)) {
            if (round.size() < wanted && round.stream().allMatch(card -> kind.mixesWith(card.kind()))) {
                round.add(new Card(kind, random.nextLong()));
                deck.remove(kind);
            }
        }
        return round;
    }
}
