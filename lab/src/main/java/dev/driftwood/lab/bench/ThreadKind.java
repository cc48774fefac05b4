package dev.driftwood.lab.bench;

import java.util.Arrays;
import java.util.regex.Pattern;

/** What a node's thread is for, by the first 15 characters of its name, which are all that the kernel keeps. */
public enum ThreadKind {
    GUEST("guest-\\d"),
    VIRTUAL("ForkJoinPool-|carrier-"),
    RAFT("[sc]\\d+-"),
    TRANSPORT("transport"),
    HTTP("http"),
    DISK("disk-"),
    ROCKSDB("rocksdb"),
    JIT("C[12] Comp"),
    GC("GC |G1 |VM Thread"),
    OTHER("");

    private final Pattern start;

    ThreadKind(String start) {
        this.start = Pattern.compile(start);
    }

    public static ThreadKind of(String threadName) {
        return Arrays.stream(values())
                .filter(kind -> kind.start.matcher(threadName).lookingAt())
                .findFirst()
                .orElseThrow();
    }
}
