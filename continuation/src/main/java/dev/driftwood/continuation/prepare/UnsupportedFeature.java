package dev.driftwood.continuation.prepare;

/** A part of WebAssembly that a function cannot use, and how its author can do without it. */
enum UnsupportedFeature {
    THREADS("threads", "build it without threads, by leaving out -pthread, -matomics and --shared-memory"),
    TAIL_CALLS("tail calls", "leave out -mtail-call, or +tail-call in Rust"),
    EXCEPTION_REFERENCES(
            "exceptions in the form of try_table and exnref",
            "build it for the form of try and catch, with -mllvm -wasm-use-legacy-eh=true"),
    EXCEPTION_VALUES("exceptions that carry anything but one i32", "throw a pointer, as C and C++ do"),
    TYPED_REFERENCES("references to functions of one type", "build it with -mno-gc"),
    GARBAGE_COLLECTION("garbage-collected types", "use a compiler that keeps its heap in linear memory"),
    MEMORY_64("a 64-bit memory", "build it for wasm32"),
    SEVERAL_MEMORIES("more than one memory", "leave out -mmultimemory");

    private final String name;
    private final String remedy;

    UnsupportedFeature(String name, String remedy) {
        this.name = name;
        this.remedy = remedy;
    }

    String explanation() {
        return name + " (" + remedy + ")";
    }
}
