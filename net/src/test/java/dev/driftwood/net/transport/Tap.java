package dev.driftwood.net.transport;

import com.google.protobuf.MessageLite;
import java.lang.reflect.Field;
import java.util.AbstractMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Stands between a node and one kind of call, so that a test can drop, hold, repeat or alter what arrives. */
@FunctionalInterface
public interface Tap<Q, R> {
    /** {@code node} handles a request as if it had just arrived, whenever and however often it is called. */
    R handle(Q request, RpcCaller caller, RpcHandler<Q, R> node) throws Exception;

    /** The call need not be served yet. It must have no attachments. */
    @SuppressWarnings("unchecked")
    static <Q extends MessageLite, R extends MessageLite> void install(
            Transport transport, Rpc<Q, R> rpc, Tap<Q, R> tap) {
        try {
            Object services = field(Transport.class).get(transport);
            var real = (Map<String, RpcService<Q, R>>)
                    field(RpcHandlerRegistry.class).get(services);
            field(RpcHandlerRegistry.class).set(services, new AbstractMap<String, RpcService<Q, R>>() {
                @Override
                public @Nullable RpcService<Q, R> get(Object name) {
                    RpcService<Q, R> service = real.get(name);
                    return service != null && name.equals(rpc.name()) ? tapped(service, tap) : service;
                }

                @Override
                public @Nullable RpcService<Q, R> put(String name, RpcService<Q, R> service) {
                    return real.put(name, service);
                }

                @Override
                public Set<Entry<String, RpcService<Q, R>>> entrySet() {
                    return real.entrySet();
                }
            });
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the transport keeps its services elsewhere", e);
        }
    }

    private static <Q extends MessageLite, R extends MessageLite> RpcService<Q, R> tapped(
            RpcService<Q, R> real, Tap<Q, R> tap) {
        RpcHandler<Q, R> node = (request, caller) ->
                real.handler().handle(RpcPayload.of(request), caller).message();
        return new RpcService<>(
                real.rpc(),
                (request, caller) -> RpcPayload.of(tap.handle(request.message(), caller, node)),
                Optional.empty());
    }

    private static Field field(Class<?> owner) throws NoSuchFieldException {
        Field field = owner.getDeclaredField("services");
        field.setAccessible(true);
        return field;
    }
}
