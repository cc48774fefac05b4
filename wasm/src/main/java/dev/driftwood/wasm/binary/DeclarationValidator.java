package dev.driftwood.wasm.binary;

import static dev.driftwood.wasm.binary.WasmDecoder.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import run.endive.wasm.types.SectionId;

/**
 * Holds everything in a module but its functions' bodies and its data to the specification's rules, byte by byte. It
 * knows only what a function may have: imports that are functions, and one memory.
 */
public final class DeclarationValidator {
    private static final int FUNCTION_TYPE = 0x60;

    /** The bits of an element segment's kind. The second makes one that is not active a mere declaration. */
    private static final int NOT_ACTIVE = 1;

    private static final int NAMES_ITS_TABLE = 2;
    private static final int HAS_EXPRESSIONS = 4;

    /** The limits that browsers have agreed on. */
    private static final long MAX_PAGES = 1 << 16;

    private static final int MAX_IMPORTS_OR_EXPORTS = 100_000;
    private static final int MAX_ITEMS = 1_000_000;

    private record Limits(long least, long most) {}

    private final BinaryModule module;
    private final List<Signature> types = new ArrayList<>();
    private final List<Signature> functions = new ArrayList<>();
    private final Set<ByteString> exported = new HashSet<>();
    private final List<ConstantExpression> globals = new ArrayList<>();
    private final List<InitialState.Table> tables = new ArrayList<>();
    private final List<InitialState.Elements> segments = new ArrayList<>();

    private DeclarationValidator(BinaryModule module) {
        this.module = module;
    }

    /** Throws {@link IllegalArgumentException} with the reason. The order of the sections is not checked. */
    public static InitialState check(BinaryModule module) {
        return new DeclarationValidator(module).checkSections();
    }

    private InitialState checkSections() {
        readEach(SectionId.TYPE, MAX_ITEMS, this::readType);
        readEach(SectionId.IMPORT, MAX_IMPORTS_OR_EXPORTS, this::readImport);
        int defined = readEach(SectionId.FUNCTION, MAX_ITEMS, in -> functions.add(readIndexOf(types, in)));
        require(defined == module.bodies().size(), "it has not one body for each function");
        readEach(SectionId.TABLE, MAX_ITEMS, in -> {
            ValueType type = ValueType.ofReference(in.u8());
            Limits limits = readLimits(in, Long.MAX_VALUE);
            tables.add(new InitialState.Table(type, limits.least, limits.most));
        });
        int memories = readEach(SectionId.MEMORY, 1, in -> readLimits(in, MAX_PAGES));
        int tags = readEach(
                SectionId.TAG,
                MAX_ITEMS,
                in -> require(in.u8() == 0 && readIndexOf(types, in).results().isEmpty(), "a tag is malformed"));
        readEach(SectionId.GLOBAL, MAX_ITEMS, this::readGlobal);
        List<Integer> countsByKind = List.of(functions.size(), tables.size(), memories, globals.size(), tags);
        readEach(SectionId.EXPORT, MAX_IMPORTS_OR_EXPORTS, in -> readExport(in, countsByKind));
        module.section(SectionId.START).map(WasmDecoder::new).ifPresent(in -> {
            require(
                    readIndexOf(functions, in).equals(new Signature(List.of(), List.of())),
                    "its start function has parameters or results");
            requireEnd(in);
        });
        readEach(SectionId.ELEMENT, MAX_ITEMS, this::readElements);
        return new InitialState(globals, tables, segments);
    }

    /** Returns the number of items. */
    private int readEach(int section, int most, Consumer<WasmDecoder> item) {
        var in = new WasmDecoder(
                module.section(section).orElse(new WasmEncoder().u32(0).build()));
        int count = in.u32();
        require(count <= most, "a section has too many items");
        for (int i = 0; i < count; i++) {
            item.accept(in);
        }
        requireEnd(in);
        return count;
    }

    private void readType(WasmDecoder in) {
        require(in.u8() == FUNCTION_TYPE, "a type is not that of a function");
        types.add(new Signature(readValueTypes(in), readValueTypes(in)));
    }

    private static List<ValueType> readValueTypes(WasmDecoder in) {
        var read = new ArrayList<ValueType>();
        for (int left = in.u32(); left > 0; left--) {
            read.add(ValueType.ofCode(in.u8()));
        }
        return read;
    }

    private void readImport(WasmDecoder in) {
        in.name();
        in.name();
        require(in.u8() == 0, "an import is not a function");
        functions.add(readIndexOf(types, in));
    }

    private static Limits readLimits(WasmDecoder in, long most) {
        int hasMaximum = in.u8();
        require(hasMaximum <= 1, "the limits of a memory or a table are malformed");
        long least = in.fullU32();
        long maximum = hasMaximum == 1 ? in.fullU32() : most;
        require(least <= maximum && maximum <= most, "the limits of a memory or a table are impossible");
        return new Limits(least, maximum);
    }

    private void readGlobal(WasmDecoder in) {
        ValueType type = ValueType.ofCode(in.u8());
        require(in.u8() <= 1, "a global is neither mutable nor constant");
        globals.add(readConstant(in, type));
    }

    private ConstantExpression readConstant(WasmDecoder in, ValueType type) {
        var constant = ConstantExpression.read(in, type);
        if (type.isReference()) {
            existing((int) constant.bits());
        }
        return constant;
    }

    private int existing(int function) {
        require(function < functions.size(), "it names a function that does not exist");
        return function;
    }

    private void readExport(WasmDecoder in, List<Integer> countsByKind) {
        require(exported.add(in.name()), "two exports have the same name");
        int kind = in.u8();
        require(kind < countsByKind.size() && in.u32() < countsByKind.get(kind), "it exports what does not exist");
    }

    private void readElements(WasmDecoder in) {
        int kind = in.u32();
        require(kind <= (NOT_ACTIVE | NAMES_ITS_TABLE | HAS_EXPRESSIONS), "an element segment is of no known kind");
        boolean isActive = (kind & NOT_ACTIVE) == 0;
        boolean hasExpressions = (kind & HAS_EXPRESSIONS) != 0;
        Optional<InitialState.Place> place = isActive
                ? Optional.of(new InitialState.Place(
                        (kind & NAMES_ITS_TABLE) == 0 ? 0 : in.u32(), ConstantExpression.readPosition(in)))
                : Optional.empty();
        boolean namesItsType = (kind & (NOT_ACTIVE | NAMES_ITS_TABLE)) != 0;
        ValueType type = namesItsType && hasExpressions ? ValueType.ofReference(in.u8()) : ValueType.FUNCREF;
        require(!namesItsType || hasExpressions || in.u8() == 0, "an element segment is of no known kind");
        place.ifPresent(at -> require(
                at.table() < tables.size() && tables.get(at.table()).type() == type,
                "an element segment has no table of its type"));
        var elements = new ArrayList<Integer>();
        for (int left = in.u32(); left > 0; left--) {
            elements.add(hasExpressions ? (int) readConstant(in, type).bits() : existing(in.u32()));
        }
        boolean onlyDeclares = !isActive && (kind & NAMES_ITS_TABLE) != 0;
        segments.add(new InitialState.Elements(onlyDeclares ? List.of() : elements, place));
    }

    private static Signature readIndexOf(List<Signature> known, WasmDecoder in) {
        int index = in.u32();
        require(index < known.size(), "it names a type or a function that does not exist");
        return known.get(index);
    }

    private static void requireEnd(WasmDecoder in) {
        require(!in.hasMore(), "a section is longer than its contents");
    }
}
