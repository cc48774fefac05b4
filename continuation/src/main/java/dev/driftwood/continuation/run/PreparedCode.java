package dev.driftwood.continuation.run;

import dev.driftwood.continuation.prepare.ModulePreparation;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.mapped.InPlaceProtobufFields;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A {@link PreparedModule} whose code has been left off the heap.
 *
 * @param module lacks the other fields, its image and its functions' names
 */
record PreparedCode(
        MappedBytes whole,
        PreparedModule module,
        MappedBytes ownImage,
        MappedBytes wasm,
        Map<String, MappedBytes> compiled) {
    static PreparedCode parse(MappedBytes prepared) throws InvalidModuleException {
        PreparedCode code;
        try {
            var fields = new InPlaceProtobufFields(
                    prepared,
                    Set.of(
                            PreparedModule.WASM_FIELD_NUMBER,
                            PreparedModule.COMPILED_FIELD_NUMBER,
                            PreparedModule.PROGRAM_IMAGE_FIELD_NUMBER),
                    Set.of(PreparedModule.FUNCTION_NAMES_FIELD_NUMBER));
            code = new PreparedCode(
                    prepared,
                    PreparedModule.parseFrom(fields.rest()),
                    fields.bytes(PreparedModule.PROGRAM_IMAGE_FIELD_NUMBER),
                    fields.bytes(PreparedModule.WASM_FIELD_NUMBER),
                    fields.map(PreparedModule.COMPILED_FIELD_NUMBER));
        } catch (IOException e) {
            throw new InvalidModuleException("it is not a prepared module", e);
        }
        if (code.module.getFormat() != ModulePreparation.FORMAT) {
            throw new InvalidModuleException("it was prepared in format " + code.module.getFormat()
                    + ", and this release reads " + ModulePreparation.FORMAT + "; deploy it again");
        }
        return code;
    }

    /** By index. It is empty where the author left no name. */
    Stream<MappedBytes> functionNames() {
        return InPlaceProtobufFields.each(whole, PreparedModule.FUNCTION_NAMES_FIELD_NUMBER);
    }
}
