package dev.driftwood.continuation.host;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.host.HostCallInterruption.Failure;
import dev.driftwood.continuation.memory.GuestMemorySlot;
import dev.driftwood.continuation.memory.MemoryReservation;
import dev.driftwood.continuation.wire.OwnedValues;
import dev.driftwood.continuation.wire.ViewReference;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The values that one run owns outside its memory: all that its host calls can see or change. */
public final class HostState {
    final ByteString arguments;
    /** These belong to the image, and do not travel. */
    final List<EmbeddedResource> resources;

    final MemoryReservation reservation;
    final GuestMemory memory;
    final EffectSuspender effects;
    final Inodes inodes;
    final Descriptors descriptors;
    final WriteBehind writeBehind;
    final ObjectNameLookUps lookUps;
    final PathResolver namespace;
    final ProcessInputs process;
    final ReadAhead readAhead;
    final MappedObjectViews views;
    final InputAccessLog looks;
    final GuestEntropy entropy;
    final OutputBuffer joined;
    final boolean mayReuse;
    private final long memoryLimit;
    private final int outputLimit;
    private final OutputBuffer stdout;
    private final OutputBuffer stderr;

    /** Of the uncommitted versions that it has been paid to hold, until it is next restored. */
    private long savedVersionBytes;

    /** Throws {@link IllegalArgumentException} for values that no run could have had. */
    public HostState(
            OwnedValues owned,
            List<ViewReference> views,
            List<EmbeddedResource> resources,
            Limits limits,
            GuestMemorySlot slot,
            MemoryReservation reservation) {
        this.memoryLimit = limits.memoryBytes();
        this.outputLimit = limits.outputBytes();
        requireSound(
                owned.getStdout().size() <= outputLimit && owned.getStderr().size() <= outputLimit, "the output");
        requireSound(owned.getEffects() >= 0 && owned.getWrittenBytes() >= 0, "the usage");
        reservation.takeOnHeap(owned.getArguments().size());
        this.arguments = owned.getArguments();
        this.mayReuse = owned.getMayReuse();
        this.resources = resources;
        this.reservation = reservation;
        this.effects = new EffectSuspender(
                limits,
                reservation,
                owned.getEffects(),
                owned.getWrittenBytes(),
                owned.getHasWritten(),
                owned.getIsTask());
        this.looks = new InputAccessLog(effects, owned);
        this.joined = new OutputBuffer(reservation, owned.getJoined());
        this.inodes = new Inodes(this, owned.getInodesList());
        this.descriptors = new Descriptors(this, owned.getDescriptorsMap());
        savedVersionBytes = descriptors.savedBytes();
        reservation.takeOnHeap(savedVersionBytes);
        this.writeBehind = new WriteBehind(this, owned.getWriteBehind());
        this.lookUps = new ObjectNameLookUps(this, owned.getLookUpsList());
        this.namespace = new PathResolver(this, owned.getNamespace());
        this.process = new ProcessInputs(arguments, looks, owned.getStdinPosition());
        this.readAhead = new ReadAhead(effects, reservation, slot, owned.getWindowsList());
        this.views = new MappedObjectViews(slot, effects, reservation, views, owned.getMayHaveMappedAWrite());
        this.memory = new GuestMemory(slot, this.views);
        this.entropy = new GuestEntropy(owned, looks);
        this.stdout = new OutputBuffer(reservation, owned.getStdout());
        this.stderr = new OutputBuffer(reservation, owned.getStderr());
    }

    public static OwnedValues atStart(RunInputs inputs) {
        return afterStartUp(
                OwnedValues.newBuilder().putAllDescriptors(Descriptors.AT_START).build(), inputs);
    }

    /** The values of a run that begins where a start-up was captured. */
    public static OwnedValues afterStartUp(OwnedValues captured, RunInputs inputs) {
        var owned = captured.toBuilder().setPausesAtLooks(inputs.pausesAtLooks());
        setInputs(owned, inputs);
        return owned.build();
    }

    /** Replaces all that the values hold of a run's inputs. The run must not have drawn a random byte. */
    public static void setInputs(OwnedValues.Builder owned, RunInputs inputs) {
        owned.setArguments(ByteString.copyFromUtf8(inputs.arguments()))
                .setMayReuse(inputs.mayReuse())
                .setSeed(inputs.seed().bytes())
                .setClockNanos(Instant.EPOCH.until(inputs.time()).toNanos() + owned.getElapsedNanos());
    }

    public OwnedValues capture() {
        OwnedValues.Builder owned = looks.addTo(entropy.toWire());

        return owned.setArguments(arguments)
                .setStdinPosition(process.inputPosition())
                .addAllInodes(inodes.toWire())
                .setWriteBehind(writeBehind.toWire())
                .setNamespace(namespace.toWire())
                .addAllLookUps(lookUps.toWire())
                .setStdout(stdout.snapshot())
                .setStderr(stderr.snapshot())
                .putAllDescriptors(descriptors.toWire())
                .addAllWindows(readAhead.toWire())
                .setMayHaveMappedAWrite(views.mayHaveMappedAWrite())
                .setMayReuse(mayReuse)
                .setIsTask(effects.isTask())
                .setJoined(joined.snapshot())
                .setEffects(effects.performed())
                .setWrittenBytes(effects.writtenBytes())
                .setHasWritten(effects.hasWritten())
                .build();
    }

