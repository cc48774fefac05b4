package dev.driftwood.lab.scale;

import dev.driftwood.tooling.CommandException;
import java.util.List;
import java.util.stream.IntStream;

/** One of several clients that share a job. They are numbered from 0. */
public record Part(int index, int count) {
    public static final Part WHOLE = new Part(0, 1);

    public Part {
        if (index < 0 || index >= count) {
            throw new CommandException("a part is one of 0/N to N-1/N, not " + index + "/" + count);
        }
    }

    /** As in {@code 2/12}. */
    public static Part parse(String text) {
        if (!text.matches("\\d{1,6}/\\d{1,6}")) {
            throw new CommandException("a part is written as in 2/12, not as " + text);
        }
        int slash = text.indexOf('/');
        return new Part(Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
    }

    /** This part's share of the numbers below {@code limit}. */
    List<Integer> shareOf(int limit) {
        return IntStream.iterate(index, i -> i < limit, i -> i + count).boxed().toList();
    }
}
