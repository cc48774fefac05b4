package dev.driftwood.continuation;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The inputs of the guest {@code self_check}. */
public record SelfCheck(List<String> sources, int views, int viewKib) {
    public static final String GUEST = "self_check";
    public static final int SOURCES = 4;

    /** A view may begin this far into its source. */
    private static final int SLACK_BYTES = 4096;

    public byte[] bytesOfSource(int index) {
        long[] words = LongStream.range(0, (viewKib * 1024L + SLACK_BYTES) / Long.BYTES)
                .map(word -> (long) index << Integer.SIZE | word)
                .toArray();
        return MemorySegment.ofArray(words).toArray(ValueLayout.JAVA_BYTE);
    }

    public String arguments(int seed, int late, String log, String copy) {
        String names = sources.stream().collect(Collectors.joining("\", \"", "[\"", "\"]"));
        return """
                {"seed": %d, "sources": %s, "views": %d, "view_kib": %d, "late": %d, "log": "%s", "copy": "%s"}""".formatted(seed, names, views, viewKib, late, log, copy);
    }
}