    /** About the size of {@link #capture}, without copying anything. */
    public long ownedBytes() {
        return arguments.size()
                + inodes.draftBytes()
                + descriptors.bufferedBytes()
                + savedVersionBytes
                + stdout.size()
                + stderr.size()
                + joined.size();
    }

    /** The pages that can travel as references to objects, ascending. */
    public List<ViewReference> untouchedViews() {
        return views.untouched(memory.usedByCall()).stream()
                .map(view -> ViewReference.newBuilder()
                        .setAddress(view.address())
                        .setRange(PinnedVersion.toWire(view.read()))
                        .build())
                .toList();
    }

    /** How much of memory has been mapped from objects. */
    public long mappedBytes() {
        return views.presentBytes();
    }

    /** Makes this run a start-up, which has no inputs. It is suspended before any look at them, and never resumed. */
    public void beginStartUp() {
        looks.forbidAll();
    }

    /** Suspends a start-up that has come to its end, or would learn of a setting, without a look. It does nothing to any other run. */
    public void endStartUp() {
        looks.suspendIfForbidden(OwnInputQuery.ALL_ARGUMENTS);
    }

    /** Hands over the answer that the suspended call will find when it is repeated. */
    public void deliver(Effect asked, EffectAnswer answer) {
        effects.deliver(asked, answer);
    }

    /** Suspends like a host call, until the memory is whole again after a move. */
    public void refetchViews() {
        views.refetch();
        effects.requireAnswerTaken();
    }

    /** Nothing is saved after a failure. It has no result, so its log has what it printed, then what it logged, and then its stack. */
    public Outcome fail(Failure why, String guestStack) {
        String log = joinLines(joinLines(stdout.text(), stderr.text()), guestStack);
        return new Failed(why.code(), String.valueOf(why.getMessage()), log);
    }

    private static String joinLines(String first, String second) {
        return first.isEmpty() || second.isEmpty() || first.endsWith("\n") ? first + second : first + "\n" + second;
    }

    /** Saves every file, as the end of any process would, and suspends like a host call to do so. */
    public Outcome finish() {
        if (effects.isTask()) {
            return fail(new Failure(Failed.EXIT, "a task exited instead of returning its result"), "");
        }
        try {
            writeBehind.continueFlush();
            writeBehind.saveEverything();
        } catch (Failure unsaved) {
            return fail(unsaved, "");
        }
        // A byte that is not UTF-8 becomes a character of two.
        reservation.takeOnHeap((long) Character.BYTES * (stdout.size() + stderr.size()));
        return new Outcome.Succeeded(stdout.text(), stderr.text());
    }

    public boolean isTask() {
        return effects.isTask();
    }

    /** What a task prints is added to what its parent has printed already. */
    void becomeTask(int index) {
        entropy.branch(effects.performed(), index);
        effects.becomeTask();
        stdout.free();
        stderr.free();
    }

    /** What it prints goes on to the workflow's end, but each step has a log of its own. */
    Outcome endingStep() {
        return new Outcome.Succeeded("", stderr.text());
    }

    ByteString saveVersion(EffectAnswer.Bytes bytes) {
        reservation.takeOnHeap(bytes.length());
        savedVersionBytes += bytes.length();
        var copy = new byte[(int) bytes.length()];
        bytes.copyTo(MemorySegment.ofArray(copy));
        return UnsafeByteOperations.unsafeWrap(copy);
    }

    void beginStep(EffectAnswer.Resumed resumed) {
        entropy.renew(resumed.seed(), resumed.time());
        effects.beginStep();
        readAhead.forget();
        stderr.free();
    }

    Outcome.Returned returning(ByteString result) {
        return new Outcome.Returned(result, stdout.snapshot(), stderr.text());
    }

    /** Its memory and its scratch files share one limit. */
    public void requireMemoryFor(long moreBytes) {
        if (memory.size() + inodes.scratchBytes() + moreBytes > memoryLimit) {
            throw new Failure(Failed.MEMORY_LIMIT, beyondMemory(memoryLimit));
        }
    }

    public static String beyondMemory(long limitBytes) {
        return "it needs more than " + limitBytes + " bytes of memory";
    }

    public ResourceUsage usage(Duration cpu) {
        return new ResourceUsage(cpu, effects.performed(), effects.writtenBytes(), looks.seen());
    }

    /** A function reads its own writes: every descriptor on the key moves to the new version, unless it has edits. */
    void repin(String key, EffectAnswer.Written written) {
        var pin = new PinnedVersion(key, written.version(), written.size());
        descriptors.repinObjects(pin);
        inodes.storedAt(key).forEach(inode -> inode.repin(pin));
    }

    /** Whether anything would be pinned to a new version of the key, and so let the function see which that is. */
    boolean hasOpen(String key) {
        return descriptors.hasObjectOpen(key) || !inodes.storedAt(key).isEmpty();
    }

    /** Whether the function could still read the key's present version once a write has moved its open files on. */
    boolean keepsVersionOf(String key) {
        return views.mayHaveMappedAWrite() || inodes.hasUnlinkedAt(key);
    }

    /** Files that are open on the key keep what they had. */
    Effect.Delete deletion(String key, Condition condition) {
        return new Effect.Delete(key, condition, hasOpen(key) || keepsVersionOf(key));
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
