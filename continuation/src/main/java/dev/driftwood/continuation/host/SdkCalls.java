package dev.driftwood.continuation.host;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.host.Descriptor.OpenObject;
import dev.driftwood.continuation.host.GuestMemory.Struct;
import dev.driftwood.continuation.host.HostCallInterruption.Failure;
import dev.driftwood.continuation.host.HostFunction.Arguments;
import dev.driftwood.continuation.memory.AddressRange;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The imports of the module {@code driftwood}, whose parameters are named in {@code functions/sdk/driftwood.h}.
 *
 * <pre>
 * dw_info:   0 version (8)   8 size (8)
 * dw_entry:  0 dw_info      16 key, ending with a NUL (1104)
 * </pre>
 *
 * A name ends at a NUL in C, and a key may hold one. That is spelt C0 80 here, in both directions, which no UTF-8 contains.
 */
final class SdkCalls {
    static final int MAX_KEY_BYTES = 1100;
    static final int MAX_LIST = 1000;

    /** In place of an address for the result of a write, from a caller that does not want it. */
    private static final long NOWHERE = 0;

    /** One character for each byte. */
    private static final String SPELT_NUL = "\u00c0\u0080";

    private static final int INFO_BYTES = 16;
    private static final int ENTRY_BYTES = INFO_BYTES + MAX_KEY_BYTES + 4;
    private static final int MAX_CODE_BYTES = 64;
    private static final int MAX_MESSAGE_BYTES = 4096;
    private static final int MAX_CONTENT_TYPE_BYTES = 255;
    private static final int MAX_ATTRIBUTE_BYTES = 16 << 10;

    /** A content type is later sent as an HTTP header, so it may hold no line break or other control character. */
    private static final Pattern CONTENT_TYPE = Pattern.compile("[\\w!#$&^.+-]+/[\\w!#$&^.+-]+( *;[ -~]*[!-~])?");

    private static final int DONE = 0;
    static final int MISSING = -1;
    private static final int CONDITION_FAILED = -2;

    private static final int ALWAYS = -1;

    private static final List<OwnInputQuery.Kind> LOOK_KINDS = List.of(
            OwnInputQuery.Kind.VALUE,
            OwnInputQuery.Kind.OUTLINE,
            OwnInputQuery.Kind.EXTENSION,
            OwnInputQuery.Kind.IS_OBJECT_NAME,
            OwnInputQuery.Kind.IDENTITY);

    private SdkCalls() {}

    static long arguments(HostState environment, Arguments call) {
        return look(environment, OwnInputQuery.ALL_ARGUMENTS, environment.memory.bytes(call.u32(0), call.u32(1)));
    }

    static long argument(HostState environment, Arguments call) {
        if (call.u32(0) >= LOOK_KINDS.size()) {
            throw GuestMemory.misuse("an unknown kind of look at an argument");
        }
        String pointer = environment
                .memory
                .exactText(call.u32(1), call.u32(2), MAX_KEY_BYTES)
                .filter(text -> call.u32(2) <= MAX_KEY_BYTES && (text.isEmpty() || text.startsWith("/")))
                .orElseThrow(() -> GuestMemory.misuse("no JSON Pointer of at most " + MAX_KEY_BYTES + " bytes"));
        var look = new OwnInputQuery(LOOK_KINDS.get(call.i32(0)), pointer);
        return look(environment, look, environment.memory.bytes(call.u32(3), call.u32(4)));
    }

    private static long look(HostState environment, OwnInputQuery look, MemorySegment buffer) {
        environment.looks.pauseBefore(look);
        ByteString answer = ArgumentQueries.answer(look, environment.arguments).orElse(null);
        return answer == null ? MISSING : copyWhatFits(answer, buffer);
    }

    static long resource(HostState environment, Arguments call) {
        ByteBuffer name = environment.memory.bytes(call.u32(0), call.u32(1)).asByteBuffer();
        MemorySegment buffer = environment.memory.bytes(call.u32(2), call.u32(3));
        for (EmbeddedResource resource : environment.resources) {
            if (resource.name().asReadOnlyByteBuffer().equals(name)) {
                MappedBytes data = resource.data();
                data.slice(0, (int) Math.min(data.size(), buffer.byteSize())).copyTo(buffer);
                return data.size();
            }
        }
        return MISSING;
    }

    /** Returns the whole length. */
    static long copyWhatFits(ByteString bytes, MemorySegment buffer) {
        bytes.substring(0, (int) Math.min(bytes.size(), buffer.byteSize())).copyTo(buffer.asByteBuffer());
        return bytes.size();
    }

