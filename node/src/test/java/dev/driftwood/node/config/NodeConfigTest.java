package dev.driftwood.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.net.tls.CertificateAuthority;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.map.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeConfigTest {
    private static final String LEAST = """
            name = s0
            data_dir = data
            peer.address = 10.0.0.1:7401
            cluster.seeds = 10.0.0.1:7401, [fd00::2]:7401
            cluster.secret = hush-hush-hush-hush
            tls.plaintext = peers, clients
            auth.token = hush-hush-hush-token
            auth.access_key = access
            auth.secret_key = hush-hush-hush-key
            """;

    private static final String PADDING = "0".repeat(16);

    @TempDir
    Path dir;

    @Test
    void aFewSettingsAreEnough() throws Exception {
        NodeConfig config = read(LEAST);

        assertThat(config.dataDir()).isEqualTo(dir.resolve("data"));
        assertThat(config.gateway().address()).isEqualTo(new Address("10.0.0.1", 7400).resolve());
        assertThat(config.membership().role()).isEqualTo(Role.STORAGE);
        assertThat(config.membership().seeds()).contains(new Address("fd00::2", 7401));
    }

    @Test
    void theEnvironmentTakesThePlaceOfTheFileAndIsNamedInMistakes() throws Exception {
        Path secret = Files.writeString(dir.resolve("token"), "mounted\n");
        var file = new ConfigFile(
                Optional.of(Files.writeString(dir.resolve("node.properties"), LEAST)),
                Map.of(
                        "DRIFTWOOD_NAME",
                        "s7",
                        "DRIFTWOOD_AUTH_TOKEN_FILE",
                        secret.toString(),
                        "DRIFTWOOD_CLUSTER_LOST_AFTER",
                        "soon"));

        assertThat(file.required(Setting.NAME, String::strip)).isEqualTo("s7");
        assertThat(file.required(Setting.TOKEN, String::strip)).isEqualTo("mounted");
        assertThat(file.required(Setting.ACCESS_KEY, String::strip)).isEqualTo("access");
        assertThatThrownBy(() -> file.required(Setting.LOST_AFTER, SettingParsers::duration))
                .hasMessageStartingWith("DRIFTWOOD_CLUSTER_LOST_AFTER: ");
        assertThatThrownBy(() -> NodeConfig.read(Optional.empty(), Map.of()))
                .hasMessageContaining("'DRIFTWOOD_NAME' must be set");
    }

    @Test
    void aPreviousSecretKeyNeedsItsEnd() {
        assertThatThrownBy(() -> read(LEAST + "auth.previous_secret_key = hush-old"))
                .hasMessageContaining("'auth.previous_until' must be set");
    }

    @Test
    void sizesAndTimesHaveUnits() throws Exception {
        NodeConfig config = read(LEAST + "memory = 2GiB\ncluster.lost_after = 2h");

        assertThat(config.memory().totalBytes()).isEqualTo(2L << 30);
        assertThat(config.membership().lostAfter()).isEqualTo(Duration.ofHours(2));
    }

    @ParameterizedTest
    @CsvSource({"cluster.lost_afer,cluster.lost_after", "datadir,data_dir", "seeds,cluster.seeds", "rakc,rack"})
    void anUnknownSettingStopsStartUpAndNamesTheNearestRealOne(String typed, String meant) {
        assertThatThrownBy(() -> read(LEAST + typed + " = x"))
                .isInstanceOf(BadConfiguration.class)
                .hasMessageContaining("'" + typed + "'. Did you mean '" + meant + "'?");
    }

    @ParameterizedTest
    @CsvSource({
        "role = disk,the choices are storage",
        "'store.disks = a, ./a',each folder once",
        "'store.disks = a,,b',each folder once",
        "memory = lots,such as 512m",
        "memory = 1m,at least 512m",
        "cluster.lost_after = 10,such as 30s",
        "store.upload_life = 999999d,at most 36500d",
        "peer.address = 0.0.0.0:7401,able to dial it",
        "cluster.seeds = nowhere,HOST:PORT",
        "http.domains = *.example.com,without a scheme",
        "name = a/b,letters",
        "name =,'''name'' must be set'"
    })
    void aBadValueSaysWhatAGoodOneLooksLike(String line, String advice) {
        assertThatThrownBy(() -> read(LEAST + line))
                .isInstanceOf(BadConfiguration.class)
                .hasMessageContaining(advice);
    }

    @ParameterizedTest
    @CsvSource({"cluster.secret = hush", "hush-wrapped-by-an-editor", "cluster.secrte = hush", "auth.token_file = hush"
    })
    void noComplaintQuotesASecret(String line) {
        assertThatThrownBy(() -> read(LEAST + line))
                .isInstanceOf(BadConfiguration.class)
                .hasMessageNotContaining("hush");
    }

    @Test
    void printingTheConfigurationShowsNoSecret() throws Exception {
        assertThat(read(LEAST).toString()).doesNotContain("hush");
    }

    @Test
    void aSecretMayLiveInAFileOfItsOwn() throws Exception {
        Files.writeString(dir.resolve("token"), "a-token-from-a-file\n");

        NodeConfig config = read(LEAST.replace("auth.token = hush-hush-hush-token", "auth.token_file = token"));

        assertThat(config.gateway().credentials().token()).isEqualTo("a-token-from-a-file");
    }

    @Test
    void filesAreReadAsEditorsSaveThem() throws Exception {
        Files.writeString(dir.resolve("token"), "\uFEFFa-token-from-a-file \r\n");
        String text = LEAST.replace("auth.token = hush-hush-hush-token", "auth.token_file = token")
                .replace("7401, ", "7401, \\\n    ")
                .replace("= data", "= \\\"a\\#b \\# c\\\\d\\\"");

        NodeConfig config = readAsIs("\uFEFF# A comment\\\n" + text.replace("\n", "\r\n") + "name = s0");

        assertThat(config.gateway().credentials().token()).isEqualTo("a-token-from-a-file");
        assertThat(config.membership().seeds()).hasSize(2);
        assertThat(config.dataDir()).isEqualTo(dir.resolve("\"a#b # c\\d\""));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"hush\"",
                "'hush'",
                "“hush”",
                "hush # note",
                "hush#note",
                "hush rack = r1",
                "hush,rack=r1",
                "hush\tmemory: 4g",
                "hush\t; note",
                "hush // note",
                "# note",
                "hush;",
                "= hush",
                "${HUSH}",
                "$HOME/hush",
                "$DISK1/hush",
                "/hush/$DISK1",
                "$home/hush",
                "~/hush",
                "~hush/data",
                "hush-$HOSTNAME",
                "hush-$host.d",
                "{{ hush }}",
                "%HUSH%/data",
                "C:\\hush",
                "C:\\users",
                "hush\\",
                "hush\u00a0",
                "\u200bhush",
                "disk1, disk2"
            })
    void aValueThatWouldBeMisreadIsRefusedWithItsLine(String value) {
        assertThatThrownBy(() -> readAsIs(LEAST.replace("= data", "= " + value)))
                .isInstanceOf(BadConfiguration.class)
                .hasMessageContaining("line 2: ")
                .hasMessageNotContaining("hush");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "$hush_token",
                "${HUSH}",
                "$(cat hush)",
                "{{ hush }}",
                "%HUSH%",
                "<%= hush %>",
                "<hush>",
                "prod-$VAR",
                "$VAR-production",
                "$A$B",
                "prod$TOKEN",
                "a.$myToken.b",
                "prod-%TOKEN%",
                "prod_<token>",
                "x$(cat /run/token)"
            })
    void aVariableIsNoSecretWhereverItIsGiven(String variable) throws Exception {
        Files.writeString(dir.resolve("token"), variable);
        for (String line : List.of("auth.token = " + variable, "auth.token_file = token")) {
            assertThatThrownBy(() -> readAsIs(LEAST.replace("auth.token = hush-hush-hush-token", line)))
                    .hasMessageContaining("not expanded");
        }
        Path file = Files.writeString(dir.resolve("node.properties"), LEAST);
        assertThatThrownBy(() -> new ConfigFile(Optional.of(file), Map.of("DRIFTWOOD_AUTH_TOKEN", variable)))
                .hasMessageContainingAll("DRIFTWOOD_AUTH_TOKEN", "not expanded");
    }

    @ParameterizedTest
    @ValueSource(strings = {"k3$fQ9x", "~k3%fQ9%x", "$k3!f{{Q", "hush#token", "P@ssw0rd#$Pw!x9Q"})
    void anyOtherSignInASecretMustBeEscaped(String secret) throws Exception {
        assertThatThrownBy(() -> tokenOf(secret)).hasMessageContaining("only letters, digits and +/=_.-");
        assertThat(tokenOf(secret.replaceAll("\\W", "\\\\$0"))).isEqualTo(secret);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0123abcdef", "//k3+fQ9x==", "__k3-f.Q__"})
    void hexadecimalAndBase64AreSecretsAsTheyAre(String secret) throws Exception {
        assertThat(tokenOf(secret)).isEqualTo(secret);
    }

    @ParameterizedTest
    @ValueSource(strings = {"hush-hush-hush-token", "hush-hush-hush-key"})
    void aSecretThatIsEasilyGuessedIsRefused(String secret) {
        assertThatThrownBy(() -> read(LEAST.replace(secret, "changeme")))
                .hasMessageContaining("at least 16 characters");
    }

    @Test
    void aReceiversNameMayResolveOnlyToThePrivateRangesThatAreListed() throws Exception {
        assertThat(read(LEAST + "notify.hosts = app.example.com")
                        .gateway()
                        .noticeHosts()
                        .ranges())
                .isEmpty();
    }

    @Test
    void imgproxysSecretsMayBeLists() throws Exception {
        assertThat(read(LEAST + "imgproxy.key = 01, 02\nimgproxy.salt = 03,04")
                        .gateway()
                        .imgproxy()
                        .keys())
                .hasSize(2);
    }

    private String tokenOf(String written) throws IOException, BadConfiguration {
        return readAsIs(LEAST.replace("hush-hush-hush-token", PADDING + written))
                .gateway()
                .credentials()
                .token()
                .substring(PADDING.length());
    }

    @ParameterizedTest
    @ValueSource(strings = {"# Changed in January\nhush\n", "hush # note", "hush\u200b", "hush\nhush"})
    void aSecretKeysFileThatHoldsMoreThanTheKeyIsRefused(String contents) throws Exception {
        Files.writeString(dir.resolve("key"), contents);

        assertThatThrownBy(() -> readAsIs(LEAST.replaceFirst("auth.secret_key = .*", "auth.secret_key_file = key")))
                .hasMessageContaining("part of the secret")
                .hasMessageNotContaining("hush");
    }

    @Test
    void aSettingWithTwoValuesIsRefusedWithBothLines() {
        assertThatThrownBy(() -> readAsIs(LEAST + "data_dir = other"))
                .hasMessageContaining("line 10: 'data_dir' has another value on line 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"hush\"", "hush\n# note", "h\0u\0s\0h\0"})
    void soIsATokensFileThatHoldsMoreThanTheToken(String contents) throws Exception {
        Files.writeString(dir.resolve("token"), contents);

        assertThatThrownBy(
                        () -> readAsIs(LEAST.replace("auth.token = hush-hush-hush-token", "auth.token_file = token")))
                .hasMessageContainingAll("line 7: ", "auth.token")
                .hasMessageNotContaining("hush");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\uFEFFmemory = 1g\r\n", "# memory = 2g \\\rmemory : 1 GiB\r", "memory = \\\r\n  1G\n"})
    void theLaunchersReadTheMemoryThatTheNodeDoes(String start) throws Exception {
        assertThat(readAsIs(start + LEAST).memory().totalBytes()).isEqualTo(1L << 30);

        Process shell = new ProcessBuilder(
                        "bash",
                        "-c",
                        ". \"$0\"; size_node \"$1\"; echo \"${options[0]}\"",
                        System.getProperty("driftwood.home") + "/scripts/size_node.sh",
                        dir.resolve("node.properties").toString())
                .start();
        assertThat(shell.inputReader().readLine()).isEqualToIgnoringCase("-XX:MaxRAM=1g");
    }

    @Test
    void listeningBeyondLoopbackWithoutTlsMustBeAskedFor() throws Exception {
        assertThatThrownBy(() -> read(LEAST + "tls.plaintext = clients"))
                .hasMessageContaining("peers on 10.0.0.1:7401 without TLS");
        assertThatThrownBy(() -> read(LEAST + "tls.plaintext = peers\nhttp.listen = 0.0.0.0:80"))
                .hasMessageContaining("clients on 0.0.0.0:80 without TLS");

        assertThat(read(LEAST + "tls.plaintext =\npeer.address = 127.0.0.1:7401")
                        .transport()
                        .tls())
                .isEmpty();
    }

    @Test
    void aCertificateServesBothPortsUnlessOneIsExcused() throws Exception {
        new CertificateAuthority(dir)
                .issue("s0", List.of("10.0.0.1"), Instant.now().plusSeconds(3600));
        String secure = LEAST + "tls.ca = ca.pem\ntls.certificate = nodes/s0.pem\ntls.key = nodes/s0.key\n";

        assertThat(read(secure + "tls.plaintext =").gateway().tls()).isPresent();
        assertThat(read(secure + "tls.plaintext = clients").gateway().tls()).isEmpty();
        assertThat(read(secure + "tls.plaintext = clients").transport().tls()).isPresent();
        assertThatThrownBy(() -> read(secure + "tls.key =")).hasMessageContaining("'tls.key' must be set");
        assertThatThrownBy(() -> read(secure + "name = s1")).hasMessageContaining("not for the node s1");
    }

    @Test
    void aCertificateOrARevocationListThatWouldNotBeUsedStopsStartUp() throws Exception {
        new CertificateAuthority(dir)
                .issue("s0", List.of("10.0.0.1"), Instant.now().plusSeconds(3600));
        String secure = LEAST + "tls.ca = ca.pem\ntls.certificate = nodes/s0.pem\ntls.key = nodes/s0.key\n";

        assertThatThrownBy(() -> read(secure)).hasMessageContaining("the certificate would not be used");
        assertThatThrownBy(() -> read(secure + "tls.plaintext = peers\ntls.revoked = revoked.pem"))
                .hasMessageContaining("would shut nobody out");
    }

    @Test
    void theNamesInANodesCertificateArePathStyleEvenUnderItsDomain() throws Exception {
        List<String> hosts = List.of("10.0.0.1", "s0.example.com", "*.example.com");
        new CertificateAuthority(dir).issue("s0", hosts, Instant.now().plusSeconds(3600));
        String secure = LEAST + "tls.ca = ca.pem\ntls.certificate = nodes/s0.pem\ntls.key = nodes/s0.key\n";

        var addressing = read(secure + "tls.plaintext =\nhttp.domains = example.com")
                .gateway()
                .addressing();

        assertThat(addressing.bucketIn("photos.example.com")).contains("photos");
        assertThat(addressing.bucketIn("s0.example.com")).isEmpty();
    }

    @Test
    void theGuideListsExactlyTheSettingsThatExist() throws IOException {
        String guide = Files.readString(Path.of(System.getProperty("driftwood.home"), "docs", "operations.md"));
        String section = guide.substring(guide.indexOf("## Settings")).split("\n## ")[0];

        var listed = Pattern.compile("(?m)^\\| `([a-z_.]+)`")
                .matcher(section)
                .results()
                .map(row -> row.group(1));

        assertThat(listed)
                .containsExactlyInAnyOrderElementsOf(Setting.keys().stream()
                        .filter(key -> !key.endsWith("_file"))
                        .toList());
    }

    /** A later line replaces an earlier one of the same setting. */
    private NodeConfig read(String text) throws IOException, BadConfiguration {
        var byKey = new LinkedHashMap<String, String>();
        text.lines().forEach(line -> byKey.put(line.split(" ", 2)[0], line));
        return readAsIs(String.join("\n", byKey.values()));
    }

    private NodeConfig readAsIs(String text) throws IOException, BadConfiguration {
        return NodeConfig.preview(Files.writeString(dir.resolve("node.properties"), text));
    }
}
