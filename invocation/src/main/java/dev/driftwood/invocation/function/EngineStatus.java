package dev.driftwood.invocation.function;

import java.util.Optional;

/**
 * How one node runs functions, for operators.
 *
 * @param cannotCompile why it has to leave compiling to others, if it runs the native engine and does
 * @param fallbackModules how many of its loaded modules are on the JVM engine for lack of native code
 */
public record EngineStatus(String name, EngineChoice engine, Optional<String> cannotCompile, int fallbackModules) {}
