package dev.driftwood.invocation.workflow;

import com.google.protobuf.UnsafeByteOperations;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RandomSeed;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.EffectAnswerer;
import dev.driftwood.invocation.attempt.Feature;
import dev.driftwood.invocation.attempt.PermanentFailureException;
import dev.driftwood.invocation.attempt.ReadBuffer;
import dev.driftwood.invocation.attempt.StoreEffects;
import dev.driftwood.invocation.attempt.SupersededException;
import dev.driftwood.invocation.placement.RenditionKey;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.MemberFindings;
import dev.driftwood.invocation.wire.OutputCapture;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.invocation.wire.WorkflowWait;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Has a step start from its member's saved continuation, and makes the next one a write of that step. Any other call meets only a check.
 *
 * @param ranks reads the {@code RankClock}
 * @param findings asks a step's home for all that its member relies on
 */
public record WorkflowFeature(
        Feature inner,
        ObjectCalls store,
        InstantSource clock,
        LongSupplier ranks,
        Function<WorkflowStep, MemberFindings> findings)
        implements Feature {
    /** A step's findings share a log entry with its result or its children's arguments, and get what those leave of this. */
    private static final int MOST_BYTES_OF_FINDINGS = 256 << 10;

    private static final int LEAST_BYTES_OF_FINDINGS = 8 << 10;

    /** In a state's metadata: how many checkpoints its member had made with it. */
    private static final String CHECKPOINTS = "checkpoints";

    @Override
    public RunInputs inputs(Attempt attempt, RunInputs usual) {
        return inner.inputs(attempt, usual);
    }

    @Override
    public Optional<Supplier<Step>> resumption(Attempt attempt, LoadedFunction function, RunSupervisor supervisor) {
        WorkflowStep step = attempt.request().getStep();
        if (step.getCheckpoints() == 0) {
            return Optional.empty();
        }
        ObjectName name = Steps.stateOf(step);
        // A late attempt finds a later state, or none. It can commit nothing, not even this failure.
        Optional<ObjectVersion> saved = store.open(name, StoreEffects.patience(0))
                .filter(found -> String.valueOf(step.getCheckpoints())
                        .equals(found.metadata().user().get(CHECKPOINTS)));
        if (saved.isEmpty()) {
            return Optional.of(() -> lost("it is not in the store"));
        }
        long size = saved.get().size();
        if (!supervisor.tryReserve(RunSupervisor.HEAP_WEIGHT * size)) {
            return Optional.of(() -> Step.Abandoned.OUT_OF_BUDGET);
        }
        ByteBuffer bytes = ByteBuffer.allocate((int) size);
        store.read(name, saved.get().version(), 0, bytes, StoreEffects.patience(size));
        var answer = new EffectAnswer.Resumed(
                clock.instant(),
                RandomSeed.random(),
                step.getIsCancelled(),
                ChildResultsCodec.parse(attempt.request().getArguments()));
        // The encoded form is let go as soon as it is restored, though the turn may last for seconds.
        var encoded = new ArrayDeque<>(List.of(MemorySegment.ofBuffer(bytes.flip())));
        return Optional.of(() -> {
            Step restored;
            try {
                restored = function.restore(encoded.remove(), supervisor);
            } catch (InvalidContinuationException e) {
                restored = lost(String.valueOf(e.getMessage()));
            }
            supervisor.release(RunSupervisor.HEAP_WEIGHT * size);
            return restored instanceof Step.Yielded paused ? paused.rest().resume(answer) : restored;
        });
    }

    @Override
    public EffectAnswerer effects(Attempt attempt, EffectAnswerer objects) {
        return new Checkpoints(this, attempt, inner.effects(attempt, objects));
    }

    @Override
    public void ended(Attempt attempt, Outcome outcome) throws PermanentFailureException {
        inner.ended(attempt, outcome);
        WorkflowStep step = attempt.request().getStep();
        if (!attempt.request().hasStep() || attempt.task().isPresent()) {
            attempt.noteEndOfReading(ranks.getAsLong(), Optional.empty());
            return;
        }
        boolean hasSucceeded = outcome instanceof Outcome.Succeeded;
        if (hasSucceeded) {
            noteSuccess(attempt, step);
        }
        RunFindings run = RunFindings.of(
                step.getInputs(),
                attempt.overlay(),
                hasSucceeded ? attempt.overlay().written() : Set.of(),
                attempt.capture().getDependenciesList(),
                ranks.getAsLong());
        attempt.noteEndOfReading(
                run.ended(),
                Optional.of(new OvertakenOutputs(Steps.of(attempt.request()), attempt.overlay(), run, findings)));
        int room = Math.max(
                LEAST_BYTES_OF_FINDINGS,
                MOST_BYTES_OF_FINDINGS - attempt.ending(outcome).getSerializedSize());
        attempt.endAlsoWith(Ending.newBuilder().setStepInputs(run.pack(room)).build());
    }

    private void noteSuccess(Attempt attempt, WorkflowStep step) {
        if (step.getCheckpoints() > 0 && attempt.ownChanges().isEmpty()) {
            attempt.commitAlso(
                    new Change(Steps.stateOf(step), Optional.empty(), new KeyEdit.Delete(), 0),
                    Ending.getDefaultInstance());
        }
        String object = attempt.origin().getObject();
        attempt.endAlsoWith(Ending.newBuilder()
                .setStepDeletedItsObject(attempt.overlay().hasDeleted(object)
                        && store.open(ObjectName.parse(object), StoreEffects.patience(0))
                                .isPresent())
                .build());
    }

    /** A rendition whose source has gone can never be made again, and trying that would only use up the step's time. */
    private void requireSource(RenditionKey rendition) {
        OutputCapture made = rendition.order().getCapture();
        if (made.getSourceSize() > 0) {
            store.read(
                    ObjectName.parse(made.getSource()),
                    made.getSourceVersion(),
                    0,
                    ByteBuffer.allocate(1),
                    StoreEffects.patience(0));
        }
    }

    private static Step lost(String why) {
        return new Step.Finished(
                new Outcome.Failed("state_lost", "its saved state cannot be resumed: " + why, ""),
                new ResourceUsage(Duration.ZERO, 0, 0, List.of()));
    }

    private void save(Attempt attempt, Effect.Checkpoint checkpoint, Continuation rest)
            throws PermanentFailureException, SupersededException {
        WorkflowStep step = Steps.of(attempt.request());
        ObjectName name = Steps.stateOf(step);
        int size = rest.encodedBytes();
        if (size > WorkflowLimits.MAX_STATE_BYTES) {
            throw new PermanentFailureException(
                    WorkflowLimits.fault("its state takes " + size + " bytes, and a checkpoint can save "
                            + WorkflowLimits.MAX_STATE_BYTES + "; write large values to objects, and free them"));
        } else if (!attempt.lodger()
                .map(lease -> lease.tryReserve((long) RunSupervisor.HEAP_WEIGHT * size))
                .orElse(true)) {
            throw new SupersededException("this node has no memory for its state");
        }
        var state = new KeyEdit.Put(
                List.of(new ContentPiece.Bytes(UnsafeByteOperations.unsafeWrap(rest.encode()))),
                Metadata.NONE.with(Map.of(CHECKPOINTS, String.valueOf(step.getCheckpoints() + 1))));
        WorkflowWait.Builder wait = WorkflowWait.newBuilder()
                .setUntilMillis(
                        checkpoint.sleep().isZero()
                                ? 0
                                : clock.millis() + checkpoint.sleep().toMillis())
                .setSleepMillis(checkpoint.sleep().toMillis())
                .setStateBytes(size)
                .setFunction(checkpoint.function())
                .addAllArguments(checkpoint.arguments());
        attempt.commitAlso(
                new Change(name, Optional.empty(), state, 0),
                Ending.newBuilder().setWait(wait).build());
    }

    private record Checkpoints(WorkflowFeature feature, Attempt attempt, EffectAnswerer inner)
            implements EffectAnswerer {
        @Override
        public EffectAnswer perform(Effect effect, Continuation rest, ReadBuffer buffer)
                throws PermanentFailureException, SupersededException {
            if (!(effect instanceof Effect.Checkpoint checkpoint)) {
                return performAfterAnyWait(effect, rest, buffer);
            } else if (!attempt.request().hasStep()) {
                return Effect.Checkpoint.OUTSIDE_A_WORKFLOW;
            }
            OptionalInt uncommitted = attempt.overlay().firstUncommitted(checkpoint.open());
            if (uncommitted.isPresent()) {
                int index = uncommitted.getAsInt();
                return new EffectAnswer.Uncommitted(
                        index,
                        checkpoint.hasRoomFor(index, rest)
                                        && inner.perform(checkpoint.open().get(index), rest, buffer)
                                                instanceof EffectAnswer.Bytes bytes
                                ? Optional.of(bytes)
                                : Optional.empty());
            }
            for (int index = 0; index < checkpoint.open().size(); index++) {
                if (mayBeAnothers(checkpoint.open().get(index))) {
                    return new EffectAnswer.Uncommitted(index, Optional.empty());
                }
            }
            feature.save(attempt, checkpoint, rest);
            return new EffectAnswer.Saved();
        }

        /** A version that was opened before a checkpoint would be just as gone for any other attempt. */
        private EffectAnswer performAfterAnyWait(Effect effect, Continuation rest, ReadBuffer buffer)
                throws PermanentFailureException, SupersededException {
            if (readIn(effect).filter(this::mayBeAnothers).isPresent()) {
                return new EffectAnswer.Rejected(
                        effect.placedAs().key() + " has changed since a checkpoint; open the object again");
            }
            try {
                if (attempt.request().getStep().getCheckpoints() > 0) {
                    readIn(effect)
                            .flatMap(read -> RenditionKey.parse(read.key()))
                            .ifPresent(feature::requireSource);
                }
                return inner.perform(effect, rest, buffer);
            } catch (StoreException.VersionGone gone) {
                if (attempt.request().getStep().getCheckpoints() == 0
                        || readIn(effect).filter(this::isOpenedInThisStep).isPresent()) {
                    throw gone;
                }
                return new EffectAnswer.Rejected(gone.getMessage() + "; open the object again after a checkpoint");
            }
        }

        private boolean mayBeAnothers(Effect.Read read) {
            WorkflowStep step = attempt.request().getStep();
            return step.getResumesV51State()
                    && !attempt.overlay().covers(read)
                    && !isOpenedInThisStep(read)
                    && !new V51OpenVersions(feature.store(), step).isItsOwn(read);
        }

        private static Optional<Effect.Read> readIn(Effect effect) {
            Effect asked = effect instanceof Effect.Refetch(var read) ? read : effect.placedAs();
            return asked instanceof Effect.Read read ? Optional.of(read) : Optional.empty();
        }

        private boolean isOpenedInThisStep(Effect.Read read) {
            return attempt.overlay().reads().sightings().stream()
                    .anyMatch(seen -> seen.getKey().equals(read.key())
                            && (seen.getFirst().getVersion() == read.version()
                                    || seen.getLatest().getVersion() == read.version()));
        }

        @Override
        public boolean isPlaced(Effect effect) {
            return inner.isPlaced(effect);
        }
    }
}
