package dev.driftwood.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.driftwood.client.NodeClient;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** From a source file to a deployed function, by the commands of docs/tutorial.md. */
class AuthorTest {
    private static final Terminal TERMINAL = new Terminal();
    private static final String COUNTED = "30000 /books/long\n2 /books/short\n";

    private static Path objects;

    @TempDir
    Path folder;

    @BeforeAll
    static void storeBooks(@TempDir Path shared) {
        objects = shared;
        Folders.replace(objects.resolve("books/long"), "a line\n".repeat(30_000));
        Folders.replace(objects.resolve("books/short"), "one\ntwo\n");
        Folders.replace(objects.resolve("books/index"), "/books/long\n/books/short\n");
        TERMINAL.succeeds("up", "--placement", "ship");
        for (String book : new String[] {"books/long", "books/short", "books/index"}) {
            TERMINAL.succeeds("put", book, objects.resolve(book).toString());
        }
    }

    @AfterAll
    static void endCluster() {
        TERMINAL.close();
    }

    private String build(Path source) {
        String module = folder.resolve("function.wasm").toString();
        TERMINAL.succeeds("build", source.toString(), "-o", module);
        return module;
    }

    private String build(String source) {
        Folders.replace(folder.resolve("function.c"), source);
        return build(folder.resolve("function.c"));
    }

    private static NodeClient computeNode() {
        return TERMINAL.cluster().clients().getLast();
    }

    private static Path example(String name) {
        return Checkout.root().resolve("functions/examples").resolve(name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"count.c", "count.rs", "Count.java"})
    void anExampleRunsOnFilesAndMovesBetweenNodes(String example) {
        String module = build(example(example));
        String output = "books/total-by-" + example;
        String arguments = "{\"argv\": [\"count\", \"/books/index\", \"/" + output + "\"]}";

        var local = TERMINAL.succeeds("run", module, arguments, "--objects", objects.toString(), "--trace");
        assertThat(local.out()).isEqualTo(COUNTED);
        assertThat(local.err()).containsSubsequence("open books/long", "open books/short", "write " + output);
        assertThat(objects.resolve(output)).hasContent("30002");

        TERMINAL.succeeds("deploy", "count", module);
        var reply = computeNode().invoke("count", arguments);
        assertThat(reply.result()).isEqualTo(COUNTED);
        assertThat(reply.trace()).anyMatch(hop -> hop.placement().equals("ship"));
        assertThat(computeNode().get(output).text()).isEqualTo("30002\n");
    }

    @Test
    void theTutorialsProgramDoesWhatTheTutorialSays() {
        var listing = Pattern.compile("```c\n(.*?)```", Pattern.DOTALL)
                .matcher(Folders.read(Checkout.root().resolve("docs/tutorial.md")));
        assertThat(listing.find()).isTrue();
        TERMINAL.succeeds("deploy", "shout", build(listing.group(1)));

        var invoked = TERMINAL.succeeds("invoke", "shout", "{\"source\": \"books/short\", \"output\": \"books/loud\"}");
        assertThat(invoked.out()).isEqualTo("shouted 8 bytes\n");
        assertThat(TERMINAL.succeeds("get", "books/loud").out()).isEqualTo("ONE\nTWO\n");

        String longer = "{\"source\": \"books/long\", \"output\": \"books/loud\"}";
        assertThat(TERMINAL.succeeds("invoke", "shout", "--trace", longer).out())
                .containsPattern("books/long +ship +s\\d");
    }

    @Test
    void oneCommandBuildsDeploysAndCallsEachVersionOfAScript() {
        Path script = folder.resolve("hello.js");
        for (String greeting : new String[] {"hello", "goodbye"}) {
            Folders.replace(script, "console.log('" + greeting + "', driftwood.args.name);");

            var called = TERMINAL.succeeds("deploy", "greet", script.toString(), "--invoke", "{\"name\": \"you\"}");
            assertThat(called.out()).isEqualTo(greeting + " you\n");
        }
    }

    @Test
    void theTutorialsScriptDoesTheSame() {
        var listing = Pattern.compile("```js\n(.*?)```", Pattern.DOTALL)
                .matcher(Folders.read(Checkout.root().resolve("docs/tutorial.md")));
        assertThat(listing.find()).isTrue();
        Folders.replace(folder.resolve("shout.js"), listing.group(1));
        TERMINAL.succeeds("deploy", "script", build(folder.resolve("shout.js")));
        TERMINAL.succeeds("deploy", "words", build(Checkout.root().resolve("functions/examples/count.js")));

        String arguments = "{\"source\": \"books/long\", \"output\": \"books/yelled\"}";
        assertThat(TERMINAL.succeeds("invoke", "script", "--trace", arguments).out())
                .contains("shouted 210000 characters")
                .containsPattern("books/long +ship +s\\d");
        assertThat(TERMINAL.succeeds("get", "books/yelled").out()).isEqualTo("A LINE\n".repeat(30_000));
        assertThat(TERMINAL.succeeds("invoke", "words", "{\"prefix\": \"books/lon\"}")
                        .out())
                .isEqualTo("[{\"name\":\"books/long\",\"lines\":30000,\"words\":60000}]\n");
    }

