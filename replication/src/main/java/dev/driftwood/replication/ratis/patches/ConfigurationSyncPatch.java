package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.call;
import static dev.driftwood.replication.ratis.patches.RatisInternals.field;
import static dev.driftwood.replication.ratis.patches.RatisInternals.inner;
import static dev.driftwood.replication.ratis.patches.RatisInternals.method;
import static dev.driftwood.replication.ratis.patches.RatisInternals.read;
import static dev.driftwood.replication.ratis.patches.RatisInternals.write;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageImpl;
import org.apache.ratis.server.storage.StorageWithoutSavedConfiguration;

/**
 * Ratis 3.3.0 syncs each configuration that it applies to a file, and so every new leader waits for one more sync before
 * it serves. Nothing needs that: the state has the configuration too, and the file is written from it before Ratis reads it.
 */
public final class ConfigurationSyncPatch {
    private static final Method SERVER_STATE = method(inner("RaftServerImpl"), "getState");
    private static final Field SUPPLIER = field(inner("ServerState"), "raftStorage");
    private static final Field SUPPLIED = field(SUPPLIER.getType().getSuperclass(), "value");

    /** What opening a storage has found, and its lock. */
    private static final List<Field> OPENED = Stream.of("storageDir", "state", "metaFile")
            .map(name -> field(RaftStorageImpl.class, name))
            .toList();

    private ConfigurationSyncPatch() {}

    /** Call it once Ratis has opened the storage. */
    public static void stopSaving(RaftServer.Division division, RaftStorage storage) {
        var replacement = new StorageWithoutSavedConfiguration(storage);
        OPENED.forEach(field -> write(field, replacement, read(field, storage)));
        write(SUPPLIED, read(SUPPLIER, call(SERVER_STATE, division)), replacement);
    }
}
