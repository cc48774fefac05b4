package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.store.wire.Write;
import java.util.List;

/** A machine whose commands can write objects, and which must therefore heed their locks. */
public interface ObjectWritingMachine {
    /** The writes that the command would make at once. Those that it stages are not among them. */
    List<Write> writesOf(ByteString command);
}
