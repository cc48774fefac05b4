package dev.driftwood.invocation.placement;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;

/** Places by whichever policy was chosen last, so that policies can be compared on one warm cluster. */
public final class SwitchablePlacement implements Placement {
    private final ClusterLoadView clusterLoadView;
    private volatile Placement rule;

    public SwitchablePlacement(PlacementPolicy first, ClusterLoadView clusterLoadView) {
        this.clusterLoadView = clusterLoadView;
        rule = ruleOf(first);
    }

    public void use(PlacementPolicy policy) {
        rule = ruleOf(policy);
    }

    @Override
    public PlacementDecision choose(Effect effect, Continuation rest, AttemptTrace attemptTrace) {
        return rule.choose(effect, rest, attemptTrace);
    }

    private Placement ruleOf(PlacementPolicy policy) {
        return switch (policy) {
            case ADAPTIVE -> new CostBasedPlacement(clusterLoadView);
            case SHIP, PULL, ROUTE -> new FixedPlacement(policy, clusterLoadView);
        };
    }
}
