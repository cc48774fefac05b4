package dev.driftwood.continuation.run;

import static dev.driftwood.continuation.run.Runs.bothWays;
import static dev.driftwood.continuation.run.Runs.failure;
import static dev.driftwood.continuation.run.Runs.inputs;
import static dev.driftwood.continuation.run.Runs.sdk;
import static dev.driftwood.continuation.run.Runs.stdout;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.continuation.BothEngines;
import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.Scripts;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalRunner.Result;
import dev.driftwood.continuation.prepare.ModuleParts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripts on QuickJS: in place on each engine, and moving between the engines at every effect. */
class JavaScriptTest {
    private static final BothEngines API = Scripts.load(Scripts.SOURCES.resolve("api.js"));
    private static final BothEngines DEPLOYED = API.deployed(Limits.DEFAULT);

    @TempDir
    Path folder;

    @Test
    void aScriptReadsARangeAndCarriesNoneOfWhatItsStartUpMade() {
        Result result = LocalRunner.moving(DEPLOYED, Runs.objects()).run(sdk("range"), Limits.DEFAULT);

        List<Integer> range =
                IntStream.range(1000, 1004).mapToObj(at -> Runs.ONE[at] & 0xFF).toList();
        assertThat(stdout(result)).isEqualTo(range.toString().replace(" ", "") + " 2 0\n");
        assertThat(result.continuationBytes()).isNotEmpty().allMatch(bytes -> bytes < 128 << 10);
        assertThat(bothWays(API, sdk("range")).continuationBytes()).allMatch(bytes -> bytes > 2 << 20);
    }

    @Test
    void aScriptWritesAppendsListsAndDeletes() {
        assertThat(printed("objects")).isEqualTo("""
                0 null
                13 żółw 🐢! [2,3]
                b/out/once:0,b/out/text:13,b/out/view:2
                b/out/text
                false true
                null 1500000 true 7
                TypeError not_found
                """);
    }

    @Test
    void aListingGivesTheWholeOfANameWithANulAlsoAtTheEndOfAPage() {
        var objects = new LocalObjects();
        IntStream.range(0, 999).forEach(i -> objects.put("b/n/" + (1000 + i), new byte[0]));
        objects.put("b/n/a\0x", new byte[0]);
        objects.put("b/n/b", new byte[0]);

        assertThat(stdout(LocalRunner.inPlace(DEPLOYED, objects).run(sdk("oddNames"), Limits.DEFAULT)))
                .isEqualTo("[\"b/n/1998\",\"b/n/a\\u0000x\",\"b/n/b\"]\n");
    }

    @Test
    void namesUnderTmpTravelWithTheScriptAndAreNotObjects() {
        assertThat(printed("scratch")).isEqualTo("""
                null undefined 7
                [1,2,3] [3,4] żółw
                null false
                /tmp/a:4,/tmp/b:7 true
                not_found TypeError
                """);
    }

    @Test
    void aListingGoesOnPastOnePage() {
        var objects = new LocalObjects();
        IntStream.range(1000, 3000).forEach(number -> objects.put("b/many/" + number, new byte[0]));

        assertThat(stdout(LocalRunner.moving(DEPLOYED, objects).run(sdk("manyObjects"), Limits.DEFAULT)))
                .isEqualTo("2000 b/many/2000\n");
    }

    @Test
    void aCallThatCannotBeHonouredThrows() {
        assertThat(printed("misuse"))
                .isEqualTo("TypeError,TypeError,TypeError,RangeError,RangeError,TypeError,TypeError,RangeError\n");
    }

    @Test
    void tasksStartFromCopiesAndReturnValues() {
        String result =
                "{\"bytes\":[%d,%d],\"when\":\"1970-01-01T00:00:00.00%dZ\",\"large\":\"1180591620717411303424\"}";

        assertThat(printed("fork"))
                .isEqualTo("task 0 1\ntask 1 1\n[%s,%s] 0 true []\n"
                        .formatted(
                                result.formatted(Runs.ONE[0] & 0xFF, Runs.ONE[1] & 0xFF, 0),
                                result.formatted(Runs.TWO[0] & 0xFF, Runs.TWO[1] & 0xFF, 1)));
        assertThat(printed("randomInTasks")).isEqualTo("5\n");
    }

