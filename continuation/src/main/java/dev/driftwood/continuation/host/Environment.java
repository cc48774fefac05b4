package dev.driftwood.continuation.host;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Inputs;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.Usage;
import dev.driftwood.continuation.host.Interruption.Failure;
import dev.driftwood.continuation.memory.Reservation;
import dev.driftwood.continuation.memory.Slot;
import dev.driftwood.continuation.wire.OwnedValues;
import dev.driftwood.continuation.wire.ViewReference;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The values that one run owns outside its memory: all that its host calls can see or change. */
public final class Environment {
    final ByteString arguments;
    final Reservation reservation;
    final GuestMemory memory;
    final Effects effects;
    final Descriptors descriptors;
    final ReadAhead readAhead;
    final Views views;
    final Entropy entropy;
    final Buffer joined;
    private final int outputLimit;
    private final Buffer stdout;
    private final Buffer stderr;

    /** Throws {@link IllegalArgumentException} for values that no run could have had. */
    public Environment(
            OwnedValues owned, List<ViewReference> views, Limits limits, Slot slot, Reservation reservation) {
        this.outputLimit = limits.outputBytes();
        requireSound(
                owned.getStdout().size() <= outputLimit && owned.getStderr().size() <= outputLimit, "the output");
        requireSound(owned.getEffects() >= 0 && owned.getWrittenBytes() >= 0, "the usage");
        reservation.takeOnHeap(owned.getArguments().size());
        this.arguments = owned.getArguments();
        this.reservation = reservation;
        this.memory = new GuestMemory(slot);
        this.effects = new Effects(limits, reservation, owned.getEffects(), owned.getWrittenBytes(), owned.getIsTask());
        this.joined = new Buffer(reservation, owned.getJoined());
        this.descriptors = new Descriptors(owned.getDescriptorsMap(), reservation);
        this.readAhead = new ReadAhead(effects, reservation, slot, owned.getWindowsList());
        this.views = new Views(slot, effects, views);
        this.entropy = new Entropy(owned);
        this.stdout = new Buffer(reservation, owned.getStdout());
        this.stderr = new Buffer(reservation, owned.getStderr());
    }

    public static OwnedValues atStart(Inputs inputs) {
        return OwnedValues.newBuilder()
                .setArguments(ByteString.copyFromUtf8(inputs.arguments()))
                .setRandomState(inputs.seed())
                .setClockNanos(Instant.EPOCH.until(inputs.time()).toNanos())
                .putAllDescriptors(Descriptors.AT_START)
                .build();
    }

    public OwnedValues capture() {
        return entropy.toWire()
                .setArguments(arguments)
                .setStdout(stdout.copy())
                .setStderr(stderr.copy())
                .putAllDescriptors(descriptors.toWire())
                .addAllWindows(readAhead.toWire())
                .setIsTask(effects.isTask())
                .setJoined(joined.copy())
                .setEffects(effects.performed())
                .setWrittenBytes(effects.writtenBytes())
                .build();
    }

    /** About the size of {@link #capture}, without copying anything. */
    public long ownedBytes() {
        return arguments.size() + descriptors.bufferedBytes() + stdout.size() + stderr.size() + joined.size();
    }

    /** The pages that can travel as references to objects, ascending. */
    public List<ViewReference> untouchedViews() {
        return views.untouched(memory.usedByCall()).stream()
                .map(view -> ViewReference.newBuilder()
                        .setAddress(view.address())
                        .setRange(Pin.toWire(view.read()))
                        .build())
                .toList();
    }

    /** How much of memory has been mapped from objects. */
    public long mappedBytes() {
        return views.presentBytes();
    }

    /** Hands over the answer that the suspended call will find when it is repeated. */
    public void deliver(Answer answer) {
        effects.deliver(answer);
    }

    /** Suspends like a host call, until the memory is whole again after a move. */
    public void refetchViews() {
        views.refetch();
    }

    /** Saves the files that were left open, as a process's end would. It suspends like a host call. */
    public Outcome succeed() {
        if (effects.isTask()) {
            throw new Failure(Failed.EXIT, "a task exited instead of returning its result");
        }
        for (OpenFile file : descriptors.files()) {
            try {
                file.syncBeforeClosing(this);
            } catch (Errno.Raised _) {
                throw new Failure(Failed.REJECTED, file.pin().key() + " was created by someone else meanwhile");
            }
        }
        return new Outcome.Succeeded(stdout.text(), stderr.text());
    }

    /** What a task prints is added to what its parent has printed already. */
    void becomeTask(int index) {
        effects.becomeTask();
        entropy.branch(index);
        stdout.free();
        stderr.free();
    }

    Outcome.Returned returning(ByteString result) {
        return new Outcome.Returned(result, stdout.text(), stderr.text());
    }

    public Outcome fail(Failure failure) {
        return fail(failure, "");
    }

    /** The guest's stack goes after what it logged. */
    public Outcome fail(Failure failure, String stack) {
        String logged = stderr.text();
        boolean midLine = !stack.isEmpty() && !logged.isEmpty() && !logged.endsWith("\n");
        return failure.withStderr(logged + (midLine ? "\n" : "") + stack);
    }

    public Usage usage(Duration cpu) {
        return new Usage(cpu, effects.performed(), effects.writtenBytes(), entropy.wasSeen());
    }

    /** A function reads its own writes: every descriptor on the key moves to the new version. */
    void repin(String key, Answer.Written written) {
        filesOn(key).forEach(file -> file.repin(new Pin(key, written.version(), written.size())));
    }

    List<OpenFile> filesOn(String key) {
        return descriptors.files().stream()
                .filter(file -> file.pin().key().equals(key))
                .toList();
    }

    void print(MemorySegment bytes) {
        if (bytes.byteSize() > outputLimit - stdout.size()) {
            throw new Failure(Failed.OUTPUT_LIMIT, "it prints more than " + outputLimit + " bytes");
        }
        stdout.write(stdout.size(), bytes);
    }

    /** A codec's warnings are no reason to fail, so what passes the limit is dropped. */
    void log(MemorySegment bytes) {
        stderr.write(stderr.size(), bytes.asSlice(0, Math.min(bytes.byteSize(), outputLimit - stderr.size())));
    }

    String lastLineLogged() {
        String logged = stderr.text().strip();
        return logged.substring(logged.lastIndexOf('\n') + 1);
    }

    static void requireSound(boolean condition, String what) {
        if (!condition) {
            throw new IllegalArgumentException(what + " is impossible");
        }
    }
}
