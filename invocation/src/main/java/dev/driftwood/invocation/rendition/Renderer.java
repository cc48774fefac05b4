package dev.driftwood.invocation.rendition;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.invocation.InvocationRecord;
import dev.driftwood.invocation.InvocationReply;
import dev.driftwood.invocation.InvocationRequest;
import dev.driftwood.invocation.Invocations;
import dev.driftwood.invocation.attempt.RenditionDependencies;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.rendition.RenditionException.Reason;
import dev.driftwood.invocation.wire.CaptureFailure;
import dev.driftwood.invocation.wire.CaptureProgress;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.OutputCapture;
import dev.driftwood.invocation.wire.RenditionHeader;
import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.invocation.wire.RenditionPiece;
import dev.driftwood.store.object.Metadata;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLConnection;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Computes a rendition by invoking its function. Each computation is a new invocation, so a failure is not remembered, and
 * its home is the source's shard, so it needs no shard that the source does not.
 */
public final class Renderer {
    /** A browser never asks for a picture again, so a page's burst of new renditions waits here and is not refused. */
    private static final Duration ADMISSION_PATIENCE = Duration.ofSeconds(8);

    private static final Duration ADMISSION_PAUSE = Duration.ofMillis(200);
    private static final Duration RUN_PATIENCE = Duration.ofSeconds(22);

    /** The longest that one computation takes, with its wait. */
    static final Duration LONGEST = ADMISSION_PATIENCE.plus(RUN_PATIENCE);

    private final Invocations invocations;
    private final RenditionOutputTransfer drafts;
    private final Counter computed;

    public Renderer(Invocations invocations, RenditionOutputTransfer drafts, MeterRegistry metrics) {
        this.invocations = invocations;
        this.drafts = drafts;
        computed = Counter.builder("driftwood.renditions.computed")
                .description("Renditions that were computed for this node, as their owner")
                .register(metrics);
    }

    /** Passes the whole rendition to {@code keep} while its memory is still accounted for, and returns what that does. */
    <R> R render(RenditionOrder order, Function<RenditionPiece, R> keep) throws RenditionException {
        var request = new InvocationRequest(
                InvocationIds.routed(
                        "rendition-" + UUID.randomUUID(), order.getCapture().getSource()),
                order.getCode().getFunction(),
                order.getArguments(),
                Grants.of(order.getCode()),
                Optional.of(order),
                order.getTraceparent(),
                order.getAccount(),
                new InvocationRequest.Handling(order.getIsBackground(), false, "", false));
        try (RenditionOutputTransfer.Inbox inbox = drafts.expect(request.id())) {
            // The output arrives before the invocation ends, so its end matters only if there was no output.
            Thread.startVirtualThread(() -> {
                try {
                    RenditionException why = explain(invoke(request));
                    inbox.output()
                            .completeExceptionally(
                                    inbox.failure().map(why::causedBy).orElse(why));
                } catch (RuntimeException | Error bug) {
                    inbox.output().completeExceptionally(bug);
                }
            });
            RenditionPiece whole = describe(order, SingleFlight.await(inbox.output()));
            computed.increment();
            return keep.apply(whole);
        }
    }

    private InvocationReply invoke(InvocationRequest request) {
        Deadline toBeAdmitted = Deadline.after(ADMISSION_PATIENCE);
        InvocationReply reply;
        do {
            reply = invocations.invoke(request, RUN_PATIENCE);
        } while (reply instanceof InvocationReply.Refused refused
                && refused.reason() == InvocationReply.Reason.OVERLOADED
                && toBeAdmitted.pause(ADMISSION_PAUSE));
        return reply;
    }

    /** A function's message may quote what it has read, so only one about its arguments is passed on. */
    private static RenditionException explain(InvocationReply reply) {
        if (!(reply instanceof InvocationReply.Accepted accepted)) {
            return RenditionException.unavailable("The function could not be started. Try again in a moment.");
        }
        InvocationRecord record = accepted.record();
        InvocationRecord.Failure failure = record.failure();
        if (failure == null) {
            return RenditionException.unavailable("The invocation " + record.id() + " did not deliver in time.");
        }
        String summary = "The invocation " + record.id() + " failed: " + failure.code() + ".";
        if (!failure.functionsFault()) {
            return RenditionException.unavailable(summary);
        }
        return switch (failure.code()) {
            case "bad_arguments" ->
                new RenditionException(Reason.BAD_OPTIONS, "Bad option: " + failure.message() + ".");
            case "not_found" -> new RenditionException(Reason.NO_SUCH_OBJECT, summary);
            case Outcome.Failed.REJECTED -> new RenditionException(Reason.DENIED, summary);
            default -> new RenditionException(Reason.FUNCTION_FAILED, summary);
        };
    }

    private static RenditionPiece describe(RenditionOrder order, RenditionOutputTransfer.Output output)
            throws RenditionException {
        CaptureProgress progress = output.progress();
        if (progress.getHasTooManyDependencies()) {
            throw reject(
                    progress, "A rendition may depend on at most " + RenditionDependencies.MAX_COUNT + " objects.");
        }
        ByteString bytes = output.bytes().orElseThrow(() -> reject(progress, "The function wrote no output."));
        assert bytes.size() == progress.getSize() : "a draft holds exactly what its attempt wrote";
        OutputCapture capture = order.getCapture();
        RenditionHeader.Builder header = RenditionHeader.newBuilder()
                .setEtag(RenditionId.of(order).etag(progress.getDependenciesList()))
                .setSource(capture.getSource())
                .setSourceVersion(capture.getSourceVersion())
                .setContentType(
                        progress.getContentType().isEmpty()
                                ? guessType(capture.getOutput(), bytes)
                                : progress.getContentType())
                .setSize(bytes.size())
                .addAllChecksums(RenditionFile.checksumsOf(bytes))
                .addAllDependencies(progress.getDependenciesList());
        return RenditionPiece.newBuilder().setHeader(header).setBytes(bytes).build();
    }

    private static RenditionException reject(CaptureProgress progress, String why) {
        Fault.Builder fault = Fault.newBuilder()
                .setCode(Outcome.Failed.REJECTED)
                .setMessage(why)
                .setOfFunction(true);
        return new RenditionException(Reason.FUNCTION_FAILED, why)
                .causedBy(CaptureFailure.newBuilder()
                        .setFault(fault)
                        .setProgress(progress)
                        .build());
    }

    /** A plain program cannot name a content type, so the extension of the output decides, or else its first bytes. */
    private static String guessType(String output, ByteString bytes) {
        try {
            return Stream.of(
                            URLConnection.guessContentTypeFromName(output),
                            URLConnection.guessContentTypeFromStream(new BufferedInputStream(bytes.newInput())))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(Metadata.NONE.contentType());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
