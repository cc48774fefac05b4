package dev.driftwood.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlaceholdersTest {
    private static final Predicate<String> IS_REFUSED =
            Placeholders.patternFor("auth.token").asPredicate();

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
                .allMatch(IS_REFUSED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"$VAR", "$DB_PASSWORD", "${VAR:=x}", "$(cat ~/token)"})
    void soDoesAPlainOneAfterGeneratedText(String variable) {
        assertThat("k3fQ9x^zR7" + variable).matches(IS_REFUSED);
    }

    @Test
    void hardlyAnyGeneratedPasswordLooksLikeOne() {
        var random = new Random(1);
        Stream<String> passwords =
                Stream.generate(() -> new String(random.ints(20, '!', '~' + 1).toArray(), 0, 20));

        assertThat(passwords.limit(10_000).filter(IS_REFUSED)).hasSizeLessThan(100);
    }
}