    static long open(HostState environment, Arguments call) {
        String key = key(environment, call, 0);
        requireDescriptor(environment);
        if (environment.effects.perform(new Effect.Open(key)) instanceof EffectAnswer.Found found) {
            return environment.descriptors.add(new OpenObject(new PinnedVersion(key, found.version(), found.size())));
        }
        return MISSING;
    }

    static void requireDescriptor(HostState environment) {
        if (environment.descriptors.isFull()) {
            throw GuestMemory.misuse("more than " + Descriptors.MAX_OPEN + " objects to keep open at once");
        }
    }

    static long describe(HostState environment, Arguments call) {
        OpenObject object = toRead(environment, call);
        Struct info = environment.memory.struct(call.u32(1), INFO_BYTES);
        return putInfo(info, 0, object.pin().version(), object.pin().size());
    }

    static long read(HostState environment, Arguments call) {
        MemorySegment buffer = environment.memory.bytes(call.u32(2), call.u32(3));
        OpenObject object = toRead(environment, call);
        return environment
                .readAhead
                .read(object.pin(), offset(call), buffer.byteSize())
                .copyTo(buffer);
    }

    static long map(HostState environment, Arguments call) {
        long address = call.u32(2);
        MemorySegment pages = environment.memory.bytes(address, call.u32(3));
        if (address % AddressRange.PAGE_BYTES != 0) {
            throw GuestMemory.misuse("an address to map at that is not a page's");
        }
        OpenObject object = toRead(environment, call);
        Effect.Read read = object.pin().read(offset(call), pages.byteSize());
        if (read.length() > 0) {
            object.pin()
                    .fetch(environment.effects, read.offset(), read.length())
                    .copyTo(pages);
            if (object.pin().needsStore()) {
                environment.views.map(address, read);
            }
        }
        return read.length();
    }

    static long close(HostState environment, Arguments call) {
        requireOpen(environment, call);
        environment.descriptors.remove(call.i32(0));
        return DONE;
    }

    static long stat(HostState environment, Arguments call) {
        var stat = new Effect.Stat(key(environment, call, 0));
        Struct info = environment.memory.struct(call.u32(2), INFO_BYTES);
        return environment.effects.perform(stat) instanceof EffectAnswer.Found(var version, var size, var _)
                ? putInfo(info, 0, version, size)
                : MISSING;
    }

    static long list(HostState environment, Arguments call) {
        if (call.u32(5) == 0 || call.u32(5) > MAX_LIST) {
            throw GuestMemory.misuse("a limit for a listing that is not 1 to " + MAX_LIST);
        }
        var list = new Effect.List(name(environment, call, 0), name(environment, call, 2), call.i32(5));
        environment.writeBehind.beforeSdkCall(key -> key.startsWith(list.prefix()));
        Struct entries = environment.memory.struct(call.u32(4), call.u32(5) * ENTRY_BYTES);
        var listing = (EffectAnswer.Listing) environment.effects.perform(list);
        long at = 0;
        for (EffectAnswer.Listing.Entry entry : listing.entries()) {
            putInfo(entries, at, entry.version(), entry.size());
            entries.put(at + INFO_BYTES, spell(entry.key()));
            at += ENTRY_BYTES;
        }
        return listing.entries().size();
    }

    static long write(HostState environment, Arguments call) {
        return write(environment, call, Optional.empty(), Map.of());
    }

    static long writeTyped(HostState environment, Arguments call) {
        String type = environment.memory.text(call.u32(6), call.u32(7), MAX_CONTENT_TYPE_BYTES + 1);
        return write(environment, call, Optional.of(type), Map.of());
    }

    static long writeDescribed(HostState environment, Arguments call) {
        List<String> fields = environment.memory.fields(call.u32(6), call.u32(7), MAX_ATTRIBUTE_BYTES);
        var attributes = new HashMap<String, String>();
        for (int at = 0; at < fields.size(); at += 2) {
            if (at + 1 == fields.size() || attributes.put(fields.get(at), fields.get(at + 1)) != null) {
                throw GuestMemory.misuse("an attribute that is given twice, or has no value");
            }
        }
        return write(environment, call, Optional.ofNullable(attributes.remove("content-type")), attributes);
    }

    private static long write(
            HostState environment, Arguments call, Optional<String> type, Map<String, String> attributes) {
        if (type.filter(text -> text.length() > MAX_CONTENT_TYPE_BYTES
                        || !CONTENT_TYPE.matcher(text).matches())
                .isPresent()) {
            throw GuestMemory.misuse("a content type that is not TYPE/SUBTYPE in at most " + MAX_CONTENT_TYPE_BYTES
                    + " characters of printable ASCII");
        }
        Condition condition = condition(call.i64(4));
        return mutate(
                environment,
                call,
                call.u32(5),
                (key, bytes, isBlind) -> new Effect.Write(
                        key,
                        bytes,
                        condition,
                        type,
                        isBlind,
                        environment.keepsVersionOf(key),
                        Optional.empty(),
                        attributes));
    }

