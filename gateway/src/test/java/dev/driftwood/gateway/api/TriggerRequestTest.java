package dev.driftwood.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.gateway.http.RequestFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TriggerRequestTest {
    @Test
    void charactersOfFourBytesTakeNoMoreInTheCatalog() throws RequestFailure {
        String arguments = "{\"text\":\"" + Character.toString(0x1F600).repeat(2000) + "\"}";

        assertThat(saved(arguments)).hasSameSizeAs(arguments).isEqualTo(arguments);
    }

    @Test
    void halfOfASurrogatePairStaysEscaped() throws RequestFailure {
        String arguments = "{\"text\":\"\\uD83D{key}\\uDE00\"}";

        assertThat(saved(arguments)).isEqualTo(arguments);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', quoteCharacter = '`', textBlock = """
            {"output": "out/{Key}.jpg"}                       # '{Key}'
            {"output": "out/{name}.jpg"}                      # '{name}'
            {"output": "out/{key}.{ext}"}                     # '{ext}'
            {"output": "out/{key.jpg"}                        # '{key.jpg'
            {"output": "out/{key}}.jpg"}                      # '}'
            {"output": "out/${key}"}                          # '${key}'
            {"output": "out/{{key}}"}                         # '{{key}}'
            {"output": "out/{ key }"}                         # '{ key }'
            {"output": "out/%7Bkey%7D"}                       # '%7Bkey%7D'
            {"output": "out/$key"}                            # '$key'
            {"output": "out/a.jpg"}                           # overwrite the same object
            {"output": "out/{version}.jpg"}                   # overwrite the same object
            {"renditions": [{"output": "out/a"}]}             # renditions[0].output
            {"output": "out/{key}", "more": [{"output": "out/{key}"}]} # another output
            {"output": "{key}.jpg"}                           # lacks a bucket
            {"output": "box/{key}"}                           # each object itself
            {"output": "s3://out/{key}"}                      # 's3://'
            {"output": "out/{key} "}                          # a space
            {"output": "outs//{key}"}                         # '//'
            {"output": "outs/./{key}"}                        # '/./'
            {"output": "outs/../{key}"}                       # '/../'
            {"output": "./outs/{key}"}                        # './'
            {"output": "/outs/{key}"}                         # before the bucket
            {"output": "outs/a\\\\{key}.jpg"}                   # not resolved
            {"output": "outs/{key}/"}                         # would end each key
            {"output": "outs/{key}."}                         # would end each key
            {"output": "outs/{key},"}                         # would end each key
            {"output": "outs/{key}\\""}                        # is a quote
            {"output": "outs/'{key}'.jpg"}                    # is a quote
            {"output": "outs/$SIZE/{key}"}                    # '$SIZE'
            {"output": "outs/a%20b/{key}"}                    # '%20'
            {"output": "outs/{key}.*"}                        # '*'
            {"output": "outs/{key},more/{key}"}               # no pattern or list
            {"renditions": [{"output": "{object}/"}]}         # renditions[0].output
            {"key": "outs/{key}/", "line": "x"}               # would end each key
            {"key": "{object}\\"", "line": "x"}                # is a quote
            {"from": "{object}", "to": "outs//{key}"}         # '//'
            {"source": "box/cat.jpg", "output": "out/{key}"}  # read the same object
            {"key": "logs/{kye}", "line": "{object}"}         # '{kye}'
            {"key": "logs/all", "line": "saw {name}"}         # '{name}'
            {"key": "logs/all", "line": "{key} {EVENT}"}      # '{EVENT}'
            {"from": "{object}", "to": "out/{file}.txt"}      # '{file}'
            {"from": "{object}", "event": "{type}"}           # '{type}'
            """)
    void mistypedArgumentsAreRefusedByNameUnlessTheyAreMeant(String arguments, String named) throws RequestFailure {
        String fields = "\"arguments\": " + arguments;
        assertRefusedUnlessMeant("\"prefix\": \"box\", " + fields, named);
        assertThatThrownBy(() -> change("{" + fields + "}")).hasMessageContaining(named);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'key':'logs/all','line':'{key} {other}'}",
                "{'key':'logs/all','line':'{\\'key\\':\\'{key}\\',\\'at\\':{\\'version\\':{version}}}'}",
                "{'key':'logs/{event}','line':'{} <key> $key {1,2}'}",
                "{'source':'{object}','output':'{object}','watermark':{'source':'site/logo.png'}}",
                "{'source':'{object}','output':'json','tiles':'tiles/{key}/{z}/{x}.png'}",
                "{'folder':'tiles/{key}/','url':'https://example.org/{key}','output':'out/Smith, J./{key}.d/.x'}",
                "{'output':'out/my photos/{3F2504E0-4F89-11D3-9A0C-0305E82C3301}/{key}.{version}'}"
            })
    void bracesInTextAndSharedLogsAreNoMistakes(String written) throws RequestFailure {
        String arguments = written.replace('\'', '"');

        assertThat(saved(arguments)).isEqualTo(arguments);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "in/*",
                "*.jpg",
                "*/raw/",
                "in/ ",
                " in/",
                "/in",
                "./in",
                "{key}",
                "$DIR/",
                "my%20cat",
                "in/,box/out/"
            })
    void soIsAMistypedPrefix(String start) throws RequestFailure {
        assertRefusedUnlessMeant("\"prefix\": \"box/" + start + "\"", "'prefix' has");
    }

    @ParameterizedTest
    @ValueSource(strings = {".jpg,.png", ".jpg .png", ".jpg|.png", " .png", ".jpe?g", ".{jpg,png}", ".jpg$", "'.jpg'"})
    void soIsAMistypedSuffix(String suffix) throws RequestFailure {
        assertRefusedUnlessMeant("\"prefix\": \"box\", \"suffixes\": [\"" + suffix + "\"]", "'suffixes' has");
    }

    @Test
    void ordinaryPrefixesAndSuffixesPass() throws RequestFailure {
        assertThat(parse("""
                "prefix": "box/Smith, J. (100%)/été [raw]/a+b=", "suffixes": [".tar.gz", "_1 (2).JPG", "/.keep", "png"]""").filter().getSuffixesList()).hasSize(4);
    }

    @Test
    void aChangeOfNothingIsRefused() {
        assertThatThrownBy(() -> change("{\"as_written\": false}")).hasMessageContaining("Nothing would change");
    }

    private static void assertRefusedUnlessMeant(String fields, String named) throws RequestFailure {
        assertThatThrownBy(() -> parse(fields)).hasMessageContaining(named);
        assertThat(parse(fields + ", \"as_written\": true").bucket()).isEqualTo("box");
    }

    private static TriggerRequest change(String body) throws RequestFailure {
        return TriggerRequest.parseChange(
                body.getBytes(UTF_8), parse("\"prefix\": \"box\"").filter());
    }

    private static TriggerRequest parse(String fields) throws RequestFailure {
        return TriggerRequest.parse(
                ("{\"function\": \"f\", " + fields + "}").getBytes(UTF_8), TriggerRequest.OF_A_TRIGGER);
    }

    private static String saved(String arguments) throws RequestFailure {
        return parse("\"prefix\": \"box\", \"arguments\": " + arguments).arguments();
    }
}
