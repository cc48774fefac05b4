package dev.driftwood.lab.bench.scenario;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.load.Call;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32;

/** The checksum of a range of an object, which is checked against the file that the object was made from. */
record SampleCall(String source, Path file, long offset, int length, int liveStateKib) implements Call {
    static SampleCall anywhereIn(String source, Path file, int length, int liveStateKib, RandomGenerator random) {
        long size = file.toFile().length();
        int fitting = (int) Math.min(length, size);
        return new SampleCall(source, file, random.nextLong(size - fitting + 1), fitting, liveStateKib);
    }

    @Override
    public String function() {
        return "sample";
    }

    @Override
    public String arguments() {
        return Json.compact(
                Map.of("source", source, "offset", offset, "length", length, "live_state_kib", liveStateKib));
    }

    @Override
    public Optional<String> findFault(InvocationReply reply, NodeClient client) {
        try (var bytes = new RandomAccessFile(file.toFile(), "r")) {
            byte[] range = new byte[length];
            bytes.seek(offset);
            bytes.readFully(range);
            var crc = new CRC32();
            crc.update(range);
            String expected = "%08x".formatted(crc.getValue());
            return reply.result().equals(expected)
                    ? Optional.empty()
                    : Optional.of("it printed " + reply.result() + ", not " + expected);
        } catch (IOException e) {
            throw new CommandException("cannot read " + file, e);
        }
    }
}
