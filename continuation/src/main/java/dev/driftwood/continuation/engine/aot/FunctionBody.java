package dev.driftwood.continuation.engine.aot;

import dev.driftwood.continuation.InvalidModuleException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Fits one of wasm2c's functions to {@code binding.h}, makes it stoppable, and has it check its accesses together.
 *
 * <p>Code can run for ever only by jumping backwards or by calling, so there is a poll at every label that a later
 * line jumps to, and on entering every function that calls. It can also run for hours without either, so there is one
 * after each copy or fill, and on leaving any function that is long or that calls.
 */
final class FunctionBody {
    /** This runs in a node's heap. It is eight times the longest in any shipped function. */
    private static final int MAX_LINES = 200_000;

    /** The most lines that may run, for each line of a caller, without a poll. */
    private static final int SHORT_LINES = 500;

    private static final Pattern IMPORT_CALL = Pattern.compile("\\(\\*Z_hostZ_(\\d+)\\)\\(instance->Z_host_instance");
    private static final Pattern CALL = Pattern.compile("(w2c_f|dw_import)\\d+\\(instance|CALL_INDIRECT");
    private static final Pattern GOTO = Pattern.compile("goto (\\w+);");

    private final List<Line> lines = new ArrayList<>();
    /** Most lines are repeats, and parsing each of them would take seconds. */
    private final Map<String, Line> parsed = new HashMap<>();

    private final Set<String> labels = new HashSet<>();
    private final Set<String> loops = new HashSet<>();
    private final Set<String> awaited = new HashSet<>();
    private boolean calls;

    /** Takes its lines in order, up to the closing brace. */
    void add(String c) throws InvalidModuleException {
        if (lines.size() == MAX_LINES) {
            throw new InvalidModuleException("one of its functions is too long to compile to native code");
        }
        Line line = parsed.computeIfAbsent(c, this::parse);
        lines.add(line);
        if (line instanceof Line.Label label) {
            labels.add(label.name());
            awaited.remove(label.name());
        } else if (c.contains("goto")) {
            GOTO.matcher(c)
                    .results()
                    .map(jump -> jump.group(1))
                    .forEach(label -> (labels.contains(label) ? loops : awaited).add(label));
        }
    }

    String c(int index) throws InvalidModuleException {
        if (!awaited.isEmpty()) {
            throw new InvalidModuleException("wasm2c printed a label in an unknown form, so a loop might not stop");
        }
        for (int at = 0; at < lines.size(); at++) {
            if (lines.get(at) instanceof Line.Label(var _, var name) && loops.contains(name)) {
                lines.set(at, new Line.Other(name + ": DW_POLL;"));
                CountedLoop.rewrite(lines, at, name);
            }
        }
        checkNeighboursTogether();
        var c = new StringBuilder();
        lines.forEach(line -> c.append(line.c()).append('\n'));
        String kind = calls ? "" : "_LEAF";
        String lastPoll = calls || lines.size() > SHORT_LINES ? "DW_POLL; " : "";
        return c.toString()
                .replace("FUNC_PROLOGUE", "DW_ENTER" + kind + "(" + index + ")")
                .replace("FUNC_EPILOGUE", lastPoll + "DW_LEAVE" + kind);
    }

    private Line parse(String translated) {
        String c = IMPORT_CALL.matcher(translated).replaceAll("dw_import$1(instance");
        if (c.startsWith("memory_")) {
            return new Line.Other(c + " DW_POLL;");
        }
        boolean isCall = CALL.matcher(c).find();
        calls |= isCall;
        return isCall || c.contains("wasm_rt_grow_memory") ? new Line.Other(c + " DW_AFTER_CALL;") : Line.parse(c);
    }

    private void checkNeighboursTogether() {
        var values = new Values();
        var accesses = new ArrayList<Neighbours.Member>();
        for (int at = 0; at < lines.size(); at++) {
            Line line = lines.get(at);
            if (line instanceof Line.Access access) {
                accesses.add(new Neighbours.Member(at, access, values.sumIn(access.address())));
            }
            if (line instanceof Line.Access || line instanceof Line.Assignment) {
                values.follow(line);
            } else {
                Neighbours.among(accesses).forEach(this::checkAtFirst);
                accesses.clear();
                values = new Values();
            }
        }
    }

    private void checkAtFirst(Neighbours group) {
        Neighbours.Member first = group.first();
        String lowest = "dw_lowest" + first.line();
        Sum address = Sum.of(first.access().address())
                .withConstant(group.lowest().constant() - first.address().constant());
        long length = group.rewrite(lines, lowest);
        String check = "const u64 " + lowest + " = " + address.c() + "; DW_CHECK(" + lowest + " + " + length + "); ";
        lines.set(first.line(), new Line.Other(check + lines.get(first.line()).c()));
    }
}
