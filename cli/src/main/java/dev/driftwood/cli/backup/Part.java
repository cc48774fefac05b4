package dev.driftwood.cli.backup;

import dev.driftwood.tooling.CommandException;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The objects that one of several machines copies. Parts are numbered from 1, and each object is in exactly one. */
record Part(int number, int count) {
    static Part parse(String text) {
        Matcher numbers = Pattern.compile("([1-9]\\d{0,3})/([1-9]\\d{0,3})").matcher(text);
        if (numbers.matches()) {
            var part = new Part(Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2)));
            if (part.number <= part.count) {
                return part;
            }
        }
        throw new CommandException("--part cannot be '" + text + "'. The second of three parts is 2/3");
    }

    boolean has(SavedVersion version) {
        return Math.floorMod(HexFormat.fromHexDigits(SavedFile.sha256(version.object()), 0, 8), count) == number - 1;
    }
}
