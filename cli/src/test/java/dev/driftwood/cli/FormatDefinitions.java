package dev.driftwood.cli;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Describes every format on disk and between nodes, as sorted lines of text. The description is read from the compiled
 * classes, so comments, formatting and the names of classes do not affect it. Three things are found by themselves:
 *
 * <ul>
 *   <li>every Protocol Buffers message and enum;
 *   <li>the names of files, system objects, their metadata, table rows, calls and state machines;
 *   <li>every method that packs numbers into bytes, and the one-byte tags that its class declares.
 * </ul>
 *
 * Code that decides a format in another way is listed in {@link #LAYOUTS}.
 */
final class FormatDefinitions {
    /** Each is {@code CLASS#MEMBERS}, where the second half is a pattern for the names of methods and constants. */
    private static final List<String> LAYOUTS = List.of(
            "continuation.run.EncodedContinuation#encode|checksum",
            "net.identity.NodeId#toString",
            "replication.map.KeyHash#of",
            "replication.ratis.RatisConversions#groupId|peerId",
            "replication.state.RocksTable#stored",
            "store.shard.RowKeys#.*",
            "store.file.ChecksummedBlobFormat#.*",
            "store.file.BlobFolders#folderOf|pathOf|nameOf",
            "store.catalog.CatalogQuorums#<clinit>|lambda.*",
            "store.catalog.CatalogSection#keyOf",
            "store.catalog.CatalogPartition#numberFor|nameOfSlot",
            "invocation.home.RequestDigests#.*",
            "invocation.rendition.RenditionFile#.*",
            "invocation.rendition.RenditionId#.*",
            "gateway.auth.Credentials#derive",
            "store.object.MultipartId#format",
            "gateway.s3.MultipartStaging#partName");

    /** What is under these packages is made afresh by each process, or never leaves it. */
    private static final Pattern NOT_STORED =
            Pattern.compile("dev\\.driftwood\\.(wasm|continuation|net\\.tls|gateway\\.(auth|http)|lab|cli)\\..*");

    private static final Pattern TAKES_A_NAME = Pattern.compile(
            "Path\\.resolve(Sibling)?|ObjectName\\.system|ByteString\\.copyFromUtf8|Rpc\\.of|CatalogSection\\.<init>|MachineId\\.<init>");
    private static final Pattern PACKS_A_NUMBER =
            Pattern.compile("(ByteBuffer|ByteBuf|DataOutput\\w*)\\.(put|write|set)(Short|Int|Long)(LE)?");

    /** A literal is taken for a call's argument if it comes at most this many instructions before the call. */
    private static final int ARGUMENT_DISTANCE = 4;

    private final SortedSet<String> lines = new TreeSet<>();

    private FormatDefinitions() {}

    static String describe() throws IOException, ReflectiveOperationException {
        var definitions = new FormatDefinitions();
        for (JavaClass type : new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .withImportOption(location -> !location.contains("-tests.jar"))
                .importPackages("dev.driftwood")) {
            if (type.getPackageName().endsWith(".wire")) {
                definitions.addSchema(type.reflect());
            } else if (!NOT_STORED.matcher(type.getName()).matches()) {
                definitions.addNamesAndPacking(load(type.getName()));
            }
        }
        for (String layout : LAYOUTS) {
            definitions.addLayout(layout);
        }
        return String.join("\n", definitions.lines) + "\n";
    }

    private void addSchema(Class<?> type) throws ReflectiveOperationException {
        if (type.isEnum() || Message.class.isAssignableFrom(type)) {
            for (var method : type.getMethods()) {
                if (method.getName().equals("getDescriptor")) {
                    Message schema = switch (method.invoke(null)) {
                        case Descriptor message -> message.toProto();
                        case EnumDescriptor choices -> choices.toProto();
                        default -> throw new IllegalStateException(type + " is neither a message nor an enum");
                    };
                    lines.add("schema "
                            + TextFormat.printer().printToString(schema).replaceAll("\\s+", " "));
                }
            }
        }
    }

    private void addNamesAndPacking(ClassModel type) {
        for (MethodModel method : type.methods()) {
            List<Instruction> code = instructionsOf(method);
            for (int at = 0; at < code.size(); at++) {
                String called = code.get(at) instanceof InvokeInstruction call ? nameOf(call) : "";
                if (TAKES_A_NAME.matcher(called).matches()) {
                    code.subList(Math.max(0, at - ARGUMENT_DISTANCE), at).stream()
                            .flatMap(instruction -> literalIn(instruction).stream())
                            .reduce((_, nearest) -> nearest)
                            .ifPresent(literal -> lines.add("name " + called + " " + literal));
                } else if (called.equals("Metadata.<init>")) {
                    code.stream()
                            .flatMap(instruction -> literalIn(instruction).stream())
                            .filter(literal -> literal.matches("'[a-z:][a-z0-9_-]*'"))
                            .forEach(literal -> lines.add("name " + called + " " + literal));
                } else if (PACKS_A_NUMBER.matcher(called).matches()) {
                    addCode(method);
                    type.fields().stream()
                            .filter(field -> field.fieldType().stringValue().matches("[BC]"))
                            .forEach(this::addConstant);
                }
            }
        }
    }

    private void addLayout(String layout) throws IOException {
        String[] classAndMembers = layout.split("#");
        ClassModel type = load("dev.driftwood." + classAndMembers[0]);
        for (String members : classAndMembers[1].split("\\|")) {
            List<MethodModel> methods = type.methods().stream()
                    .filter(method -> method.methodName().stringValue().matches(members))
                    .toList();
            List<FieldModel> fields = type.fields().stream()
                    .filter(field -> field.fieldName().stringValue().matches(members))
                    .toList();
            if (methods.isEmpty() && fields.isEmpty()) {
                throw new IllegalStateException(members + " has gone from " + layout + ". Correct LAYOUTS");
            }
            methods.forEach(this::addCode);
            fields.forEach(this::addConstant);
        }
    }

    /** Adds a method, and the initial values of those static fields of its class that it reads. */
    private void addCode(MethodModel method) {
        List<Instruction> code = instructionsOf(method);
        addCode(code);
        List<Instruction> initializer = method.parent().orElseThrow().methods().stream()
                .filter(other -> other.methodName().equalsString("<clinit>"))
                .flatMap(other -> instructionsOf(other).stream())
                .toList();
        int start = 0;
        for (int at = 0; at < initializer.size(); at++) {
            if (initializer.get(at) instanceof FieldInstruction set && set.opcode() == Opcode.PUTSTATIC) {
                if (code.stream()
                        .anyMatch(step -> step instanceof FieldInstruction get
                                && get.field().equals(set.field()))) {
                    addCode(initializer.subList(start, at + 1));
                }
                start = at + 1;
            }
        }
    }

    private void addCode(List<Instruction> code) {
        lines.add(code.stream().map(FormatDefinitions::textOf).collect(Collectors.joining(" ", "code ", "")));
    }

    private void addConstant(FieldModel field) {
        field.findAttribute(Attributes.constantValue())
                .ifPresent(value -> lines.add(
                        "constant " + field.fieldName() + " " + value.constant().constantValue()));
    }

    private static String textOf(Instruction instruction) {
        return literalIn(instruction).orElseGet(() -> switch (instruction) {
            case InvokeInstruction call -> call.name().stringValue();
            case FieldInstruction field -> field.name().stringValue();
            case LoadInstruction load -> "$" + load.slot();
            default -> instruction.opcode().name();
        });
    }

    /** A constant, or the constant parts of a string that is being joined. */
    private static Optional<String> literalIn(Instruction instruction) {
        return switch (instruction) {
            case ConstantInstruction constant
            when !(constant.constantValue() instanceof ClassDesc) -> Optional.of("'" + constant.constantValue() + "'");
            case InvokeDynamicInstruction call
            when call.name().equalsString("makeConcatWithConstants") ->
                Optional.of(call.bootstrapArgs().toString().replace("\u0001", "{}"));
            default -> Optional.empty();
        };
    }

    private static String nameOf(InvokeInstruction call) {
        return call.owner().asSymbol().displayName() + "." + call.name();
    }

    private static List<Instruction> instructionsOf(MethodModel method) {
        return method.code().stream()
                .flatMap(code -> code.elementStream())
                .filter(Instruction.class::isInstance)
                .map(Instruction.class::cast)
                .toList();
    }

    private static ClassModel load(String name) throws IOException {
        try (InputStream file = ClassLoader.getSystemResourceAsStream(name.replace('.', '/') + ".class")) {
            return ClassFile.of()
                    .parse(Objects.requireNonNull(file, name + " has gone. Correct LAYOUTS")
                            .readAllBytes());
        }
    }
}