    @Test
    void theTimeAndTheRandomNumbersAreThoseOfTheInvocation() {
        String arguments = sdk("timeAndRandomness").arguments();
        Instant time = Instant.parse("2031-02-03T04:05:06Z");

        String first = stdout(bothWays(API, new RunInputs(arguments, 1, time)));
        String second = stdout(bothWays(API, new RunInputs(arguments, 2, time)));

        assertThat(List.of(first, second))
                .allMatch(printed -> printed.startsWith("2031-02-03T04:05:06.000Z 1500 0."))
                .doesNotHaveDuplicates();
    }

    @Test
    void aRandomNumberThatIsDrawnBeforeTheArgumentsIsNotFrozenIntoTheImage() {
        BothEngines script = Scripts.load(folder, "const id = Math.random(); console.log(id, driftwood.args);");

        assertThat(IntStream.range(0, 3)
                        .mapToObj(seed -> stdout(bothWays(script, new RunInputs("{}", seed, Instant.EPOCH)))))
                .doesNotHaveDuplicates();
    }

    @Test
    void noCallSeesWhatAnotherDidToTheStartUpsObjects() {
        for (int add = 0; add < 6; add++) {
            Result result =
                    LocalRunner.moving(DEPLOYED, Runs.objects()).run("{\"case\": \"ownState\", \"add\": " + add + "}");

            assertThat(stdout(result)).isEqualTo("1 " + (49 + add) + " 1 2499900001\n");
        }
    }

    @Test
    void argumentsAreOrdinaryValuesAndOnlyThoseThatAreUsedAreLookedAt() {
        BothEngines script = Scripts.load(
                folder, "driftwood.args.n += 1; console.log(driftwood.args.all ? driftwood.args : driftwood.args.n);");
        String longText = "é".repeat(600);

        Result one = bothWays(script, inputs("{\"n\": 1, \"output\": \"b/x\"}"));
        Result all = bothWays(script, inputs("{\"all\": [true, {}], \"n\": 1.5, \"text\": \"" + longText + "\"}"));
        Result odd = bothWays(script, inputs("{\"all\": 1, \"n\": 2, \"a/~\\u0000\": null}"));

        assertThat(stdout(one)).isEqualTo("2\n");
        assertThat(one.usage().looks())
                .containsExactly(OwnInputQuery.OUTLINE, new OwnInputQuery(OwnInputQuery.Kind.VALUE, "/n"));
        assertThat(stdout(all)).isEqualTo("{\"all\":[true,{}],\"n\":2.5,\"text\":\"" + longText + "\"}\n");
        assertThat(stdout(odd)).isEqualTo("{\"all\":1,\"n\":3,\"a/~\\u0000\":null}\n");
    }

    @Test
    void aLibraryThatEndsTheStartUpIsNamed() throws IOException {
        Files.writeString(
                Files.createDirectory(folder.resolve("node_modules")).resolve("ids.js"),
                "\nexport const base = Date.now();");
        BothEngines script = Scripts.load(folder, "import { base } from 'ids'; console.log(base);");

        assertThat(bothWays(script, inputs("{}")).outcome().stderr())
                .contains("node_modules/ids.js:2:", "looks at the time");
    }

    @Test
    void promisesAndTimersRunInTheirOrder() {
        assertThat(printed("order")).isEqualTo("[\"microtask\",1500000,\"late\"]\n");
    }

    @Test
    void textIsEncodedAndShownAsOnTheWeb() {
        assertThat(printed("text")).isEqualTo("""
                a€🐢 a�b���� TypeError
                /2FiAA== %FFab%00 [239,191,189]
                x is 5% {"map":[[1,2]],"self":"[Circular]"} undefined null 1
                """);
    }

    @ParameterizedTest
    @ValueSource(strings = {"locales.js", "bigints.js"})
    void localeMethodsAndBigIntsPrintWhatTheyPrintOnNode(String name) throws IOException {
        Path script = Scripts.SOURCES.resolve(name);
        byte[] expected = Guests.output(new byte[0], "env", "TZ=UTC", "LC_ALL=C.UTF-8", "node", script.toString());

        Result result =
                LocalRunner.inPlace(Scripts.load(script), Runs.objects()).run("{}");

        assertThat(stdout(result)).isEqualTo(new String(expected, UTF_8));
    }

    @Test
    void aLocaleMethodNamesWhatItLacks() {
        assertThat(printed("unsupportedLocales").lines())
                .map(line -> line.replaceFirst(", because.*", ""))
                .containsExactly(
                        "localeCompare does not support the locale \"sv\"",
                        "localeCompare does not support the locale \"de-u-co-phonebk\"",
                        "localeCompare does not support the character U+65E5",
                        "toLocaleString does not support the locale \"de-DE\"",
                        "toLocaleString does not support style: \"currency\"",
                        "toLocaleString does not support the option \"notation\"",
                        "toLocaleDateString does not support the option \"month\"",
                        "toLocaleTimeString does not support timeZone: \"Asia/Tokyo\"",
                        "toLocaleUpperCase does not support the locale \"tr-TR\"",
                        "1");
    }

