package dev.driftwood.lab.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply.Write;
import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.history.Span;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TriggerCheckTest {
    private static final String KEY = "box/key";
    private static final Span SPAN = new Span(0, 1);
    private static final KeyAccess.Actor BY = new KeyAccess.Actor("a client", SPAN, Promise.LINEARIZABLE);
    private static final Digest CONTENT = Digest.of(new byte[0]);

    /** A write is its version, a deletion has a minus, a question mark is in doubt, and a read has an r. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            1 2,      1.0 1.1 2.0 2.1,
            1 2,      2.0 2.1 1.0 1.1,
            1 -2 3,   3.0 3.1 1.0 1.1,          version 1 after its object had been deleted
            1 2 -3,   2.0 2.1,                  never acted on version 1
            1 2 -3,   1.0 1.1,
            1 ? -3,   1.0 1.1 2.0 2.1,
            1 ? -3,   1.0 1.1,
            1 -2 3,   3.0 3.1,
            1 -? 3 r3, 3.0 3.1,
            1 2 -?,   2.0 2.1,
            1 -2 3 4, 4.0 4.1,                  never acted on version 3
            1 -? 2 r2, 2.0 2.1,                 never acted on version 1
            1 2,      1.0 1.1,                  never acted on version 2
            1 ? 3,    1.0 1.1 3.0 3.1,          never acted on version 2
            1,        1.0 1.1 1.0 1.1,          once for version 1
            1,        1.0 1.0 1.1,              once for version 1
            1 2,      1.0 2.0 1.1 2.1,          two versions at once
            1,        1.0,                      once for version 1
            1 -2,     1.0 1.1 2.0 2.1,          which no write made
            1 ?,      1.0 1.1 2.0 2.1,          which no write made
            """)
    void aTallyHasEachVersionsTwoLinesOnceAndNothingElse(String writes, String tally, String flaw) {
        List<String> lines =
                Stream.of(tally.split(" ")).map(line -> line + ":48").toList();
        List<Call> calls = List.of(
                new Call(SPAN, "s0", new Request.Watch("box/", "t"), new Reply.Saved(0)),
                new Call(SPAN, "s0", new Request.Tally(KEY, "t"), new Reply.Found(1, CONTENT, lines, null)));

        List<Violation> found = TriggerCheck.of(
                calls,
                Stream.of(writes.split(" ")).map(TriggerCheckTest::access).toList(),
                _ -> true);

        if (flaw == null) {
            assertThat(found).isEmpty();
        } else {
            assertThat(found)
                    .singleElement()
                    .extracting(Violation::what)
                    .asString()
                    .contains(flaw);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 1"})
    void aTallyMayNotGrowOnceItsObjectHasBeenDeleted(long emptyAt, int violations) {
        var tally = new Request.Tally(KEY, "t");
        List<Call> calls = List.of(
                new Call(SPAN, "s0", new Request.Watch("box/", "t"), new Reply.Saved(0)),
                new Call(new Span(emptyAt, 3), "s0", tally, new Reply.Found(1, CONTENT, List.of(), null)),
                new Call(new Span(4, 5), "s0", tally, new Reply.Found(2, CONTENT, List.of("1.0:48", "1.1:48"), null)));

        assertThat(TriggerCheck.of(calls, List.of(access("1"), access("-2")), _ -> false))
                .hasSize(violations);
    }

    @Test
    void aNumberThatABlindWriteTookAfterAReadIsNoVersionToActOn() {
        Script.Step put = HandMade.step(Script.Action.PUT, "a", KEY);
        Request.Invoke call = HandMade.probe("a", HandMade.step(Script.Action.READ, "a", KEY), put, put);
        Reply outcome =
                HandMade.succeeded(call, List.of(HandMade.saw(1), HandMade.saw(0), HandMade.saw(0)), new Write(KEY, 3));
        Invocation invocation =
                Invocation.among(List.of(new Call(SPAN, "s0", call, outcome))).getFirst();

        assertThat(ScriptReplay.of(invocation).orElseThrow().accesses)
                .filteredOn(KeyAccess.Draft.class::isInstance)
                .extracting("version")
                .containsExactly(2L);
    }

    private static KeyAccess access(String write) {
        if (write.startsWith("r")) {
            return new KeyAccess.Read(KEY, BY, Long.parseLong(write.substring(1)), CONTENT);
        }
        KeyAccess.Change change =
                write.startsWith("-") ? new KeyAccess.Change.Remove() : new KeyAccess.Change.Replace(CONTENT);
        return write.endsWith("?")
                ? new KeyAccess.Doubt(KEY, BY, change, Request.ALWAYS)
                : new KeyAccess.Write(KEY, BY, Long.parseLong(write.replace("-", "")), change, Request.ALWAYS);
    }
}
