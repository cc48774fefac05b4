package dev.driftwood.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.testing.ExpectedToFail;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlaceholdersTest {
    private static final String BASE_36 = "abcdefghijklmnopqrstuvwxyz0123456789";
    private static final String BASE_62 = BASE_36 + "ABCDEFGHIJKLMNOPQRSTUVWXYZ";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "$VAR",
                "$X",
                "$1",
                "$id",
                "$DB_PASSWORD",
                "$S3_KEY",
                "$_token",
                "$myToken",
                "$ApiKey",
                "$APIKey",
                "$env:Key",
                "${VAR}",
                "${VAR:=x}",
                "${VAR:+x}",
                "${VAR:?must be set!}",
                "${VAR##*/}",
                "${!VAR}",
                "${KEYS[0]}",
                "${A:-${B}}",
                "$(cat ~/token | tr -d x)",
                "`cat token`",
                "%Token%",
                "%S3_KEY%",
                "%(token)s",
                "%{token}",
                "#{token}",
                "{token}",
                "{{ token | trim }}",
                "{% token %}",
                "<token>",
                "@TOKEN@"
            })
    void aVariableCountsAnywhereInASecret(String variable) {
        assertThat(Stream.of("", "prod", "Prod2", "my-app_", "prod+")
                        .flatMap(before ->
                                Stream.of("", "x", "2027", "-eu", "!", "=").map(after -> before + variable + after)))
                .allMatch(PlaceholdersTest::isRefused);
    }

    @ParameterizedTest
    @ValueSource(strings = {"$VAR", "$DB_PASSWORD", "${VAR:=x}", "$(cat ~/token)"})
    void soDoesAPlainOneAfterGeneratedText(String variable) {
        assertThat("k3fQ9x^zR7" + variable).matches(PlaceholdersTest::isRefused);
    }

    @Test
    void hardlyAnyGeneratedPasswordLooksLikeOne() {
        var random = new Random(1);
        Stream<String> passwords =
                Stream.generate(() -> new String(random.ints(20, '!', '~' + 1).toArray(), 0, 20));

        assertThat(passwords.limit(10_000).filter(PlaceholdersTest::isRefused)).hasSizeLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "k8s-eu1-v2a-prod",
                "my#cluster#secret#",
                "myProdClusterSecretKey",
                "Acme&Co|production|",
                "driftwood2027v2eu1",
                "EU1-K8S-V2-PROD-",
                "us-east-1a/i18n/"
            })
    void aVariableCountsBesideWordsWithDigitsOrOddSigns(String words) {
        assertThat(Stream.of("$Secret", "$Pw", "$myToken", "%Token%", "{token}", "<token>")
                        .flatMap(variable ->
                                Stream.of(words + variable, words + variable + "#2", variable + "." + words)))
                .allMatch(PlaceholdersTest::isRefused);
    }

    @ParameterizedTest
    @ValueSource(strings = {BASE_62 + "!@#$%^&*", BASE_62 + "!@.-_*$", BASE_36 + "!@#$%^&*(-_=+)"})
    void hardlyAnyLongPasswordOfAUsualGeneratorLooksLikeOne(String alphabet) {
        assertThat(drawnFrom(alphabet).filter(PlaceholdersTest::isRefused).count())
                .isLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0123456789abcdef", BASE_62 + "+/=", BASE_62 + "-"})
    void noneInHexadecimalOrBase64Does(String alphabet) {
        assertThat(drawnFrom(alphabet)).noneMatch(PlaceholdersTest::isRefused);
    }

    @Test
    @ExpectedToFail(issue = "A generated secret can be just like one with a variable", with = "$Pw")
    void aVariableCountsBesideTextThatLooksGenerated() {
        assertThat("P@ssw0rd#$Pw!x9Q").matches(PlaceholdersTest::isRefused);
    }

    private static Stream<String> drawnFrom(String alphabet) {
        var random = new Random(1);
        return Stream.generate(() -> random.ints(32, 0, alphabet.length())
                        .mapToObj(at -> alphabet.substring(at, at + 1))
                        .collect(Collectors.joining()))
                .limit(10_000);
    }

    private static boolean isRefused(String secret) {
        return Placeholders.areIn("auth.token", secret);
    }
}
