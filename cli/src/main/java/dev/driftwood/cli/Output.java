package dev.driftwood.cli;

import dev.driftwood.tooling.Json;
import picocli.CommandLine.Option;

/** {@code --json}: whether a command's answer is for a program or for a person. */
public final class Output {
    /**
     * Gives a script fields to parse, so use it in scripts. It is off because people read the plain form more easily.
     * Nothing was measured, and no journal entry covers it.
     */
    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    public boolean isJson() {
        return json;
    }

    /** Prints {@code answer} as JSON if that was asked for, and otherwise has {@code inWords} print it. */
    public void print(Object answer, Runnable inWords) {
        if (json) {
            System.out.println(Json.pretty(answer));
        } else {
            inWords.run();
        }
    }

    public void print(Object answer, String inWords) {
        print(answer, () -> System.out.println(inWords));
    }
}
