package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.wire.OwnedValues;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a run has seen of its own inputs. Every host call that reveals an argument, the time or a random byte says so
 * here first. A call that did not would let one invocation's data into a state that other invocations resume.
 */
final class InputAccessLog {
    /** These bound the log. A look beyond them is recorded as a look at all the arguments, which implies it. */
    private static final int MAX_LOOKS = 64;

    private static final int MAX_POINTER_CHARS = 256;

    private final EffectSuspender effects;
    private final boolean pauses;
    private List<OwnInputQuery> seen;
    private boolean isForbidden;

    InputAccessLog(EffectSuspender effects, OwnedValues owned) {
        this.effects = effects;
        this.pauses = owned.getPausesAtLooks();
        this.seen = owned.getLooksList().stream().map(OwnInputQuery::parse).toList();
    }

    /** In the order in which they were first made. */
    List<OwnInputQuery> seen() {
        return seen;
    }

    OwnedValues.Builder addTo(OwnedValues.Builder owned) {
        seen.forEach(look -> owned.addLooks(look.toString()));
        return owned.setPausesAtLooks(pauses);
    }

    /** Notes the look, but first suspends the host call if the run is to pause. The call must have changed nothing yet. */
    void pauseBefore(OwnInputQuery look) {
        OwnInputQuery recorded = bounded(look);
        if (pauses && !effects.isTask() && isNew(recorded)) {
            effects.pauseBefore(recorded);
        }
        note(look);
    }

    void forbidAll() {
        isForbidden = true;
    }

    void suspendIfForbidden(OwnInputQuery look) {
        if (isForbidden) {
            throw new HostCallInterruption.Suspension(new Effect.Look(look));
        }
    }

    /** In a start-up this suspends the host call, which must therefore be one that may yield and can be repeated. */
    void note(OwnInputQuery look) {
        suspendIfForbidden(look);
        OwnInputQuery recorded = bounded(look);
        if (isNew(recorded)) {
            seen = Stream.concat(seen.stream(), Stream.of(recorded)).toList();
        }
    }

    private OwnInputQuery bounded(OwnInputQuery look) {
        boolean fits = seen.size() < MAX_LOOKS && look.pointer().length() <= MAX_POINTER_CHARS;
        return fits || seen.contains(look) || look.equals(OwnInputQuery.ENTROPY) ? look : OwnInputQuery.ALL_ARGUMENTS;
    }

    private boolean isNew(OwnInputQuery look) {
        return !seen.contains(look)
                && (look.equals(OwnInputQuery.ENTROPY) || !seen.contains(OwnInputQuery.ALL_ARGUMENTS));
    }
}
