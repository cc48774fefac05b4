package dev.driftwood.invocation.function;

import dev.driftwood.invocation.wire.Code;
import dev.driftwood.wasm.InvalidModuleException;

/** Where an attempt gets its function's code. */
public interface ModuleLoader {
    LoadedModule load(Code code) throws InvalidModuleException;
}
