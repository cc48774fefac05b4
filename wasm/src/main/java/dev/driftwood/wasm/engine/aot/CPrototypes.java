package dev.driftwood.wasm.engine.aot;

import static java.util.stream.Collectors.joining;

import dev.driftwood.wasm.binary.ModuleDeclarations;
import dev.driftwood.wasm.binary.Signature;
import dev.driftwood.wasm.binary.ValueType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The names and the types of a module's functions in C. Several results are returned as one structure. */
final class CPrototypes {
    private final ModuleDeclarations module;

    /** Equal signatures must match in an indirect call, even if the module lists them twice. Zero is for no function. */
    private final Map<Signature, Integer> signatureIds = new HashMap<>();

    /** The functions that the file that is being written refers to. */
    private final SortedSet<Integer> used = new TreeSet<>();

    CPrototypes(ModuleDeclarations module) {
        this.module = module;
        module.types().forEach(type -> signatureIds.putIfAbsent(type, signatureIds.size() + 1));
    }

    /** Returns the function's name, and remembers to declare it. */
    String use(int function) {
        used.add(function);
        return nameOf(function);
    }

    /** Declares the functions that have been used since the last call. */
    String takeDeclarations() {
        String c = used.stream().map(function -> headOf(function) + ";\n").collect(joining());
        used.clear();
        return c;
    }

    /** Its parameters have the names that {@link COperandStack} gives to the first locals. */
    String headOf(int function) {
        return declaration(nameOf(function), module.signatureOf(function));
    }

    int signatureId(int type) {
        return Objects.requireNonNull(signatureIds.get(module.types().get(type)));
    }

    String pointerType(int type) {
        return declaration("(*)", module.types().get(type));
    }

    /** Defines the structures for all the module's types. */
    String structures() {
        return module.types().stream()
                .map(Signature::results)
                .filter(results -> results.size() > 1)
                .distinct()
                .map(results -> IntStream.range(0, results.size())
                        .mapToObj(i -> COperandStack.cType(results.get(i)) + " r" + i + "; ")
                        .collect(joining("", typeOf(results) + " { ", "};\n")))
                .collect(joining());
    }

    /** What a function with these results returns. */
    static String pack(List<ValueType> results, List<String> values) {
        String list = String.join(", ", values);
        return results.size() > 1 ? "(" + typeOf(results) + "){" + list + "}" : list;
    }

    /** A statement that makes a call, and puts its results into the variables. */
    static String unpack(List<ValueType> results, List<String> variables, String call) {
        return switch (results.size()) {
            case 0 -> call + ";";
            case 1 -> variables.getFirst() + " = " + call + ";";
            default ->
                IntStream.range(0, results.size())
                        .mapToObj(i -> variables.get(i) + " = all.r" + i + "; ")
                        .collect(joining("", "{ " + typeOf(results) + " all = " + call + "; ", "}"));
        };
    }

    private static String nameOf(int function) {
        return "function" + function;
    }

    private static String declaration(String name, Signature signature) {
        return IntStream.range(0, signature.parameters().size())
                .mapToObj(i -> ", " + COperandStack.cType(signature.parameters().get(i)) + " l" + i)
                .collect(joining("", typeOf(signature.results()) + " " + name + "(dw_instance *instance", ")"));
    }

    private static String typeOf(List<ValueType> results) {
        String names = results.stream().map(COperandStack::cType).collect(joining());
        return results.isEmpty() ? "void" : results.size() == 1 ? names : "struct " + names;
    }
}
