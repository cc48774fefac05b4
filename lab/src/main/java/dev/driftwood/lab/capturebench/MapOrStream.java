package dev.driftwood.lab.capturebench;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.driftwood.continuation.*;
import dev.driftwood.continuation.engine.aot.NativeEngine;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.memory.WrittenPages;
import dev.driftwood.continuation.run.FunctionRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.*;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.time.Instant;
import java.util.*;
import java.util.zip.CRC32C;

/** MapOrStream MODULE FILE: times each way of getting a file into a function, with a CRC-32C of every 16 KiB. */
public final class MapOrStream {
    private enum Way {
        BUFFERED_WINDOW(1 << 20), WINDOW(1 << 20), SMALL_WINDOW(256 << 10), BUFFERED_WHOLE(0), COPIED_WHOLE(0), MAPPED(0);

        final int window;

        Way(int window) {
            this.window = window;
        }
    }

    private static final int ROUNDS = 31;
    private static final MemorySegment BUFFER = Arena.global().allocate(64 << 20, 4096);

    private record File(FileChannel channel, int fd, Way way, long start) implements Answer.Bytes.Source {
        @Override
        public void copy(long offset, MemorySegment into) {
            for (long at = 0; at < into.byteSize(); at += 256 << 10) {
                MemorySegment step = into.asSlice(at, Math.min(256 << 10, into.byteSize() - at));
                try {
                    channel.read(step.asByteBuffer(), start + offset + at);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                check(step);
            }
        }

        @Override
        public int descriptor() {
            return way == Way.MAPPED ? fd : -1;
        }

        @Override
        public void check(MemorySegment bytes) {
            var crc = new CRC32C();
            ByteBuffer blocks = bytes.asByteBuffer();
            for (int at = 0; at < bytes.byteSize(); at += 16 << 10) {
                crc.reset();
                crc.update(blocks.limit(Math.min(blocks.capacity(), at + (16 << 10))).position(at));
            }
        }
    }

    public static void main(String[] paths) throws Throwable {
        var runtime = new FunctionRuntime(new NativeEngine(2), WrittenPages.best());
        byte[] prepared = runtime.compile(runtime.prepare(Files.readAllBytes(Path.of(paths[0]))));
        var functions = new EnumMap<Way, LoadedFunction>(Way.class);
        for (Way way : Way.values()) {
            functions.put(way, runtime.load(prepared));
        }
        int fd = (int) libc("open", ADDRESS, JAVA_INT).invoke(Arena.global().allocateFrom(paths[1]), 0);
        MethodHandle advise = libc("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        for (int rounds : new int[] {0, 100}) {
            for (boolean cold : new boolean[] {false, true}) {
                var times = new EnumMap<Way, double[][]>(Way.class);
                var results = new HashSet<Outcome>();
                for (int i = 0; i < ROUNDS; i++) {
                    for (Way way : Way.values()) {
                        if (cold) {
                            advise.invoke(fd, 0L, 0L, 4);
                        }
                        double[][] spent = times.computeIfAbsent(way, _ -> new double[2][ROUNDS]);
                        int round = i;
                        try (var channel = FileChannel.open(Path.of(paths[1]))) {
                            long size = channel.size();
                            results.add(LocalRunner.onGuestThread(() -> {
                                long cpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                                long wall = System.nanoTime();
                                Outcome outcome = run(functions.get(way), way, rounds, channel, fd, size);
                                spent[0][round] = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpu) / 1e6;
                                spent[1][round] = (System.nanoTime() - wall) / 1e6;
                                return outcome;
                            }));
                        }
                    }
                }
                System.out.println("rounds " + rounds + (cold ? " cold " : " warm ") + results);
                times.forEach((way, spent) -> {
                    Arrays.sort(spent[0]);
                    Arrays.sort(spent[1]);
                    System.out.printf("  %-16s CPU %5.1f ms, wait %5.1f ms%n", way, spent[0][ROUNDS / 2], spent[1][ROUNDS / 2]);
                });
            }
        }
    }

    private static Outcome run(LoadedFunction function, Way way, int rounds, FileChannel channel, int fd, long size) {
        String arguments = "{\"window\": " + way.window + ", \"rounds\": " + rounds + "}";
        Step step = function.start(new Inputs(arguments, 0, Instant.EPOCH), Limits.DEFAULT, Supervisor.UNBOUNDED);
        while (step instanceof Step.Yielded(var effect, var rest)) {
            Answer answer = new Answer.Found(1, size);
            if (effect instanceof Effect.Read read) {
                var file = new File(channel, fd, way, read.offset());
                answer = new Answer.Bytes(read.length(), file);
                if (way == Way.BUFFERED_WINDOW || way == Way.BUFFERED_WHOLE) {
                    file.copy(0, BUFFER.asSlice(0, read.length()));
                    answer = new Answer.Bytes(BUFFER.asSlice(0, read.length()));
                }
            }
            step = rest.resume(answer);
        }
        return ((Step.Finished) step).outcome();
    }

    private static MethodHandle libc(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
