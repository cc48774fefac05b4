package dev.driftwood.wasm.binary;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import run.endive.wasm.types.SectionId;

/**
 * A small module that holds some consecutive functions of a large one. Every tool that parses code needs fifty to a hundred
 * times that code's size in memory, so a large module is given to a tool one excerpt at a time. Of the other functions, an
 * excerpt has only stubs for those that it calls, so the work does not grow with the square of the module's size.
 *
 * <p>Functions are renumbered, but imports keep their indices, and the chosen functions keep theirs modulo {@link
 * #ALIGNMENT}. Types, globals, the memory and the size of the table are the module's own.
 */
public final class ModuleExcerpt {
    /** Every excerpt but the first begins with a function whose index is a multiple of this. */
    public static final int ALIGNMENT = 8;

    /** Of code. A tool needs some tens of megabytes for this much. */
    private static final int CODE_BYTES = 512 << 10;

    /** What all the excerpts of a module are made from. The lists have nothing for imports. */
    private record Source(BinaryModule declarations, int imports, List<ByteString> types, List<ByteString> bodies) {}

    private final Source source;
    private final int from;
    private final int to;

    private final List<Integer> originals = new ArrayList<>();
    private final Map<Integer, Integer> renumbered = new HashMap<>();

    private ModuleExcerpt(Source source, int from, int to) {
        this.source = source;
        this.from = from;
        this.to = to;
    }

    /** At least one. Together they cover every function, in order. The module must import only functions. */
    public static Stream<ModuleExcerpt> allOf(BinaryModule module) {
        int imports = module.section(SectionId.IMPORT)
                .map(section -> new WasmDecoder(section).u32())
                .orElse(0);
        BinaryModule declarations = module.skeleton().without(SectionId.EXPORT, SectionId.START, SectionId.ELEMENT);
        var source = new Source(declarations, imports, typesOfFunctions(module), module.bodies());
        var starts = new ArrayList<>(List.of(imports));
        long bytes = 0;
        for (int body = 0; body < source.bodies.size(); body++) {
            if (bytes >= CODE_BYTES && (imports + body) % ALIGNMENT == 0) {
                starts.add(imports + body);
                bytes = 0;
            }
            bytes += source.bodies.get(body).size();
        }
        starts.add(imports + source.bodies.size());
        return IntStream.range(1, starts.size())
                .mapToObj(next -> new ModuleExcerpt(source, starts.get(next - 1), starts.get(next)));
    }

    /** The original indices of the functions whose code it has. The first excerpt stands for the imports too. */
    public IntStream functions() {
        return IntStream.range(from == source.imports ? 0 : from, to);
    }

    public boolean contains(int original) {
        return original < to && (original >= from || from == source.imports);
    }

    /** Makes the module. Throws a {@link RuntimeException} if the code is malformed. */
    public byte[] encode() {
        IntStream.range(0, source.imports).forEach(this::indexOf);
        IntStream.range(from - (from - source.imports) % ALIGNMENT, to).forEach(this::indexOf);
        var types = new ArrayList<ByteString>();
        var bodies = new ArrayList<ByteString>();
        // The list grows while the calls are found.
        for (int index = source.imports; index < originals.size(); index++) {
            int original = originals.get(index);
            types.add(source.types.get(original - source.imports));
            bodies.add(
                    original >= from && original < to
                            ? withCallsRenumbered(source.bodies.get(original - source.imports))
                            : BinaryModule.EMPTY_BODY);
        }
        return source.declarations
                .with(SectionId.FUNCTION, new WasmEncoder().vector(types).build())
                .withBodies(bodies)
                .bytes();
    }

    /** The index in the whole module of a function of the excerpt, which must have been encoded. */
    public int originalOf(int function) {
        return originals.get(function);
    }

    private int indexOf(int original) {
        return renumbered.computeIfAbsent(original, _ -> {
            originals.add(original);
            return originals.size() - 1;
        });
    }

    private ByteString withCallsRenumbered(ByteString body) {
        var in = new WasmDecoder(body);
        Opcodes.skipLocals(in);
        var out = new WasmEncoder();
        int copied = 0;
        while (in.hasMore()) {
            int opcode = in.u8();
            if (opcode == Opcodes.CALL) {
                out.bytes(in.since(copied)).u32(indexOf(in.u32()));
                copied = in.position();
            } else {
                Opcodes.skipRest(opcode, in);
            }
        }
        return out.bytes(in.since(copied)).build();
    }

    private static List<ByteString> typesOfFunctions(BinaryModule module) {
        var types = new ArrayList<ByteString>();
        module.section(SectionId.FUNCTION).map(WasmDecoder::new).ifPresent(in -> {
            for (int left = in.u32(); left > 0; left--) {
                int start = in.position();
                in.u32();
                types.add(in.since(start));
            }
        });
        return types;
    }
}
