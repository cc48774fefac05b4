package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.host.HostCallInterruption.Failure;
import dev.driftwood.continuation.wire.LookUp;
import dev.driftwood.continuation.wire.LookUp.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What WASI's calls ask about the store's names. One call may need several answers, and is repeated for each, so the
 * answers are remembered until it returns.
 */
final class ObjectNameLookUps {
    /** More than any one call makes. */
    private static final int MAX_REMEMBERED = 16;

    /** Libraries try these unasked, and do without them. So outside the grants they are missing, and end no function. */
    private static final Set<String> SYSTEM_NAMES =
            Set.of("dev/random", "dev/urandom", "etc/localtime", "usr/tmp", "var/tmp");

    /** What is known of a key. The function's grants may keep it from knowing. */
    record ObjectStatus(LookUp answer) {
        /** Null if it is missing. A function that may not know fails. */
        EffectAnswer.@Nullable Found orFail() {
            requirePermitted(answer);
            return ifPermitted();
        }

        /** Null if it is missing, or if the function may not know. */
        EffectAnswer.@Nullable Found ifPermitted() {
            return answer.getFound()
                    ? new EffectAnswer.Found(answer.getVersion(), answer.getSize(), answer.getModifiedMillis())
                    : null;
        }

        boolean isHidden() {
            return answer.hasRejected();
        }

        boolean isSurelyMissing() {
            return !answer.getFound() && !answer.hasRejected();
        }
    }

    /** @param markerVersion of the object that is named like the folder with its slash, or zero if there is none */
    record FolderStatus(boolean exists, boolean hasEntries, long markerVersion) {}

    private final HostState environment;
    private final List<LookUp> remembered;

    ObjectNameLookUps(HostState environment, List<LookUp> remembered) {
        HostState.requireSound(
                remembered.size() <= MAX_REMEMBERED && remembered.stream().allMatch(lookUp -> lookUp.getSize() >= 0),
                "the look-ups");
        this.environment = environment;
        this.remembered = new ArrayList<>(remembered);
    }

    List<LookUp> toWire() {
        return remembered;
    }

    void forget() {
        remembered.clear();
    }

    /** The file is the one that the look-up concerns, if any, and is not saved first. */
    ObjectStatus open(String key, @Nullable Inode concerned) {
        environment.writeBehind.beforeEffect(concerned);
        return new ObjectStatus(ask(Kind.OPEN, new Effect.Open(key)));
    }

    ObjectStatus stat(String key, @Nullable Inode concerned) {
        environment.writeBehind.beforeEffect(concerned);
        return new ObjectStatus(ask(Kind.STAT, new Effect.Stat(key)));
    }

    /** A folder that the function may not see does not exist. */
    FolderStatus folder(String name) {
        environment.writeBehind.beforeEffect(null);
        LookUp answer = ask(Kind.FOLDER, Effect.List.startOf(name + "/"));
        return new FolderStatus(answer.getFound(), answer.getSize() > 0, answer.getVersion());
    }

    /** No function can create or remove a bucket, so this need not wait for any file to be saved. */
    boolean isBucket(String name) {
        return ask(Kind.EXISTENCE, Effect.List.anyIn(name + "/")).getFound();
    }

    /** Unlike {@link #folder}, this needs no shard but one that has a key in the folder, if there is such a key. */
    boolean isFolder(String name) {
        environment.writeBehind.beforeEffect(null);
        return ask(Kind.EXISTENCE, Effect.List.anyIn(name + "/")).getFound();
    }

    private LookUp ask(Kind kind, Effect effect) {
        for (LookUp known : remembered) {
            if (known.getKind() == kind && known.getKey().equals(effect.key())) {
                return known;
            }
        }
        var lookUp = LookUp.newBuilder().setKind(kind).setKey(effect.key());
        switch (environment.effects.attempt(effect)) {
            case EffectAnswer.Found(long version, long size, long modifiedMillis) ->
                lookUp.setFound(true).setVersion(version).setSize(size).setModifiedMillis(modifiedMillis);
            case EffectAnswer.Listing(var entries) ->
                entries.forEach(entry -> {
                    if (entry.key().equals(effect.key())) {
                        lookUp.setFound(true).setVersion(entry.version());
                    } else {
                        lookUp.setFound(true).setSize(1);
                    }
                });
            case EffectAnswer.Rejected(var why) when !SYSTEM_NAMES.contains(effect.key()) -> lookUp.setRejected(why);
            default -> {}
        }
        remembered.add(lookUp.build());
        return remembered.getLast();
    }

    private static void requirePermitted(LookUp answer) {
        if (answer.hasRejected()) {
            throw new Failure(Failed.REJECTED, answer.getRejected());
        }
    }
}
