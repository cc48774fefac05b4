package dev.driftwood.invocation.simulation;

import java.util.List;

/**
 * What a {@link ScriptedFunction} did and was told, which it prints as its result. It has a line for each effect.
 *
 * <pre>
 *   LOCKED key                            it made this name exclusively, and removes it again at its end
 *   OPENED key version size
 *   READ key version size content         of the version that it has just opened
 *   PUT key version size content          the numbers are 0 if it was blind
 *   APPENDED key version size content
 * </pre>
 */
record Diary(String text) {
    static final Diary EMPTY = new Diary("");

    enum Kind {
        LOCKED,
        OPENED,
        READ,
        PUT,
        APPENDED
    }

    record Line(Kind kind, String key, long version, long size, String content) {
        boolean isWrite() {
            return kind == Kind.PUT || kind == Kind.APPENDED;
        }
    }

    Diary with(Kind kind, String key, long version, long size, String content) {
        return new Diary(text + kind + " " + key + " " + version + " " + size + " " + content + "\n");
    }

    List<Line> lines() {
        return text.lines()
                .map(line -> line.split(" ", -1))
                .map(words -> new Line(
                        Kind.valueOf(words[0]), words[1], Long.parseLong(words[2]), Long.parseLong(words[3]), words[4]))
                .toList();
    }
}
