package dev.driftwood.lab.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Span;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobCheckTest {
    private static final Request.Tally TALLY = new Request.Tally("box/key", "job");
    private static final Digest CONTENT = Digest.of(new byte[0]);

    /** The job starts between 10 and 20. Each letter is a post under that id, in upper case if it was taken. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            5,  1, aAA,
            15, 1, A,
            15, 0, '',
            25, 0, '',
            5,  0, '',  0 times
            5,  2, A,   2 times
            25, 1, A,   came later
            5,  1, aa,  never delivered
            5,  1, aB,  more successes
            15, 0, A,   more successes
            """)
    void anObjectFromBeforeHasOneLineAndOneNotice(long writtenAt, int lines, String posts, String flaw) {
        List<Call> calls = List.of(
                new Call(
                        new Span(writtenAt, writtenAt + 1),
                        "s0",
                        new Request.Put("box/key", CONTENT, Request.ALWAYS),
                        new Reply.Saved(1)),
                new Call(new Span(10, 20), "s0", new Request.StartJob("box/", "job"), new Reply.Saved(0)),
                new Call(
                        new Span(30, 31),
                        "s0",
                        TALLY,
                        new Reply.Found(1, CONTENT, Collections.nCopies(lines, "1.0:48"), null)));
        List<Event.Notice> notices = posts.chars()
                .mapToObj(id -> new Event.Notice(
                        25,
                        Character.toString(Character.toLowerCase(id)),
                        TALLY,
                        "succeeded",
                        Character.isUpperCase(id)))
                .toList();

        assertThat(JobCheck.of(calls, notices))
                .hasSize(flaw == null ? 0 : 1)
                .allMatch(violation -> violation.what().contains(flaw));
    }
}
