package dev.driftwood.cli.client;

import java.io.Console;
import java.util.Optional;

/** A line of standard error that a terminal shows in place of the one before it. */
final class ProgressLine {
    private static final int BAR_WIDTH = 20;
    private static final boolean IS_TERMINAL =
            Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();

    private ProgressLine() {}

    static String bar(long done, long total) {
        int filled = total == 0 ? 0 : (int) (BAR_WIDTH * done / total);
        return "[" + "#".repeat(filled) + "-".repeat(BAR_WIDTH - filled) + "]";
    }

    static void show(String line) {
        System.err.print(IS_TERMINAL ? line + "\033[K\r" : line + "\n");
    }

    static void clear() {
        System.err.print(IS_TERMINAL ? "\033[K" : "");
    }
}
