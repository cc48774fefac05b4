package dev.driftwood.net.tls;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The serial number of every certificate that an authority has signed. They are all in one file, so a loss cannot pass for a
 * node that has never had a certificate. Its authority's lock guards it.
 *
 * <pre>
 * NAME SERIAL    in decimal
 * NAME lost      that node may have certificates that are not listed
 * * lost         so may any node
 * end            a list without this line has been cut short or emptied
 * </pre>
 */
final class IssuedCertificates {
    static final String FILE = "issued.txt";

    private static final String LOST = "lost";
    private static final String ANY_NODE = "*";
    private static final String END = "end";
    private static final Pattern LINE = Pattern.compile("\\S+ ([0-9]+|" + LOST + ")|" + END);

    private final SequencedSet<String> lines = new LinkedHashSet<>();

    /** @param newest each node's last certificate. A list that lacks one has been cut short, or is an old copy */
    static IssuedCertificates read(Path folder, Map<String, BigInteger> newest) throws IOException {
        var issued = new IssuedCertificates();
        if (Files.exists(folder.resolve(FILE))) {
            issued.addLinesOf(folder.resolve(FILE), "");
        }
        boolean isWhole = issued.lines.remove(END);
        List<Path> earlier = filesOfV37(folder);
        for (Path file : earlier) {
            issued.addLinesOf(file, file.getFileName() + " ");
        }
        if ((!isWhole && !Files.exists(folder.resolve("serials"))) || Files.exists(folder.resolve("serials.lost"))) {
            issued.lines.add(ANY_NODE + " " + LOST);
        }
        newest.forEach((node, serial) -> {
            if (issued.lines.add(node + " " + serial)) {
                issued.lines.add(node + " " + LOST);
            }
        });
        return issued;
    }

    /** Call it once the list is saved. They would otherwise pass for the whole list if that were lost. */
    static void deleteFilesOfV37(Path folder) throws IOException {
        for (Path file : filesOfV37(folder)) {
            Files.delete(file);
        }
        Files.deleteIfExists(folder.resolve("serials"));
        Files.deleteIfExists(folder.resolve("serials.lost"));
    }

    void add(String node, BigInteger serial) {
        lines.add(node + " " + serial);
    }

    List<BigInteger> serialsOf(String node) {
        return lines.stream()
                .filter(line -> line.startsWith(node + " ") && !line.endsWith(LOST))
                .map(line -> new BigInteger(line.substring(node.length() + 1)))
                .toList();
    }

    boolean mayLackSomeOf(String node) {
        return lines.contains(node + " " + LOST) || lines.contains(ANY_NODE + " " + LOST);
    }

    String text() {
        return lines.stream().map(line -> line + "\n").collect(Collectors.joining()) + END + "\n";
    }

    /** V37 kept each node's numbers in {@code serials/NAME}, one a line. */
    private static List<Path> filesOfV37(Path folder) throws IOException {
        if (!Files.exists(folder.resolve("serials"))) {
            return List.of();
        }
        try (var files = Files.list(folder.resolve("serials"))) {
            return files.sorted().toList();
        }
    }

    private void addLinesOf(Path file, String prefix) throws IOException {
        List<String> read = Files.readAllLines(file);
        for (int i = 0; i < read.size(); i++) {
            String line = prefix + read.get(i).replace("\uFEFF", "").strip();
            if (LINE.matcher(line).matches()) {
                lines.add(line);
            } else if (!read.get(i).isBlank()) {
                throw new IOException("line " + (i + 1) + " of " + file + " has no serial number in decimal");
            }
        }
    }
}