    @Test
    void deepRecursionThrowsAndAScriptMovesFromThousandsOfCallsDown() {
        assertThat(printed("recursion")).isEqualTo("InternalError true 4003 SyntaxError\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            driftwood.args.a.b;                                       | exception | TypeError: cannot read property 'b' of undefined;    at script.js:3:
            function f() { throw new RangeError('no'); }¶¶f();        | exception | RangeError: no;    at f (script.js:3:;    at script.js:5:
            driftwood.read('b/missing');                              | not_found | there is no object b/missing;    at script.js:3:
            await crypto.subtle.encrypt();                            | exception | crypto.subtle has no encrypt;    at script.js:3:
            import c from 'node:crypto';¶c.createCipheriv();           | exception | crypto has no createCipheriv;    at script.js:4:
            driftwood.read(5);                                        | exception | name must be a string;    at script.js:3:
            (function f() { f(); })();                                | exception | stack overflow;    at f (script.js:3:
            Promise.resolve().then(() => {¶missing(); });             | exception | ReferenceError;script.js:4:
            setTimeout(() => {¶missing(); });                         | exception | ReferenceError;script.js:4:
            try { driftwood.fork([1], () => {¶missing(); }); } catch {} | exception | ReferenceError;script.js:4:
            console.log(/(/);                                         | exception | SyntaxError;script.js:3:
            throw { why: 1 };                                         | exception | {"why":1}
            await new Promise(() => {});                              | exception | nothing is left to settle
            driftwood.fail('too_small', 'it is 3');                   | too_small | it is 3
            """)
    void aFailureSaysWhereItWas(String lines, String code, String parts) {
        BothEngines script =
                Scripts.load(folder, "// A comment, which the bundle lacks.\n\n" + lines.replace('¶', '\n'));

        Failed failed = failure(bothWays(script, inputs("{}")));

        assertThat(failed.code()).isEqualTo(code);
        assertThat(failed.message()).containsSubsequence(parts.split(";", -1)).doesNotContain("sdk/");
    }

    @Test
    void anErrorInAnImportedFileNamesThatFile() throws IOException {
        Files.writeString(
                folder.resolve("sums.ts"),
                "type N = number;\n\nexport function half(n: N): N {\n  throw new Error('odd');\n}");
        BothEngines script = Scripts.load(folder, "import { half } from './sums';\nconsole.log(half(3));");

        assertThat(failure(bothWays(script, inputs("{}"))).message())
                .containsSubsequence("Error: odd", "at half (sums.ts:4:", "at script.js:2:");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            console.error('then'); throw new Error('odd');
            driftwood.fork([1], () => { console.log('then'); throw new Error('odd'); });
            """)
    void aFailureKeepsWhatTheScriptPrinted(String failing) throws IOException {
        BothEngines script = Scripts.load(folder, "console.log('first', driftwood.args.n);" + failing);

        assertThat(failure(bothWays(script, inputs("{\"n\": 1}"))).stderr()).contains("first 1\nthen\n");
    }

    @Test
    void aSyntaxErrorFailsTheBuildWithItsFileAndLine() {
        assertThatThrownBy(() -> Scripts.load(folder, "let a = 1;\nlet b = ;")).hasMessageContaining("script.js:2:8");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            for (const all = [];;) all.push(new Uint8Array(1 << 20)); | memory_limit
            for (let text = 'x';;) text = (text + text).toUpperCase(); | memory_limit
            for (;;) try { for (;;); } catch {}                       | cpu_limit
            /^(a+)+$/.test('a'.repeat(60) + 'b');                     | cpu_limit
            setInterval(() => {});                                    | cpu_limit
            eval('['.repeat(40000));                                  | trap
            for (;;) console.log('x'.repeat(1000));                   | output_limit
            """)
    void aHostileScriptMeetsItsLimit(String text, String code) {
        var limits =
                new Limits(8 << 20, code.equals("cpu_limit") ? Duration.ofMillis(300) : Limits.MAX_CPU, 1 << 16, 0, 10);
        BothEngines script = Scripts.load(folder, text);

        assertThat(failure(bothWays(script, Runs::objects, inputs("{}"), limits))
                        .code())
                .isEqualTo(code);
        assertThat(script.startUp(limits).problem().orElseThrow()).contains(code);
    }

    @Test
    void cyclesOfGarbageAreCollected() {
        String text =
                "driftwood.args; for (let i = 0; i < 2000; i++) { const a = { bytes: 'x'.repeat(50000) }; a.a = a; }";
        var limits = new Limits(32 << 20, Limits.MAX_CPU, 0, 0, 0);

        assertThat(stdout(bothWays(Scripts.load(folder, text), Runs::objects, inputs("{}"), limits)))
                .isEmpty();
    }

    @Test
    void everyScriptHasTheSameCode() throws Exception {
        Path small = Files.writeString(folder.resolve("small.js"), "console.log(1);");

        assertThat(ModuleParts.of(Scripts.build(small)).code().toByteArray())
                .isEqualTo(ModuleParts.of(Scripts.build(Scripts.SOURCES.resolve("libraries.js")))
                        .code()
                        .toByteArray());
    }

    @Test
    void librariesFromNpmPrintWhatTheyPrintOnNode() throws IOException {
        Path script = Scripts.SOURCES.resolve("libraries.js");
        BothEngines libraries = Scripts.load(script).deployed(Limits.DEFAULT);
        byte[] readme = Files.readAllBytes(Guests.HOME.resolve("README.md"));
        LocalObjects objects = Runs.objects();
        objects.put("b/readme", readme);
        Files.write(Files.createDirectory(folder.resolve("b")).resolve("readme"), readme);
        Files.write(folder.resolve("b/one"), Runs.ONE);
        // Node looks for the libraries in the folders above the script.
        Files.createSymbolicLink(folder.resolve("node_modules"), Scripts.LIBRARIES);
        String onNode = Files.copy(script, folder.resolve("libraries.mjs")).toString();
        String shim = "--require=" + Scripts.SOURCES.resolve("on_node.cjs");

        for (String library :
                "lodash marked papaparse fflate yaml handlebars qrcode zod dayjs acorn jszip pdf".split(" ", -1)) {
            String arguments = "{\"library\": \"" + library + "\"}";
            byte[] expected =
                    Guests.output(new byte[0], "env", "TZ=UTC", "node", shim, onNode, folder.toString(), arguments);

            Result result = LocalRunner.moving(libraries, objects).run(arguments);
            assertThat(stdout(result)).as(library).isEqualTo(new String(expected, UTF_8));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"globals.js", "shims.js"})
    void theGlobalsThatAScriptNamesWorkAsOnNode(String name) throws IOException {
        Path script = Scripts.SOURCES.resolve(name);
        Files.createSymbolicLink(folder.resolve("node_modules"), Scripts.LIBRARIES);
        String onNode = Files.copy(script, folder.resolve("globals.mjs")).toString();
        byte[] expected = Guests.output(new byte[0], "env", "--chdir=/", "TZ=UTC", "LC_ALL=C.UTF-8", "node", onNode);

        Result result = LocalRunner.inPlace(Scripts.load(script).each().getLast(), Runs.objects())
                .run("{}");

        assertThat(stdout(result)).isEqualTo(new String(expected, UTF_8));
    }

    @Test
    void aScriptGetsNoGlobalThatItDoesNotName() {
        BothEngines script = Scripts.load(
                folder, "console.log(['LRU', 'ltnI'].map((n) => [...n].reverse().join('') in self), typeof Intl);");

        assertThat(stdout(bothWays(script, inputs("{}")))).isEqualTo("[false,true] object\n");
    }

    @Test
    void globalsAreLoadedInTheStartUpAndSecretsAreDrawnAfterIt() {
        BothEngines script = Scripts.load(folder, """
                        console.log([Buffer, URL, structuredClone, TextDecoder].map((each) => typeof each).length);
                        console.log(crypto.randomUUID(), driftwood.read("b/one", 0, 1).length);
                        """).deployed(Limits.DEFAULT);

        List<Result> results = IntStream.range(0, 3)
                .mapToObj(seed -> LocalRunner.moving(script, Runs.objects())
                        .run(new RunInputs("{}", seed, Instant.EPOCH), Limits.DEFAULT))
                .toList();

        assertThat(results).map(Runs::stdout).doesNotHaveDuplicates();
        assertThat(results.getFirst().continuationBytes()).isNotEmpty().allMatch(bytes -> bytes < 192 << 10);
    }

    private static String printed(String name) {
        return stdout(bothWays(API, sdk(name)));
    }
}
