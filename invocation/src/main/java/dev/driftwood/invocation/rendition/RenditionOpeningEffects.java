package dev.driftwood.invocation.rendition;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.overlay.Overlay;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.EffectAnswerer;
import dev.driftwood.invocation.attempt.FolderListing;
import dev.driftwood.invocation.attempt.PermanentFailureException;
import dev.driftwood.invocation.attempt.ReadBuffer;
import dev.driftwood.invocation.attempt.RenditionDependencies;
import dev.driftwood.invocation.attempt.StoreEffects;
import dev.driftwood.invocation.attempt.SupersededException;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.placement.RenditionKey;
import dev.driftwood.invocation.wire.CaptureProgress;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Dependency;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.OutputCapture;
import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.invocation.wire.Request;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * Lets a function open and read what another function, or it itself, makes of an object.
 *
 * <p><b>Why it is fresh, and gains no rights.</b> The source is looked up as the opener's own effect, and its version is part of
 * the rendition's id. The other function runs within the opener's grants. What else it has read, and which module it is, become
 * the opener's dependencies.
 *
 * <p><b>Why no answer depends on what is kept.</b> A rendition is declined only for what the request, the settings or a
 * repeatable failure decide. Anything else that goes wrong stops the attempt.
 *
 * <p><b>Why it cannot deadlock.</b> An opener waits without a core. Depth is part of the id, so a computation waits only for deeper
 * ones, even if a function opens the very rendition that it is making.
 */
