package dev.driftwood.replication.witness;

import dev.driftwood.net.identity.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Says why a node waits for its witnesses, and what ends that, in an operator's words. */
final class WitnessWaitAdvice {
    private WitnessWaitAdvice() {}

    /** @param refusalOf why a witness that is running cannot be asked */
    static String of(NodeId self, WitnessWait wait, Function<NodeId, Optional<String>> refusalOf) {
        String trust = "run `driftwood trust --not-restored " + self.name() + "`.";
        String refused = wait.silent().stream()
                .flatMap(witness ->
                        refusalOf
                                .apply(witness)
                                .map(why -> witness.name() + " runs another release: " + why + ".")
                                .stream())
                .collect(Collectors.joining(" "));
        if (!refused.isEmpty()) {
            return refused;
        }
        if (wait.silent().equals(List.of(self))) {
            return "Its disk is a copy, and no other node knows of a later one. If every storage node was restored or copied on purpose, "
                    + trust;
        }
        return "Not answering: %s. Start them. If they are gone for good, and this disk was not restored from a copy, %s"
                .formatted(String.join(", ", wait.silentNames()), trust);
    }
}
