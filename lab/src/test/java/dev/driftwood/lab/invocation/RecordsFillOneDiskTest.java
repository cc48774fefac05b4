package dev.driftwood.lab.invocation;

import dev.driftwood.lab.cluster.ClusterFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** As {@link RecordsFillDisksTest}, with one small disk among large ones. The two would be too slow for one class. */
class RecordsFillOneDiskTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    @Test
    void thatDiskAloneStopsTheGrowth() throws IOException {
        RecordsFillDisksTest.fillAndRecover(LAB, 1);
    }
}