record RenditionOpeningEffects(Attempt attempt, RenditionSource renditions, StoreEffects store, EffectAnswerer inner)
        implements EffectAnswerer {
    @Override
    public EffectAnswer perform(Effect effect, Continuation rest, ReadBuffer buffer)
            throws PermanentFailureException, SupersededException {
        return switch (effect) {
            case Effect.OpenRendition open ->
                switch (lookUp(open.key(), rest, buffer)) {
                    case EffectAnswer.Found source ->
                        open(
                                open,
                                source,
                                question -> question instanceof Effect.Stat(var key)
                                        ? lookUp(key, rest, buffer)
                                        : inner.perform(question, rest, buffer));
                    case EffectAnswer.Missing _ -> EffectAnswer.Declined.forLackOf(open.key());
                    case EffectAnswer rejected -> rejected;
                };
            case Effect.Read read when RenditionKey.isOne(read.key()) -> read(read, buffer);
            case Effect.Refetch(var read) when RenditionKey.isOne(read.key()) -> read(read, buffer);
            default -> inner.perform(effect, rest, buffer);
        };
    }

    @Override
    public boolean isPlaced(Effect effect) {
        return inner.isPlaced(effect);
    }

    /** A source that the function has looked up already stays as it was found, so it matches what the function has open. */
    private EffectAnswer lookUp(String source, Continuation rest, ReadBuffer buffer)
            throws PermanentFailureException, SupersededException {
        Optional<EffectAnswer> known = attempt.overlay()
                .lastFound(source)
                .filter(_ -> Grants.of(attempt.request().getCode()).mayRead(source));
        return known.isPresent() ? known.get() : inner.perform(new Effect.Stat(source), rest, buffer);
    }

    private interface OwnLookUp {
        EffectAnswer of(Effect question) throws PermanentFailureException, SupersededException;
    }

    private EffectAnswer open(Effect.OpenRendition open, EffectAnswer.Found source, OwnLookUp lookUp)
            throws PermanentFailureException, SupersededException {
        Request request = attempt.request();
        Optional<EffectAnswer> obstacle = open.obstacle(
                request.getCapture().getDepth(),
                attempt.overlay().hasWritten(open.key())
                        || open.key().equals(request.getCapture().getOutput()));
        if (obstacle.isPresent()) {
            return obstacle.get();
        }
        Grants own = Grants.of(request.getCode());
        Optional<Code> code = Optional.of(request.getCode());
        if (!open.function().isEmpty()) {
            code = renditions.functionNamed(open.function()).filter(_ -> own.mayInvoke(open.function()));
            dependOn(List.of(RenditionDependencies.onFunction(open.function(), code)));
        }
        if (code.isEmpty()) {
            return EffectAnswer.Declined.because("no function that its caller may invoke is named " + open.function());
        }
        Grants grants = Grants.of(code.get()).within(own).withoutWriting();
        if (!grants.mayRead(open.key())) {
            return EffectAnswer.Declined.because("the function " + open.function() + " may not read " + open.key());
        }
        // Nothing waits for a call that is no rendition, so what it opens by name can be the very rendition that a URL
        // gives. A fork's task opens it as a rendition would, so that a sheet's tiles share their photos'
        // intermediates.
        Optional<String> etagAsForUrl = request.hasCapture()
                        || attempt.task().isPresent()
                        || open.function().isEmpty()
                ? Optional.empty()
                : store.etagOf(open.key(), source.version());
        return await(
                RenditionOrder.newBuilder()
                        .setCode(grants.applyTo(code.get()))
                        .setArguments(open.arguments().json())
                        .setIsOpenedByCall(etagAsForUrl.isPresent())
                        .setCapture(OutputCapture.newBuilder()
                                .setOutput(open.arguments().output())
                                .setSource(open.key())
                                .setSourceVersion(source.version())
                                .setSourceSize(source.size())
                                .setSourceModifiedMillis(source.modifiedMillis())
                                .setSourceEtag(etagAsForUrl.orElse(""))
                                .setDepth(
                                        etagAsForUrl.isPresent()
                                                ? 0
                                                : request.getCapture().getDepth() + 1)
                                .setMayReuse(renditions.mayReuse(request))
                                .setOnlyForSend(renditions.mayReuse(request) ? 0 : request.getSeed()))
                        .build(),
                open.function().isEmpty() ? Grants.ALL : Grants.of(code.get()),
                lookUp);
    }

    /** @param deployed what confines the other function, whoever opens it */
    private EffectAnswer await(RenditionOrder order, Grants deployed, OwnLookUp lookUp)
            throws PermanentFailureException, SupersededException {
        return switch (renditions.open(order, attempt.request())) {
            case RenditionSource.Opened(var key, var dependencies) ->
                adopt(dependencies, order, deployed, lookUp)
                        .orElseGet(() -> new EffectAnswer.Rendition(
                                key.toString(), order.getCapture().getSourceVersion(), key.size()));
            case RenditionSource.Failed(var failure) -> {
                Fault fault = failure.getFault();
                if (PermanentFailureException.isForLackOfCpu(fault)
                        || failure.getProgress().getHasTooManyDependencies()) {
                    throw new PermanentFailureException(fault);
                }
                yield adopt(failure.getProgress().getDependenciesList(), order, deployed, lookUp)
                        .orElseGet(() -> new EffectAnswer.Declined(fault.getCode(), fault.getMessage()));
            }
            case RenditionSource.Unavailable(var why) -> throw new SupersededException(why);
        };
    }

    /** Counts what the other function has read as read by the opener. Returns a refusal if it has missed one of the opener's writes. */
    private Optional<EffectAnswer> adopt(
            List<Dependency> asked, RenditionOrder order, Grants deployed, OwnLookUp lookUp)
            throws PermanentFailureException, SupersededException {
        List<Dependency> dependencies = asked.stream()
                .map(each -> RenditionDependencies.shownWithin(each, deployed))
                .toList();
        dependOn(dependencies);
        // An opener that is a rendition itself commits nothing.
        if (attempt.request().hasCapture()) {
            return Optional.empty();
        }
        Overlay overlay = attempt.overlay();
        for (Dependency read :
                dependencies.stream().filter(each -> !each.hasFunction()).toList()) {
            Effect question = RenditionDependencies.questionOf(read);
            if (question instanceof Effect.List list
                    ? overlay.hasWrittenWithin(list)
                    : overlay.hasWritten(read.getKey())) {
                return Optional.of(EffectAnswer.Declined.because("the rendition reads " + question.key()
                        + ", and no other function can see its writes there yet"));
            }
            if (question instanceof Effect.Stat(var key)
                    && Grants.of(order.getCode()).mayRead(key)
                    && !RenditionDependencies.digestOf(lookUp.of(question)).equals(read.getAnswerDigest())) {
                overlay.reads().noteShownOtherwise(key);
            }
            if (question instanceof Effect.List list) {
                Grants theirs = RenditionDependencies.grantsBehind(read, Grants.of(order.getCode()));
                for (Effect.List part : FolderListing.partsOf(
                        list, theirs, Grants.of(attempt.request().getCode()))) {
                    var _ = lookUp.of(part);
                }
            }
            // The opener may be shown more, so an answer that differs is asked for again under the other's grants.
            if (question instanceof Effect.List list
                    && !RenditionDependencies.digestOf(lookUp.of(question)).equals(read.getAnswerDigest())
                    && !new RenditionDependencies(store, _ -> Optional.empty())
                            .areCurrent(List.of(read), Grants.of(order.getCode()))) {
                overlay.reads().noteOutdatedPage(list, read.getPage());
            }
        }
        return Optional.empty();
    }

    private EffectAnswer read(Effect.Read read, ReadBuffer buffer) throws SupersededException {
        ByteBuffer bytes = buffer.take(read.length(), StoreEffects.patience(read.length()));
        if (!renditions.read(RenditionKey.parse(read.key()).orElseThrow(), attempt.request(), read.offset(), bytes)) {
            throw new SupersededException("a rendition that it has opened cannot be read");
        }
        return new EffectAnswer.Bytes(MemorySegment.ofBuffer(bytes.flip()));
    }

    private void dependOn(List<Dependency> dependencies) {
        attempt.dependOn(
                CaptureProgress.newBuilder().addAllDependencies(dependencies).build());
    }
}
