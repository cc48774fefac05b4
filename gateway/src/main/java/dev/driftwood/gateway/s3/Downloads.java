package dev.driftwood.gateway.s3;

import dev.driftwood.cluster.Deadline;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.http.ResponseBody;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.read.ObjectReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** {@code GET} and {@code HEAD} of an object. One look-up pins a version, and every byte sent belongs to it. */
final class Downloads {
    /** How much of a local file is checked before the kernel is asked to send it. */
    private static final int REGION_BYTES = 1024 * 1024;

    private final Storage storage;

    Downloads(Storage storage) {
        this.storage = storage;
    }

    Response serve(ObjectName name, Request request) throws RequestFailure {
        // One deadline until the head is out, so that an error still comes in time.
        Deadline toBegin = Api.deadline();
        ObjectVersion object = storage.open(name, toBegin);
        if (!Preconditions.allowRead(request, "", object)) {
            return ObjectHeaders.describe(Response.empty(304), object, request.target());
        }
        Optional<String> range = request.header("Range").filter(_ -> Preconditions.allowRange(request, object));
        Optional<Slice> part = range.isPresent() ? Slice.ofRange(object, range.get()) : Optional.empty();
        Slice slice = part.orElse(Slice.whole(object));
        Response response =
                Response.streamed(part.isPresent() ? 206 : 200, slice.length(), body -> send(slice, body, toBegin));
        if (part.isPresent()) {
            response.with("Content-Range", slice.contentRange());
        }
        return ObjectHeaders.describe(response, object, request.target());
    }

    /** Objects have no tags, but clients ask for them before they copy one. */
    Response tags(ObjectName name) throws RequestFailure {
        storage.open(name);
        return XmlDocument.of("Tagging").add("TagSet", "").toResponse();
    }

    private void send(Slice slice, ResponseBody body, Deadline toBegin) throws IOException {
        int bufferBytes = (int) Math.min(slice.length(), SliceChannel.BUFFER_BYTES);
        // Admitted even if the file is here: once the head is out, it is too late to refuse.
        try (var _ = storage.admission().admit(bufferBytes)) {
            long offset = body.takesFiles() ? sendLocalRegions(slice, body, toBegin) : slice.offset();
            if (offset < slice.end()) {
                var rest = new Slice(slice.object(), offset, slice.end() - offset);
                sendCopies(rest, body, bufferBytes, offset == slice.offset() ? toBegin : Api.deadline());
            }
        }
    }

    /** Sends what lies in sound files on this node, and returns the offset of the first byte that does not. */
    private long sendLocalRegions(Slice slice, ResponseBody body, Deadline toBegin) throws IOException {
        long offset = slice.offset();
        try (ObjectReader reader =
                storage.store().reader(slice.object().name(), slice.object().version())) {
            while (offset < slice.end()) {
                int wanted = (int) Math.min(REGION_BYTES, slice.end() - offset);
                Optional<ObjectReader.Region> region =
                        reader.verifiedRegion(offset, wanted, offset == slice.offset() ? toBegin : Api.deadline());
                if (region.isEmpty()) {
                    break;
                }
                body.transfer(
                        region.get().file(),
                        region.get().position(),
                        region.get().length());
                offset += region.get().length();
            }
        }
        return offset;
    }

    private void sendCopies(Slice slice, ResponseBody body, int bufferBytes, Deadline toBegin) throws IOException {
        ByteBuf memory = ByteBufAllocator.DEFAULT.directBuffer(bufferBytes);
        try (var source = new SliceChannel(storage.store(), List.of(slice), toBegin)) {
            ByteBuffer buffer = memory.nioBuffer(0, bufferBytes);
            while (source.read(buffer.clear()) > 0) {
                body.write(buffer.flip());
            }
        } finally {
            memory.release();
        }
    }
}
