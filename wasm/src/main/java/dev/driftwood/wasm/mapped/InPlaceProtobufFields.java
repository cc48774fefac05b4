package dev.driftwood.wasm.mapped;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A serialized message whose long fields are read and written where they are. Protocol Buffers itself would copy all of
 * a {@link MappedBytes} to the heap before it parsed any.
 */
public final class InPlaceProtobufFields {
    private static final int MAP_KEY = 1;
    private static final int MAP_VALUE = 2;

    private final Map<Integer, List<MappedBytes>> longFields = new HashMap<>();
    private final ByteString.Output rest = ByteString.newOutput();

    /** @param numbers of the long fields, which must be of bytes, strings or messages */
    public InPlaceProtobufFields(MappedBytes message, Set<Integer> numbers) throws IOException {
        this(message, numbers, Set.of());
    }

    /** @param skipped fields that are left out altogether, because they may be very many. {@link #each} reads those */
    public InPlaceProtobufFields(MappedBytes message, Set<Integer> numbers, Set<Integer> skipped) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(message.newInput(), 64);
        int copied = 0;
        while (!in.isAtEnd()) {
            int start = in.getTotalBytesRead();
            int tag = in.readTag();
            int number = WireFormat.getTagFieldNumber(tag);
            if (!numbers.contains(number) && !skipped.contains(number)) {
                in.skipField(tag);
                continue;
            }
            int length = in.readRawVarint32();
            in.skipRawBytes(length);
            message.slice(copied, start - copied).writeTo(rest);
            copied = in.getTotalBytesRead();
            if (numbers.contains(number)) {
                longFields.computeIfAbsent(number, _ -> new ArrayList<>()).add(message.slice(copied - length, length));
            }
        }
        message.slice(copied, message.size() - copied).writeTo(rest);
    }

    /** The message without its long fields. */
    public ByteString rest() {
        return rest.toByteString();
    }

    /** Empty if the message lacks it. */
    public MappedBytes bytes(int number) {
        List<MappedBytes> values = longFields.get(number);
        return values == null ? MappedBytes.of(new byte[0]) : values.getLast();
    }

    /** For a map from strings to bytes. */
    public Map<String, MappedBytes> map(int number) throws IOException {
        var map = new HashMap<String, MappedBytes>();
        for (MappedBytes entry : longFields.getOrDefault(number, List.of())) {
            var fields = new InPlaceProtobufFields(entry, Set.of(MAP_KEY, MAP_VALUE));
            map.put(fields.bytes(MAP_KEY).toByteString().toStringUtf8(), fields.bytes(MAP_VALUE));
        }
        return map;
    }

    /**
     * The values of one field of bytes, strings or messages, found as they are asked for and not copied. The message's other
     * fields must be such too, or numbers below 2^31. If it is damaged, the stream throws {@link IllegalArgumentException}.
     */
    public static Stream<MappedBytes> each(MappedBytes message, int number) {
        var in = new MappedDecoder(message);
        return Stream.generate(() -> skipTo(in, number) ? Optional.of(in.sized()) : Optional.<MappedBytes>empty())
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow);
    }

    /** As {@link #each}, for a field that is one number. */
    public static int number(MappedBytes message, int number) {
        var in = new MappedDecoder(message);
        return skipTo(in, number) ? in.u32() : 0;
    }

    private static boolean skipTo(MappedDecoder in, int number) {
        while (in.hasMore()) {
            int tag = in.u32();
            if (WireFormat.getTagFieldNumber(tag) == number) {
                return true;
            }
            int numberOrLength = in.u32();
            in.bytes(WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT ? 0 : numberOrLength);
        }
        return false;
    }

    /** Adds a field to a message that has been written. */
    public static void append(OutputStream out, int number, MappedBytes value) throws IOException {
        head(number, value.size()).writeTo(out);
        value.writeTo(out);
    }

    public static void appendMapEntry(OutputStream out, int number, String key, MappedBytes value) throws IOException {
        ByteString name = ByteString.copyFromUtf8(key);
        appendMessage(out, number, head(MAP_KEY, name.size()).concat(name), MAP_VALUE, value);
    }

    /** Adds a field that is a message itself, which is given as its short fields and then one long one. */
    public static void appendMessage(
            OutputStream out, int number, ByteString shortFields, int longNumber, MappedBytes value)
            throws IOException {
        ByteString start = shortFields.concat(head(longNumber, value.size()));
        head(number, start.size() + value.size()).concat(start).writeTo(out);
        value.writeTo(out);
    }

    private static ByteString head(int number, int length) throws IOException {
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream out = CodedOutputStream.newInstance(bytes, 32);
        out.writeTag(number, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        out.writeUInt32NoTag(length);
        out.flush();
        return bytes.toByteString();
    }
}
