package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;

import com.google.protobuf.ByteString;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Three holders of one shard, and a node that holds nothing, in the same rack as holder {@code c}. */
abstract class StoreScenario {
    static final ObjectName NAME = ObjectName.system("object");

    @TempDir
    Path folder;

    StoreRig rig;
    Node a;
    Node b;
    Node c;
    Node outsider;

    @BeforeEach
    void startNodes() throws IOException {
        rig = new StoreRig(folder);
        configure();
        a = rig.add("r0");
        b = rig.add("r1");
        c = rig.add("r2");
        outsider = rig.add("r2");
        rig.setRoster(ids(a, b, c));
    }

    /** Before any node starts. */
    void configure() {}

    @AfterEach
    void stopNodes() throws IOException {
        rig.close();
    }

    static List<NodeId> ids(Node... nodes) {
        return Stream.of(nodes).map(Node::id).toList();
    }

    static ConditionFactory eventually() {
        return Awaitility.await().pollInSameThread().atMost(StoreRig.PATIENCE);
    }

    static Mutation putting(byte[] content) {
        return new Mutation.Put(NAME, ByteString.copyFrom(content), Metadata.NONE, Condition.ALWAYS);
    }

    WriteResult put(byte[] content) {
        return outsider.store().write(putting(content), deadline());
    }

    void putOnAllThree(byte[] content) {
        put(content);
        eventually()
                .until(() -> Stream.of(a, b, c).allMatch(node -> node.files().size() == 1));
    }
}
