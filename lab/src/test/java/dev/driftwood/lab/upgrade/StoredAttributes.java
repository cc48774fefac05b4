package dev.driftwood.lab.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

/** What releases keep from format V40 on: tags, checksums, lifecycle rules, and objects in a table's blob files. */
final class StoredAttributes implements StoredData.Feature {
    private static final String CHECKSUM = "x-amz-checksum-crc32";

    /** The check value of CRC-32, 0xCBF43926. */
    private static final String OF_THE_NINE_DIGITS = "y/Q5Jg==";

    private static final byte[] IN_A_BLOB_FILE = StoredObjects.bytes(1, 200_000);

    StoredAttributes(Api old) {
        old.send("PUT", "/ruled", "");
        old.ask(
                        "PUT",
                        "/ruled/digits",
                        "123456789".getBytes(UTF_8),
                        CHECKSUM,
                        OF_THE_NINE_DIGITS,
                        "x-amz-tagging",
                        "owner=Ada")
                .orThrow();
        old.ask("PUT", "/ruled/young/blob", IN_A_BLOB_FILE).orThrow();
        old.send("PUT", "/ruled?lifecycle", """
                <LifecycleConfiguration>
                <Rule><ID>month</ID><Status>Enabled</Status><Filter><Prefix>young/</Prefix></Filter>
                <Expiration><Days>30</Days></Expiration></Rule>
                <Rule><ID>past</ID><Status>Enabled</Status><Filter><Prefix>due/</Prefix></Filter>
                <Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule>
                </LifecycleConfiguration>""");
        assertReadBackThrough(old);
    }

    @Override
    public void assertReadBackThrough(Api api) {
        assertThat(api.send("GET", "/ruled/digits?tagging", "").text()).contains("<Key>owner</Key><Value>Ada</Value>");
        assertThat(api.ask("GET", "/ruled/digits", new byte[0], "x-amz-checksum-mode", "ENABLED")
                        .header(CHECKSUM))
                .hasValue(OF_THE_NINE_DIGITS);
        assertThat(api.send("GET", "/ruled?lifecycle", "").text())
                .containsSubsequence("month", "young/", "<Days>30</Days>", "past", "due/", "2020-01-01");
        assertThat(api.get("ruled/young/blob").body()).isEqualTo(IN_A_BLOB_FILE);
    }

    /** The old rules still delete what is due, and nothing else. */
    @Override
    public void assertCarriedOnBy(Api api) {
        api.put("ruled/due/one", "expires");
        Api.until(() -> api.text("ruled/due/one"), String::isEmpty);
        assertReadBackThrough(api);
    }
}
