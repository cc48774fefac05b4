package dev.driftwood.invocation.attempt;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.overlay.Overlay;
import dev.driftwood.continuation.overlay.ReadSet;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.RequestDigests;
import dev.driftwood.invocation.wire.CaptureProgress;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Dependency;
import dev.driftwood.invocation.wire.Prefix;
import dev.driftwood.invocation.wire.Prefixes;
import dev.driftwood.invocation.wire.RecordedAnswer;
import dev.driftwood.store.object.StoreException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * What a rendition's function has asked the store beyond its source, as a contact sheet asks for its photos. Functions are
 * deterministic, so the rendition is current for exactly as long as the same questions get the same answers.
 *
 * @param functions gives the code that a name stands for now
 */
public record RenditionDependencies(StoreEffects store, Function<String, Optional<Code>> functions) {
    /** They travel with the continuation, and every request for the rendition repeats them all. */
    public static final int MAX_COUNT = 256;

    /** About ten full pages. Beyond it, only digests are kept. */
    private static final int MAX_BYTES_WITH_PAGES = 128 << 10;

    private static final int CHECKED_AT_ONCE = 16;

    /** Asks each question afresh, and with these grants, so a rendition is not current for one who may not read its inputs. */
    public boolean areCurrent(List<Dependency> dependencies, Grants grants) {
        return dependencies.isEmpty()
                || dependencies.stream()
                        .gather(Gatherers.mapConcurrent(
                                CHECKED_AT_ONCE,
                                each -> presentDigestOf(each, grants).equals(each.getAnswerDigest())))
                        .toList()
                        .stream()
                        .allMatch(Boolean::booleanValue);
    }

    /** Whether the attempt would get the answers that the prefix got, from the store and from the renditions that it opened. */
    public boolean wouldAnswerAlike(Prefix prefix, Attempt attempt) {
        return store.wouldAnswerAlike(prefix)
                && areCurrent(
                        prefix.getOpened().getDependenciesList(),
                        Grants.of(attempt.request().getCode()));
    }

    public static void note(Attempt attempt, Effect question, EffectAnswer answer) {
        Dependency.Builder dependency = Dependency.newBuilder().setAnswerDigest(digestOf(answer));
        if (question instanceof Effect.List(var prefix, var after, int limit, boolean asFolder)) {
            dependency
                    .getListingBuilder()
                    .setPrefix(prefix)
                    .setAfter(after)
                    .setLimit(limit)
                    .setAsFolder(asFolder);
            dependency.setPage(ReadSet.pageOf((Effect.List) question, answer));
        } else {
            dependency.setKey(question.key());
        }
        attempt.dependOn(
                CaptureProgress.newBuilder().addDependencies(dependency).build());
    }

    /** @param code absent if there is no such function, or the caller may not invoke it */
    public static Dependency onFunction(String name, Optional<Code> code) {
        ByteString deployed = code.map(
                        found -> found.toBuilder().clearVersion().build().toByteString())
                .orElse(ByteString.EMPTY);
        return Dependency.newBuilder()
                .setFunction(name)
                .setAnswerDigest(RequestDigests.of(ByteString.EMPTY, "", deployed))
                .build();
    }

    /** Adds the dependencies of {@code more}, such as a task's, and leaves the output as it is. */
    static CaptureProgress merge(CaptureProgress progress, CaptureProgress more) {
        CaptureProgress.Builder merged = progress.toBuilder();
        boolean areTooMany = progress.getHasTooManyDependencies() || more.getHasTooManyDependencies();
        int bytes = progress.getDependenciesList().stream()
                .mapToInt(Dependency::getSerializedSize)
                .sum();
        for (Dependency dependency : more.getDependenciesList()) {
            Dependency bare = dependency.toBuilder().clearPage().build();
            if (!Collections.disjoint(merged.getDependenciesList(), List.of(dependency, bare))) {
                continue;
            }
            if (merged.getDependenciesCount() < MAX_COUNT) {
                bytes += dependency.getSerializedSize();
                merged.addDependencies(bytes <= MAX_BYTES_WITH_PAGES ? dependency : bare);
            } else {
                areTooMany = true;
            }
        }
        return merged.setHasTooManyDependencies(areTooMany).build();
    }

    private ByteString presentDigestOf(Dependency dependency, Grants grants) {
        String name = dependency.getFunction();
        return dependency.hasFunction()
                ? onFunction(name, functions.apply(name).filter(_ -> grants.mayInvoke(name)))
                        .getAnswerDigest()
                : digestOf(ask(dependency, grants));
    }

    /** For a dependency that is not on a function. */
    public static Effect questionOf(Dependency dependency) {
        Dependency.Listing listing = dependency.getListing();
        return dependency.hasListing()
                ? new Effect.List(listing.getPrefix(), listing.getAfter(), listing.getLimit(), listing.getAsFolder())
                : new Effect.Stat(dependency.getKey());
    }

    /** A dependency of a function that was deployed with these grants, as its opener keeps it. They decide what a folder shows. */
    public static Dependency shownWithin(Dependency dependency, Grants deployed) {
        if (!dependency.getListing().getAsFolder() || deployed.equals(Grants.ALL)) {
            return dependency;
        }
        Dependency.Builder narrowed = dependency.toBuilder();
        narrowed.getListingBuilder()
                .setShownWithin(Prefixes.newBuilder()
                        .addAllRead(grantsBehind(dependency, deployed).read()));
        return narrowed.build();
    }

    /** The grants under which its question is asked, if the outermost function has these. */
    public static Grants grantsBehind(Dependency dependency, Grants outermost) {
        Dependency.Listing listing = dependency.getListing();
        return listing.hasShownWithin()
                ? new Grants(listing.getShownWithin().getReadList(), List.of()).within(outermost)
                : outermost;
    }

    private EffectAnswer ask(Dependency dependency, Grants grants) {
        Effect question = questionOf(dependency);
        try {
            return AuthorizedEffects.deny(question, grants)
                    .orElseGet(() -> question instanceof Effect.List list
                            ? store.list(list, grantsBehind(dependency, grants))
                            : Overlay.answerTo(store.lookUp(question.key())));
        } catch (ShardUnavailable unavailable) {
            throw new StoreException.Unavailable("the shard of an object that the function reads is down", unavailable);
        }
    }

    /** Cached renditions hold these digests, so a change here computes them all again. */
    public static ByteString digestOf(EffectAnswer answer) {
        var recorded = RecordedAnswer.newBuilder();
        switch (answer) {
            case EffectAnswer.Found(long version, long size, long modifiedMillis) ->
                recorded.getFoundBuilder().setVersion(version).setSize(size).setModifiedMillis(modifiedMillis);
            case EffectAnswer.Missing() -> recorded.setMissing(true);
            case EffectAnswer.Listing(var entries) -> {
                var listing = recorded.getListingBuilder();
                entries.forEach(entry -> listing.addVersionsBuilder()
                        .setKey(entry.key())
                        .setVersion(entry.version())
                        .setSize(entry.size()));
            }
            case EffectAnswer.Rejected(var why) -> recorded.setRejected(why);
            default -> throw new IllegalArgumentException("no look-up or listing is answered with " + answer);
        }
        return RequestDigests.of(ByteString.EMPTY, "", recorded.build().toByteString());
    }
}
