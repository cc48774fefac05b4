package dev.driftwood.gateway.s3;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ByteRange;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.http.ResponseBody;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.shard.ObjectMachine;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** {@code GET} and {@code HEAD} of an object. One look-up pins a version, and every byte sent belongs to it. */
final class GetOperations {
    static final String PART_NUMBER = "partNumber";

    /** Small enough to stay in the core's own cache from the read to the send. */
    private static final int LOCAL_BUFFER_BYTES = 256 << 10;

    /** So much of a download is booked at the disk before it begins, and must be expected within the time below. */
    private static final int BOOKED_BYTES = 8 << 20;

    private static final Duration BOOKED_BYTES_WITHIN = Duration.ofMillis(500);

    /** A client that is refused would only ask again, and gives up after a few tries. So it waits here first. */
    private static final Duration WAIT_FOR_THE_DISK = Duration.ofSeconds(5);

    private static final Duration BOOKING_INTERVAL = Duration.ofMillis(250);

    private interface Sink {
        void write(ByteBuffer bytes) throws IOException;
    }

    private final S3StoreAdapter storage;

    GetOperations(S3StoreAdapter storage) {
        this.storage = storage;
    }

    Response serve(ObjectName name, Request request, Caller caller) throws RequestFailure {
        // One deadline until the head is out, so that an error still comes in time.
        Deadline toBegin = Api.deadline();
        ObjectVersion object = new VersioningOperations(storage).open(name, VersionIds.in(request), caller, toBegin);
        if (!Preconditions.allowRead(request, "", object)) {
            return ObjectHeaders.describe(Response.empty(304), object, request.target());
        }
        Optional<ByteRange> part = rangeAskedBy(request, object);
        ObjectSlice slice = part.map(range -> new ObjectSlice(object, range.offset(), range.length()))
                .orElse(ObjectSlice.whole(object));
        // No range can describe an empty part.
        boolean isPartial = part.isPresent() && slice.length() > 0;
        Response response =
                Response.streamed(isPartial ? 206 : 200, slice.length(), body -> send(slice, body, toBegin));
        if (isPartial) {
            response.with("Content-Range", part.orElseThrow().contentRange());
        }
        if (request.target().has(PART_NUMBER) && !ObjectParts.sizesIn(object).isEmpty()) {
            response.with("x-amz-mp-parts-count", ObjectParts.sizesIn(object).size());
        }
        if (request.headers().contains(ObjectChecksum.MODE, "ENABLED", true)) {
            addChecksum(response, slice, request.target().parameter(PART_NUMBER));
        }
        return ObjectHeaders.describe(response, object, request.target());
    }

    private static void addChecksum(Response response, ObjectSlice slice, Optional<String> partNumber)
            throws RequestFailure {
        List<ObjectChecksum> ofParts = partNumber.isPresent() ? ObjectParts.checksumsIn(slice.object()) : List.of();
        if (!ofParts.isEmpty()) {
            ObjectChecksum checksum = ofParts.get(MultipartUploads.partNumber(partNumber.orElseThrow()) - 1);
            response.with(checksum.kind().header(), checksum.value())
                    .with(MultipartChecksums.TYPE, MultipartChecksums.COMPOSITE);
        } else if (slice.length() == slice.object().size()) {
            ObjectChecksum.of(slice.object().metadata())
                    .ifPresent(checksum -> response.with(checksum.kind().header(), checksum.value())
                            .with(MultipartChecksums.TYPE, checksum.type()));
        }
    }

    private static Optional<ByteRange> rangeAskedBy(Request request, ObjectVersion object) throws RequestFailure {
        Optional<String> number = request.target().parameter(PART_NUMBER);
        if (number.isEmpty()) {
            return ByteRange.askedBy(request, object.etag(), object.size());
        }
        if (request.headers().contains("Range")) {
            throw ErrorCode.INVALID_REQUEST.because("Ask for either a Range or a partNumber.");
        }
        return Optional.of(ObjectParts.rangeOf(object, MultipartUploads.partNumber(number.get())));
    }

    private void send(ObjectSlice slice, ResponseBody body, Deadline toBegin) throws IOException {
        bookAtTheDisk(slice, toBegin.atMost(WAIT_FOR_THE_DISK));
        ObjectVersion object = slice.object();
        boolean isHere = storage.store().hasHere(object.name(), object.version(), slice.offset());
        // A short download must end in time and not be broken off, so it begins only once its bytes are in memory.
        boolean isShort = slice.length() <= SliceChannel.FEW_BYTES;
        long most = isHere ? LOCAL_BUFFER_BYTES : isShort ? SliceChannel.FEW_BYTES : SliceChannel.BUFFER_BYTES;
        int bufferBytes = (int) Math.min(slice.length(), most);
        boolean readsTwice = isShort
                && bufferBytes < slice.length()
                && !storage.store().isAtHand(object.name(), object.version(), slice.offset(), (int) slice.length())
                && !storage.store()
                        .load(
                                object.name(),
                                object.version(),
                                slice.offset(),
                                (int) slice.length(),
                                System.nanoTime(),
                                toBegin);
        try (var _ = storage.admission().admit(bufferBytes)) {
            if (readsTwice) {
                // The first reading shows that the bytes can be had in time, wherever they come from.
                readChecked(slice, bufferBytes, toBegin, _ -> {});
            }
            readChecked(slice, bufferBytes, toBegin, body::write);
        }
    }

    /** A download cannot be refused once it has begun, and too many of them at a disk would all crawl. */
    private void bookAtTheDisk(ObjectSlice slice, Deadline patience) throws RequestFailure {
        ObjectStore store = storage.store();
        ObjectName name = slice.object().name();
        long version = slice.object().version();
        int length = (int) Math.min(slice.length(), BOOKED_BYTES);
        if (length == 0 || slice.object().size() <= ObjectMachine.MAX_INLINE_BYTES) {
            return;
        }
        while (!store.isAtHand(name, version, slice.offset(), length)
                && !store.prefetch(
                        name, version, slice.offset(), length, System.nanoTime(), Optional.of(BOOKED_BYTES_WITHIN))) {
            if (!patience.pause(BOOKING_INTERVAL)) {
                throw ErrorCode.SLOW_DOWN.because("The disks that hold " + name + " have too much to read.");
            }
        }
    }

    /** It sends the very bytes that were checked. A file that the kernel sent could be damaged after its check. */
    private void readChecked(ObjectSlice slice, int bufferBytes, Deadline toBegin, Sink sink) throws IOException {
        ByteBuf memory = ByteBufAllocator.DEFAULT.directBuffer(bufferBytes);
        try (var source = new SliceChannel(storage.store(), List.of(slice), toBegin)) {
            ByteBuffer buffer = memory.nioBuffer(0, bufferBytes);
            while (source.read(buffer.clear()) > 0) {
                // What fits in the buffer is read whole before any of it is sent.
                while (bufferBytes == slice.length() && buffer.hasRemaining()) {
                    var _ = source.read(buffer);
                }
                sink.write(buffer.flip());
            }
        } finally {
            memory.release();
        }
    }
}
