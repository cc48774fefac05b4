package dev.driftwood.continuation.run;

import static dev.driftwood.continuation.run.Runs.failure;
import static dev.driftwood.continuation.run.Runs.stdout;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner.Result;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Other people's programs, built unchanged from Debian's sources. Each runs on both engines, and again moving between them
 * at every effect. {@link SqliteTest} has one more.
 */
class RealProgramsTest {
    private static final BothEngines LUA = load("lua");

    /** Those of the last run, which is the one that moved. */
    private LocalObjects objects = Runs.objects();

    /** Lua's errors and its coroutines are both made of {@code longjmp}. */
    @Test
    void luaCatchesErrorsAndResumesCoroutinesAcrossMoves() {
        Result moved = lua("""
                local looks = 0
                local function move() looks = looks + 1; assert(not io.open('/b/missing' .. looks)) end
                local function fall(depth) move(); if depth == 0 then error({code = 7}) end; fall(depth - 1) end
                local ok, thrown = pcall(function() move(); print(pcall(fall, 3) == false); fall(20) end)
                print(ok, thrown.code)
                local squares = coroutine.wrap(function()
                  for i = 1, 3 do pcall(function() move(); coroutine.yield(i * i); error('again') end) end
                end)
                print(squares(), squares(), squares())
                print(pcall(table.sort, {3, 1, 2}, function() move(); error('in a comparison', 0) end))
                print(load('return +'))
                """);

        assertThat(stdout(moved)).isEqualTo("""
                true
                false\t7
                1\t4\t9
                false\tin a comparison
                nil\t[string "return +"]:1: unexpected symbol near '+'
                """);
        assertThat(moved.effects()).hasSizeGreaterThan(30);
    }

    @Test
    void luaFindsTheFilesThatItExpects() {
        Result moved = lua("""
                local scratch = os.tmpname()
                assert(io.open(scratch, 'w')):write(io.read('l'), os.getenv('WHO')):close()
                assert(io.open('helper.lua', 'w')):write('return {size = io.open("/b/one"):seek("end")}'):close()
                print(require('helper').size, io.open('/tmp/helper.lua') ~= nil)
                local unnamed = io.tmpfile():write('unnamed'); unnamed:seek('set'); print(unnamed:read('a'))
                assert(io.open('/b/greeting.part', 'w')):write(io.lines(scratch)()):close()
                assert(os.rename('/b/greeting.part', '/b/greeting'))
                print(io.open('/b/nothing'))
                print(os.remove('/tmp/nothing'))
                print(os.execute(), os.clock() >= 0, os.date('!%Y', os.time()))
                """);

        assertThat(stdout(moved)).isEqualTo("""
                1500000\ttrue
                unnamed
                nil\t/b/nothing: No such file or directory\t44
                nil\t/tmp/nothing: No such file or directory\t44
                false\ttrue\t1970
                """);
        assertThat(writtenKeys(moved)).containsExactly("b/greeting", "b/greeting.part");
        assertThat(objects.get("b/greeting").orElseThrow()).asString(UTF_8).isEqualTo("hello, world");
    }

    @Test
    void anErrorThatLuaDoesNotCatchNamesItsLine() {
        Outcome.Failed failed = failure(lua("\nerror('nobody catches this')"));

        assertThat(failed.code()).isEqualTo(Outcome.Failed.EXIT);
        assertThat(failed.stderr()).contains("/b/script.lua:2: nobody catches this");
    }

    @Test
    void bzip2ReadsAndWritesWhatDebiansOwnDoes() {
        byte[] text = "a line of a long text\n".repeat(20_000).getBytes(UTF_8);
        BothEngines bzip2 = load("bzip2");

        stdout(run(bzip2, "b/text", text, "{\"argv\": [\"bzip2\", \"/b/text\"]}"));
        byte[] packed = objects.get("b/text.bz2").orElseThrow();

        assertThat(packed).isEqualTo(Guests.output(text, "bzip2"));
        assertThat(objects.get("b/text")).isEmpty();
        stdout(run(bzip2, "b/text.bz2", packed, "{\"argv\": [\"bzip2\", \"-d\", \"/b/text.bz2\"]}"));
        assertThat(objects.get("b/text").orElseThrow()).isEqualTo(text);
    }

    private Result lua(String script) {
        return run(LUA, "b/script.lua", script.getBytes(UTF_8), """
                {"argv": ["lua", "/b/script.lua"], "env": {"WHO": "world"}, "stdin": "hello, \\n"}""");
    }

    private Result run(BothEngines program, String key, byte[] contents, String arguments) {
        return Runs.bothWays(
                program,
                () -> {
                    objects = Runs.objects();
                    objects.put(key, contents);
                    return objects;
                },
                Runs.inputs(arguments),
                Limits.DEFAULT);
    }

    private static List<String> writtenKeys(Result result) {
        return result.effects().stream()
                .filter(Effect.Mutation.class::isInstance)
                .map(Effect::key)
                .toList();
    }

    private static BothEngines load(String name) {
        try {
            return Guests.load(
                    Guests.prepare(Files.readAllBytes(Guests.HOME.resolve("build/examples/" + name + ".wasm"))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
