package dev.driftwood.net.transport;

import com.google.protobuf.MessageLite;
import dev.driftwood.net.transport.RpcHandlerRegistry.Service;
import java.lang.reflect.Field;
import java.util.AbstractMap;
import java.util.Map;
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
            var real =
                    (Map<String, Service<Q, R>>) field(RpcHandlerRegistry.class).get(services);
            field(RpcHandlerRegistry.class).set(services, new AbstractMap<String, Service<Q, R>>() {
                @Override
                public @Nullable Service<Q, R> get(Object name) {
                    Service<Q, R> service = real.get(name);
                    return service != null && name.equals(rpc.name()) ? tapped(service, tap) : service;
                }

                @Override
                public @Nullable Service<Q, R> put(String name, Service<Q, R> service) {
                    return real.put(name, service);
                }

                @Override
                public Set<Entry<String, Service<Q, R>>> entrySet() {
                    return real.entrySet();
                }
            });
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the transport keeps its services elsewhere", e);
        }
    }

    private static <Q extends MessageLite, R extends MessageLite> Service<Q, R> tapped(
            Service<Q, R> real, Tap<Q, R> tap) {
        RpcHandler<Q, R> node = (request, caller) ->
                real.handler().handle(RpcPayload.of(request), caller).message();
        return new Service<>(
                real.rpc(), (request, caller) -> RpcPayload.of(tap.handle(request.message(), caller, node)));
    }

    private static Field field(Class<?> owner) throws NoSuchFieldException {
        Field field = owner.getDeclaredField("services");
        field.setAccessible(true);
        return field;
    }
}
