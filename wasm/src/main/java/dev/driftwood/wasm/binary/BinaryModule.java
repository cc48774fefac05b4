package dev.driftwood.wasm.binary;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import run.endive.wasm.types.SectionId;

/** A module as a list of sections that have not been decoded. It is immutable, and shares its bytes with its source. */
public final class BinaryModule {
    private static final ByteString HEADER =
            new WasmEncoder().bytes(0, 'a', 's', 'm', 1, 0, 0, 0).build();

    /** No locals, then {@code unreachable} and {@code end}, which is valid for any type. */
    static final ByteString EMPTY_BODY =
            new WasmEncoder().bytes(0, Opcodes.UNREACHABLE, Opcodes.END).build();

    private static final int MUTABLE = 1;

    /** A longer function is not copied into a changed module, so most of a large one stays in its file. */
    private static final int MIN_SHARED_BYTES = 512;

    /** Each may come once, but for custom sections, which may also come anywhere. */
    public static final List<Integer> SECTION_ORDER = List.of(
            SectionId.TYPE,
            SectionId.IMPORT,
            SectionId.FUNCTION,
            SectionId.TABLE,
            SectionId.MEMORY,
            SectionId.TAG,
            SectionId.GLOBAL,
            SectionId.EXPORT,
            SectionId.START,
            SectionId.ELEMENT,
            SectionId.DATA_COUNT,
            SectionId.CODE,
            SectionId.DATA,
            SectionId.CUSTOM);

    private record Section(int id, ByteString contents) {}

    private final List<Section> sections;

    private BinaryModule(List<Section> sections) {
        this.sections = sections;
    }

    /** Throws {@link IllegalArgumentException} if it is not a module. */
    public static BinaryModule of(ByteString bytes) {
        if (!bytes.startsWith(HEADER)) {
            throw new IllegalArgumentException("it does not begin as a module of version 1 does");
        }
        var in = new WasmDecoder(bytes.substring(HEADER.size()));
        var sections = new ArrayList<Section>();
        while (in.hasMore()) {
            sections.add(new Section(in.u8(), in.sized()));
        }
        return new BinaryModule(sections);
    }

    public byte[] bytes() {
        return encode().toByteArray();
    }

    /** As {@link #bytes}, but without a copy. */
    public ByteString encode() {
        var pieces = new ArrayList<>(List.of(HEADER));
        for (Section section : sections) {
            pieces.add(new WasmEncoder()
                    .bytes(section.id)
                    .u32(section.contents.size())
                    .build());
            pieces.add(section.contents);
        }
        return ByteString.copyFrom(pieces);
    }

    public Optional<ByteString> section(int id) {
        return contentsOf(section -> section.id == id);
    }

    /** What follows the name in the first custom section of that name. */
    public Optional<ByteString> customSection(String name) {
        ByteString prefix = new WasmEncoder().name(name).build();
        return contentsOf(section -> section.id == SectionId.CUSTOM && section.contents.startsWith(prefix))
                .map(contents -> contents.substring(prefix.size()));
    }

    /** Each begins with its locals, and not with its length. */
    public List<ByteString> bodies() {
        var bodies = new ArrayList<ByteString>();
        section(SectionId.CODE).map(WasmDecoder::new).ifPresent(in -> {
            for (int left = in.u32(); left > 0; left--) {
                bodies.add(in.sized());
            }
            if (in.hasMore()) {
                throw new IllegalArgumentException("its code section is longer than its functions");
            }
        });
        return bodies;
    }

    public BinaryModule without(Integer... ids) {
        return new BinaryModule(sections.stream()
                .filter(section -> !List.of(ids).contains(section.id))
                .toList());
    }

    /** Replaces the first section of this kind, or adds one where it belongs. */
    public BinaryModule with(int id, ByteString contents) {
        var changed = new ArrayList<>(sections);
        int existing = indexOf(section -> section.id == id);
        if (existing < sections.size()) {
            changed.set(existing, new Section(id, contents));
        } else {
            int order = SECTION_ORDER.indexOf(id);
            changed.add(
                    indexOf(later -> later.id != SectionId.CUSTOM && SECTION_ORDER.indexOf(later.id) > order),
                    new Section(id, contents));
        }
        return new BinaryModule(changed);
    }

    /** Appends encoded items to a section that is a vector, as most are. */
    public BinaryModule withMore(int id, List<ByteString> items) {
        var in = new WasmDecoder(section(id).orElse(new WasmEncoder().u32(0).build()));
        var out = new WasmEncoder().u32(in.u32() + items.size()).bytes(in.rest());
        items.forEach(out::bytes);
        return with(id, out.build());
    }

    /** Appends mutable globals that start as zero. */
    public BinaryModule withMoreGlobals(List<ValueType> types) {
        return withMore(
                SectionId.GLOBAL,
                types.stream().map(type -> mutableGlobal(type, type.zero())).toList());
    }

    /** An item of the section of globals. */
    public static ByteString mutableGlobal(ValueType type, ByteString constant) {
        return new WasmEncoder()
                .bytes(type.code(), MUTABLE)
                .bytes(constant)
                .bytes(Opcodes.END)
                .build();
    }

    public BinaryModule withBodies(List<ByteString> bodies) {
        var pieces = new ArrayList<ByteString>();
        var out = new WasmEncoder().u32(bodies.size());
        for (ByteString body : bodies) {
            if (body.size() < MIN_SHARED_BYTES) {
                out.sized(body);
            } else {
                pieces.addAll(List.of(out.u32(body.size()).build(), body));
                out = new WasmEncoder();
            }
        }
        pieces.add(out.build());
        return with(SectionId.CODE, ByteString.copyFrom(pieces));
    }

    public BinaryModule withEmptyBodies() {
        return withBodies(Collections.nCopies(bodies().size(), EMPTY_BODY));
    }

    /** Only its declarations, which are what an engine needs beside its code. */
    public BinaryModule skeleton() {
        return without(SectionId.CUSTOM, SectionId.DATA, SectionId.DATA_COUNT).withEmptyBodies();
    }

    private Optional<ByteString> contentsOf(Predicate<Section> wanted) {
        return sections.stream().filter(wanted).findFirst().map(Section::contents);
    }

    /** The number of sections if none is wanted. */
    private int indexOf(Predicate<Section> wanted) {
        return (int) sections.stream().takeWhile(wanted.negate()).count();
    }
}