    @Test
    void aCallBeginsAtTheComputeNodeAndIsResentElsewhereIfThatFails() throws IOException {
        var calls = new AtomicInteger();
        var failing = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        failing.createContext("/", exchange -> {
            boolean isCall = exchange.getRequestMethod().equals("POST");
            calls.addAndGet(isCall ? 1 : 0);
            exchange.sendResponseHeaders(isCall ? 502 : 200, -1);
            exchange.close();
        });
        failing.start();
        try {
            String cluster = Folders.read(TERMINAL.dir().resolve(ClusterFile.NAME));
            String url = "http://127.0.0.1:" + failing.getAddress().getPort();
            Folders.replace(
                    folder.resolve(ClusterFile.NAME),
                    cluster.replace(computeNode().url().toString(), url));

            TERMINAL.succeeds(
                    "invoke", "append", "{\"key\": \"books/resent\", \"line\": \"once\"}", "--dir", folder.toString());
        } finally {
            failing.stop(0);
        }
        assertThat(calls).hasPositiveValue();
        assertThat(computeNode().get("books/resent").text()).isEqualTo("once\n");
    }

    @Test
    void aFolderNamedOnTheCommandLineWinsOverAnAddressInTheEnvironment() {
        var elsewhere = Map.of("DRIFTWOOD_URL", "http://127.0.0.1:1", "DRIFTWOOD_TOKEN", "unused");
        String file = objects.resolve("books/short").toString();

        assertThat(TERMINAL.run(Terminal.command("status"), elsewhere).err()).contains("127.0.0.1:1", "cannot connect");
        var saved = TERMINAL.run(
                Terminal.command(
                        "put",
                        "books/copy",
                        file,
                        "--json",
                        "--dir",
                        TERMINAL.dir().toString()),
                elsewhere);
        assertThat(saved.json().path("version").asLong()).as("%s", saved).isPositive();
    }

    @Test
    void thePpmExampleTakesTheNearestPixels() throws IOException {
        Path photos = Folders.create(folder.resolve("objects/photos"));
        Files.writeString(photos.resolve("in"), "P6\n4 2\n255\nabcdefghijklmnopqrstuvwx", ISO_8859_1);
        String arguments = "{\"source\": \"photos/in\", \"output\": \"photos/out\", \"max_side\": 2}";
        TERMINAL.succeeds(
                "run",
                build(example("resize_ppm.c")),
                arguments,
                "--objects",
                folder.resolve("objects").toString());
        assertThat(photos.resolve("out")).hasContent("P6\n2 1\n255\nabcghi");
    }

    @Test
    void aLocalRunSeesAndMakesFoldersAndKnowsTheTimesOfFiles() throws IOException {
        Path bucket = Folders.create(folder.resolve("objects/work"));
        Folders.create(bucket.resolve("old"));
        Files.setLastModifiedTime(Files.createFile(bucket.resolve("dated")), FileTime.fromMillis(5_000));
        String module = build("""
                #include <sys/stat.h>
                #include <unistd.h>
                int main(void) {
                  struct stat facts;
                  return mkdir("/work/new", 0777) || mkdir("/work/lock", 0777) || rmdir("/work/lock") || rmdir("/work/old")
                      || stat("/work/dated", &facts) || facts.st_mtim.tv_sec != 5;
                }""");

        TERMINAL.succeeds(
                "run", module, "{}", "--objects", folder.resolve("objects").toString());

        assertThat(bucket.toFile().list()).containsExactlyInAnyOrder("dated", "new");
        assertThat(bucket.resolve("new")).isEmptyDirectory();
    }

    @Test
    void aTrapShowsTheGuestsStackByNameAlsoAfterAMove() {
        String module = build("""
                #include <driftwood.h>
                __attribute__((noinline)) void poke(volatile char *at) { *at = 1; printf("poked %p", at); }
                __attribute__((noinline)) void visit(void) { poke((char *)-dw_size(dw_open("books/short"))); puts("done"); }
                int main(void) { visit(); return puts("really"); }
                """);
        assertThat(TERMINAL.fails("run", module, "--objects", objects.toString()))
                .containsSubsequence("at poke\n", "at visit\n", "main\n", "out of bounds");

        TERMINAL.succeeds("deploy", "crash", module);
        TERMINAL.fails("invoke", "crash", "--key", "crash-1");
        assertThat(TERMINAL.run(Terminal.command("invocation", "crash-1"), Map.of())
                        .out())
                .containsSubsequence("at poke", "at visit");
    }

    @Test
    void mistakesAreExplained() {
        Folders.replace(folder.resolve("broken.c"), "int main(void) { return missing; }");
        assertThat(TERMINAL.fails("build", folder.resolve("broken.c").toString(), "-o", "never.wasm"))
                .contains("broken.c:1", "missing");
        assertThat(TERMINAL.fails("build", "function.py", "-o", "never.wasm")).contains(".c, .rs or .java");
        assertThat(TERMINAL.fails("run", folder.resolve("broken.c").toString(), "--objects", objects.toString()))
                .contains("not valid WebAssembly");
    }
}