    static long append(HostState environment, Arguments call) {
        return mutate(environment, call, call.u32(4), Effect.Append::new);
    }

    static long delete(HostState environment, Arguments call) {
        var delete = environment.deletion(key(environment, call, 0), condition(call.i64(2)));
        environment.namespace.buckets.pinFilesAt(delete.key());
        if (environment.effects.perform(delete) instanceof EffectAnswer.ConditionFailed) {
            return CONDITION_FAILED;
        }
        environment.namespace.buckets.unlinkFilesAt(delete.key(), null);
        return DONE;
    }

    static long requireRoom(HostState environment, Arguments call) {
        environment.effects.requireWritable(call.i64(0));
        environment.effects.requireMore(call.u32(1));
        return DONE;
    }

    static long discard(HostState environment, Arguments call) {
        environment.memory.zero(call.u32(0), call.u32(1));
        environment.views.forgetWithin(call.u32(0), call.u32(0) + call.u32(1));
        return DONE;
    }

    static long fail(HostState environment, Arguments call) {
        throw new Failure(
                environment.memory.text(call.u32(0), call.u32(1), MAX_CODE_BYTES),
                environment.memory.text(call.u32(2), call.u32(3), MAX_MESSAGE_BYTES));
    }

    private interface MutationKind {
        Effect.Mutation of(String key, ByteString bytes, boolean isBlind);
    }

    private static long mutate(HostState environment, Arguments call, long infoAddress, MutationKind kind) {
        String key = key(environment, call, 0);
        MemorySegment bytes = environment.memory.bytes(call.u32(2), call.u32(3));
        Struct info = environment.memory.struct(infoAddress, INFO_BYTES);
        boolean isBlind = infoAddress == NOWHERE && !environment.hasOpen(key);
        EffectAnswer answer = environment.effects.mutate(
                bytes.byteSize(), () -> kind.of(key, ByteString.copyFrom(bytes.asByteBuffer()), isBlind));
        if (answer instanceof EffectAnswer.Written written) {
            environment.repin(key, written);
            return infoAddress == NOWHERE ? DONE : putInfo(info, 0, written.version(), written.size());
        }
        return CONDITION_FAILED;
    }

    /** Every call that takes a key goes on to an effect, so files that are waiting to be saved go first, and so does the key's. */
    static String key(HostState environment, Arguments call, int index) {
        String key = name(environment, call, index);
        environment.writeBehind.beforeSdkCall(key::equals);
        return key;
    }

    private static String name(HostState environment, Arguments call, int index) {
        MemorySegment spelling = environment.memory.bytes(call.u32(index), call.u32(index + 1));
        if (call.u32(index + 1) > MAX_KEY_BYTES) {
            throw GuestMemory.misuse("a name longer than " + MAX_KEY_BYTES + " bytes");
        }
        byte[] bytes = new String(spelling.toArray(JAVA_BYTE), ISO_8859_1)
                .replace(SPELT_NUL, "\0")
                .getBytes(ISO_8859_1);
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (CharacterCodingException _) {
            throw GuestMemory.misuse("a name that is not UTF-8");
        }
    }

    private static byte[] spell(String key) {
        String spelling = new String(key.getBytes(UTF_8), ISO_8859_1).replace("\0", SPELT_NUL);
        if (spelling.length() > MAX_KEY_BYTES) {
            throw new Failure(Failed.REJECTED, "a listing has a key with too many NULs to be spelt");
        }
        return (spelling + '\0').getBytes(ISO_8859_1);
    }

    private static OpenObject toRead(HostState environment, Arguments call) {
        environment.writeBehind.beforeSdkCall(
                requireOpen(environment, call).pin().key()::equals);
        return requireOpen(environment, call);
    }

    private static OpenObject requireOpen(HostState environment, Arguments call) {
        return environment
                .descriptors
                .objectAt(call.i32(0))
                .orElseThrow(() -> GuestMemory.misuse("an object that is not open"));
    }

    private static long offset(Arguments call) {
        if (call.i64(1) < 0) {
            throw GuestMemory.misuse("a negative offset");
        }
        return call.i64(1);
    }

    private static Condition condition(long code) {
        if (code < ALWAYS) {
            throw GuestMemory.misuse("a condition that is neither a version, nor 0 for absent, nor -1 for always");
        }
        if (code == ALWAYS) {
            return new Condition.Always();
        }
        return code == 0 ? new Condition.IfAbsent() : new Condition.IfVersion(code);
    }

    private static long putInfo(Struct target, long at, long version, long size) {
        target.put64(at, version);
        target.put64(at + Long.BYTES, size);
        return DONE;
    }
}
