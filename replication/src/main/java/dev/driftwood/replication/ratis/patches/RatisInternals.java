package dev.driftwood.replication.ratis.patches;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.ratis.server.RaftServer;

/** Reaches what Ratis 3.3.0 keeps private. Before a new version of Ratis is used, check every caller against it. */
final class RatisInternals {
    private static final Method SERVER_STATE = method(inner("RaftServerImpl"), "getState");
    private static final Method UPDATER = method(inner("ServerState"), "getStateMachineUpdater");

    private RatisInternals() {}

    /** Its {@code StateMachineUpdater}. */
    static Object applyingThreadOf(RaftServer.Division division) {
        return call(UPDATER, call(SERVER_STATE, division));
    }

    static Class<?> inner(String name) {
        try {
            return Class.forName("org.apache.ratis.server.impl." + name);
        } catch (ClassNotFoundException e) {
            throw differs(e);
        }
    }

    static Method method(Class<?> owner, String name, Class<?>... parameters) {
        try {
            Method method = owner.getDeclaredMethod(name, parameters);
            method.setAccessible(true);
            return method;
        } catch (NoSuchMethodException e) {
            throw differs(e);
        }
    }

    static Field field(Class<?> owner, String name) {
        try {
            Field field = owner.getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException e) {
            throw differs(e);
        }
    }

    static Object read(Field field, Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw differs(e);
        }
    }

    static void write(Field field, Object owner, Object value) {
        try {
            field.set(owner, value);
        } catch (IllegalAccessException e) {
            throw differs(e);
        }
    }

    static Object call(Method method, Object owner, Object... arguments) {
        try {
            return method.invoke(owner, arguments);
        } catch (ReflectiveOperationException e) {
            throw differs(e);
        }
    }

    private static LinkageError differs(ReflectiveOperationException cause) {
        return new LinkageError("this version of Ratis is built differently", cause);
    }
}
