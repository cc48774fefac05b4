package dev.driftwood.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import org.junit.jupiter.api.Test;

class NodeClientTest {
    private static final URI NODE = URI.create("http://127.0.0.1:1");

    @Test
    void aTokenMayComeAsItsFileWasSaved() {
        assertThat(new NodeClient(NODE, "\uFEFFhush\r\n").token()).isEqualTo("hush");
    }

    @Test
    void oneThatNoHeaderCanCarryIsRefusedWithoutBeingShown() {
        assertThatThrownBy(() -> new NodeClient(NODE, "# note\nhush"))
                .hasMessageContaining("one line")
                .hasMessageNotContaining("hush");
    }
}
