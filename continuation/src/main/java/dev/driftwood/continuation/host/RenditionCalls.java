package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.RenditionArguments;
import dev.driftwood.continuation.host.Descriptor.OpenObject;
import dev.driftwood.continuation.host.HostCallInterruption.Failure;
import dev.driftwood.continuation.host.HostFunction.Arguments;

/** The import {@code driftwood.open_rendition}. Its descriptor is read like that of an object. */
final class RenditionCalls {
    /** They travel with every descriptor and view of the rendition. */
    private static final int MAX_OPTIONS_BYTES = 2048;

    private static final int MAX_FUNCTION_BYTES = 128;
    private static final int DECLINED = -1;

    private RenditionCalls() {}

    static long open(HostState environment, Arguments call) {
        boolean isOptional = call.i32(6) != 0;
        if (isOptional) {
            environment.endStartUp();
            if (!environment.mayReuse) {
                return DECLINED;
            }
        }
        String source = SdkCalls.key(environment, call, 2);
        // It may read any object, and is declined if the function has written that.
        environment.writeBehind.beforeSdkCall(_ -> true);
        RenditionArguments arguments = RenditionArguments.of(source, text(environment, call, 4, MAX_OPTIONS_BYTES))
                .orElseThrow(
                        () -> GuestMemory.misuse("options that are not a JSON object, or that name source or output"));
        var open = new Effect.OpenRendition(source, text(environment, call, 0, MAX_FUNCTION_BYTES), arguments);
        SdkCalls.requireDescriptor(environment);
        EffectAnswer answer = environment.effects.perform(open);
        if (answer instanceof EffectAnswer.Rendition(var key, long version, long size)) {
            return environment.descriptors.add(new OpenObject(new PinnedVersion(key, version, size)));
        }
        if (answer instanceof EffectAnswer.Declined(var code, var message) && !isOptional) {
            throw new Failure(code, message);
        }
        return DECLINED;
    }

    private static String text(HostState environment, Arguments call, int index, int maxBytes) {
        return environment
                .memory
                .exactText(call.u32(index), call.u32(index + 1), maxBytes)
                .filter(_ -> call.u32(index + 1) <= maxBytes)
                .orElseThrow(() -> GuestMemory.misuse(
                        "a function's name or options that are not UTF-8 of at most " + maxBytes + " bytes"));
    }
}
