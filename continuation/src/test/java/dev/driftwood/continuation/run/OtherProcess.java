package dev.driftwood.continuation.run;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalTransaction;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;

/** A second JVM with its own copy of the objects. It takes a continuation, answers one effect, and sends it back. */
final class OtherProcess implements AutoCloseable {
    private final Process process;

    /** The objects are the files in {@code folder}, in the bucket "b". */
    OtherProcess(Path prepared, Path folder) throws IOException {
        process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + Guests.HOME.resolve("jvm.options"),
                        "-Ddriftwood.home=" + Guests.HOME,
                        "-cp",
                        System.getProperty("java.class.path"),
                        OtherProcess.class.getName(),
                        prepared.toString(),
                        folder.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    byte[] advance(byte[] continuation) throws IOException {
        send(new DataOutputStream(process.getOutputStream()), continuation);
        var reply = new DataInputStream(process.getInputStream());
        return reply.readNBytes(reply.readInt());
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    static LocalObjects objectsIn(Path folder) throws IOException {
        var objects = new LocalObjects();
        try (var files = Files.list(folder)) {
            for (Path file : files.sorted().toList()) {
                objects.put("b/" + file.getFileName(), Files.readAllBytes(file));
            }
        }
        return objects;
    }

    /** Answers the pending effect, and any refetches that follow it. */
    static Step answerOne(Step.Yielded pending, LocalTransaction objects) {
        return LocalRunner.onGuestThread(() -> {
            Step step = pending.rest().resume(objects.answer(pending.effect()));
            while (step instanceof Step.Yielded(Effect.Refetch refetch, var rest)) {
                step = rest.resume(objects.answer(refetch));
            }
            return step;
        });
    }

    public static void main(String[] paths) throws IOException, InvalidContinuationException {
        LoadedFunction function = Guests.load(Files.readAllBytes(Path.of(paths[0])));
        LocalObjects objects = objectsIn(Path.of(paths[1]));
        var requests = new DataInputStream(System.in);
        while (true) {
            var encoded = MemorySegment.ofArray(requests.readNBytes(requests.readInt()));
            var pending = (Step.Yielded) function.restore(encoded, RunSupervisor.UNBOUNDED);
            try (var rest = ((Step.Yielded) answerOne(pending, new LocalTransaction(objects))).rest()) {
                send(new DataOutputStream(System.out), rest.encode());
            }
        }
    }

    private static void send(DataOutputStream out, byte[] bytes) throws IOException {
        out.writeInt(bytes.length);
        out.write(bytes);
        out.flush();
    }
}
