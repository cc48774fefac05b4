package dev.driftwood.continuation.run;

import com.google.protobuf.CodedOutputStream;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.memory.InitialMemoryImage;
import dev.driftwood.continuation.wire.ChangedRange;
import dev.driftwood.continuation.wire.Pages;
import dev.driftwood.continuation.wire.PausedRun;
import dev.driftwood.continuation.wire.ProgramImage;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/**
 * What came of running a program's start-up: all that it does before it first looks at its arguments, its environment, its
 * standard input, the time, randomness or an object.
 *
 * <h2>Why every call may begin from one captured start-up</h2>
 *
 * <ol>
 *   <li>A run is a function of its image, its inputs and the answers to its effects.
 *   <li>A start-up is given no answer, and is suspended before any host call reveals anything of its inputs. So its state
 *       is a function of the image alone. It holds no caller's data, and no random byte.
 *   <li>A suspended host call has changed nothing. A call that begins there repeats it with its own inputs, just as a run
 *       does that has moved.
 * </ol>
 *
 * <p>A start-up that cannot be captured changes nothing: each call then runs it, and meets the same failure if it has one.
 *
 * @param image a serialized {@link ProgramImage}, which is the one that was given if there is a problem
 * @param problem why the start-up was not captured
 */
public record StartUpSnapshot(MappedBytes image, Optional<String> problem) {
    /** Of pages, scratch files and output. Every node that runs the function fetches these, and keeps them in memory. */
    static final int MAX_BYTES = 32 << 20;

    static StartUpSnapshot capture(LoadedProgram program, Limits limits, RunSupervisor supervisor) {
        MappedBytes given = program.image.bytes;
        return switch (program.runStartUp(limits, supervisor)) {
            case Step.Yielded(var _, var rest) -> {
                try (rest) {
                    yield rest.estimatedBytes() > 2L * MAX_BYTES || rest.encodedBytes() > MAX_BYTES
                            ? notCaptured(given, "it leaves over " + (MAX_BYTES >> 20) + " MiB of memory and files")
                            : new StartUpSnapshot(imageOf(program, (PausedContinuation) rest), Optional.empty());
                }
            }
            case Step.Finished(var outcome, var _) -> {
                var failed = (Outcome.Failed) outcome;
                yield notCaptured(given, "it fails with " + failed.code() + ": " + failed.message());
            }
            case Step.Abandoned _ -> withoutMemory(given);
        };
    }

    static StartUpSnapshot withoutMemory(MappedBytes given) {
        return notCaptured(given, "the node could not spare the memory to run it");
    }

    private static StartUpSnapshot notCaptured(MappedBytes given, String why) {
        return new StartUpSnapshot(given, Optional.of(why));
    }

    private static MappedBytes imageOf(LoadedProgram program, PausedContinuation paused) {
        PausedRun run = paused.value();
        if (run.getOwned().getLooksCount() > 0 || run.getOwned().getEffects() > 0) {
            throw new IllegalStateException("a start-up has seen something that differs between calls");
        }
        var rest = ProgramImage.newBuilder()
                .setStartUp(run.toBuilder()
                        .setPages(
                                Pages.newBuilder().setMemoryBytes(run.getPages().getMemoryBytes()))
                        .clearLimits()
                        .clearCpuNanos()
                        .clearExcusedNanos());
        try {
            // Messages merge when they are concatenated.
            return MappedBytes.writtenBy(out -> {
                program.image.bytes.writeTo(out);
                for (ChangedRange range : run.getPages().getChangedList()) {
                    MemorySegment pages = paused.memory().asSlice(range.getAddress(), range.getLength());
                    new InitialMemoryImage.Segment((int) range.getAddress(), MappedBytes.of(pages)).appendTo(out);
                }
                writeCanonically(rest.build(), out);
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Deploying a module again, on any node and either engine, then gives an image with the same hash. */
    private static void writeCanonically(ProgramImage image, OutputStream file) throws IOException {
        CodedOutputStream out = CodedOutputStream.newInstance(file);
        out.useDeterministicSerialization();
        image.writeTo(out);
        out.flush();
    }
}
