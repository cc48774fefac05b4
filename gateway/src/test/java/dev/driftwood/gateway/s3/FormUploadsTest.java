package dev.driftwood.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.driftwood.base.Budget;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.gateway.auth.Authenticator;
import dev.driftwood.gateway.auth.Credentials;
import dev.driftwood.gateway.auth.UrlLifetime;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.PutRequest;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.charset.Charset;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FormUploadsTest {
    private static final Credentials OWNER = new Credentials("token", "owner", "secret");
    private static final String POLICY = Base64.getEncoder().encodeToString("""
            {"expiration": "1970-01-01T00:10:00Z", "conditions": [{"bucket": "box"}, ["starts-with", "$key", ""],
             ["starts-with", "$x-amz-meta-by", ""]]}
            """.getBytes(UTF_8));

    private Map<String, String> storedMetadata = Map.of();

    private final FormUploads forms = new FormUploads(
            new S3StoreAdapter(
                    (ObjectStore) Proxy.newProxyInstance(
                            getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                                storedMetadata =
                                        ((PutRequest) arguments[0]).metadata().user();
                                throw new UnsupportedOperationException(method.getName());
                            }),
                    new RequestAdmission(
                            new Budget("objects", 1 << 20),
                            new AdmissionController(1, () -> Duration.ZERO, System::nanoTime)),
                    _ -> true),
            new Authenticator(
                    OWNER,
                    _ -> Optional.empty(),
                    new UrlLifetime(Duration.ofDays(1)),
                    InstantSource.fixed(Instant.EPOCH)));

    @Test
    void aKeyThatRepeatsTheFilesNameIsRefusedBeforeItIsBuilt() throws Exception {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long allocated = 0;
        // The first round loads classes.
        for (int round = 0; round < 2; round++) {
            Request form = form("${filename}".repeat(1700), "a".repeat(3900));
            long before = threads.getCurrentThreadAllocatedBytes();
            assertThatThrownBy(() -> forms.upload("box", form)).hasMessageContaining("at most 1024 bytes");
            allocated = threads.getCurrentThreadAllocatedBytes() - before;
        }

        assertThat(allocated).isLessThan(2 << 20);
    }

    @Test
    void aContentTypeWithThousandsOfParametersIsRefusedUnparsed() throws Exception {
        Request form = form("one", "a");
        form.headers().set("Content-Type", "multipart/form-data; boundary=b" + ";a".repeat(4000));

        assertThatThrownBy(() -> new UploadForm(form)).hasMessageContaining("Content-Type may have");
    }

    @ParameterizedTest
    @CsvSource({"${filename}, müller.jpg, me", "müller.jpg, a.jpg, me", "one, a.jpg, Müller"})
    void namesAndMetadataThatAreNotUtf8AreRefusedAndNotGarbled(String key, String fileName, String by)
            throws Exception {
        Request form = form(key, fileName, by, ISO_8859_1);

        assertThatThrownBy(() -> forms.upload("box", form)).hasMessageContaining("is not UTF-8");
    }

    @ParameterizedTest
    @CsvSource({"one, müller.jpg, ISO-8859-1", "${filename}, müller\uFFFD😀.jpg, UTF-8"})
    void aFormWhoseKeyIsTextReachesTheStore(String key, String fileName, Charset encoding) throws Exception {
        Request form = form(key, fileName, "me", encoding);

        assertThatThrownBy(() -> forms.upload("box", form)).hasMessage("put");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UTF-8''m%FCller.jpg",
                "UTF-8''š.jpg",
                "UTF-8''a%ZZ.jpg",
                "UTF-8''%EF%BF%BD%FC.jpg",
                "US-ASCII''%EF%BF%BD.jpg"
            })
    void anEscapedFileNameThatIsNotUtf8IsRefusedAndNotGarbled(String escaped) throws Exception {
        Request form = form("${filename}", "a.jpg; filename*=" + escaped);

        assertThatThrownBy(() -> forms.upload("box", form)).hasMessageContaining("is not UTF-8");
    }

    @Test
    void aFileNameInAnEncodedWordThatIsNotUtf8IsRefusedAndNotGarbled() throws Exception {
        Request form = form("${filename}", "\"=?utf-8?Q?m=FCller.jpg?=\"");

        assertThatThrownBy(() -> forms.upload("box", form)).hasMessageContaining("is not UTF-8");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "5\\" disk.jpg"                            | 5" disk.jpg
            "C:\\photos\\cat.jpg"                       | cat.jpg
            a.jpg; filename*=UTF-8''m%C3%BCller.jpg   | müller.jpg
            a.jpg; filename*=UTF-8''m%EF%BF%BDller.jpg | m\uFFFDller.jpg
            a.jpg; filename*=ISO-8859-1''m%FCller.jpg | müller.jpg
            a.jpg; filename*=UTF-8''%C3%BC.jpg; filename=_.jpg | ü.jpg
            "a; filename*=ü.jpg"                      | a; filename*=ü.jpg
            "=?utf-8?Q?m=C3=BCller.jpg?="             | müller.jpg
            """)
    void aFileKeepsItsNameHoweverItIsEscaped(String sent, String name) throws Exception {
        assertThat(new UploadForm(form("${filename}", sent)).fileName()).isEqualTo(name);
    }

    @Test
    void metadataLosesOnlyTheBlanksThatAHeaderWouldLose() throws Exception {
        Request form = form("one", "a", " \u3000me\u2003 ", UTF_8);

        assertThatThrownBy(() -> forms.upload("box", form)).hasMessage("put");
        assertThat(new String(storedMetadata.getOrDefault("x-amz-meta-by", "").getBytes(ISO_8859_1), UTF_8))
                .isEqualTo("\u3000me\u2003");
    }

    @Test
    void theFilesNameIsFilledIntoMetadataToo() throws Exception {
        Request form = form("one", "holiday.jpg", "from ${filename}", UTF_8);

        assertThatThrownBy(() -> forms.upload("box", form)).hasMessage("put");
        assertThat(storedMetadata).containsEntry("x-amz-meta-by", "from holiday.jpg");
    }

    private static Request form(String key, String fileName) throws Exception {
        return form(key, fileName, "me", UTF_8);
    }

    private static Request form(String key, String fileName, String by, Charset encoding) throws Exception {
        Mac mac = Mac.getInstance("HmacSHA1");
        mac.init(new SecretKeySpec(OWNER.secretKey().getBytes(UTF_8), "HmacSHA1"));
        String signature = Base64.getEncoder().encodeToString(mac.doFinal(POLICY.getBytes(UTF_8)));
        String part = "--b\r\nContent-Disposition: form-data; name=%s\r\n\r\n%s\r\n";
        String fields = Map.of(
                        "key",
                        key,
                        "AWSAccessKeyId",
                        "owner",
                        "policy",
                        POLICY,
                        "signature",
                        signature,
                        "x-amz-meta-by",
                        by)
                .entrySet()
                .stream()
                .map(field -> part.formatted(field.getKey(), field.getValue()))
                .collect(joining());
        byte[] body = (fields + part.formatted("file; filename=" + fileName, "x") + "--b--\r\n").getBytes(encoding);
        return new Request(
                "POST",
                RequestTarget.parse("/box"),
                new DefaultHttpHeaders().add("Content-Type", "multipart/form-data; boundary=b"),
                body.length,
                new ByteArrayInputStream(body),
                () -> 0);
    }
}
