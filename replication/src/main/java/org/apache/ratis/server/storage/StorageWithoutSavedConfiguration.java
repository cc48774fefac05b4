package org.apache.ratis.server.storage;

import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.util.SizeInBytes;

/** Driftwood's {@code ConfigurationSyncPatch} says why. It is in this package because Ratis's constructor is not public. */
public final class StorageWithoutSavedConfiguration extends RaftStorageImpl {
    public StorageWithoutSavedConfiguration(RaftStorage like) {
        super(like.getStorageDir().getRoot(), SizeInBytes.ZERO, StartupOption.RECOVER, like.getLogCorruptionPolicy());
    }

    @Override
    public void writeRaftConfiguration(LogEntryProto configuration) {}
}
