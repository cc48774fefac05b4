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
 * The serial numbers of the certificates that an authority has signed, each on a line as {@code NAME SERIAL}, in decimal. One that is
 * missing is still revoked with its node's name. Its authority's lock guards it.
 */
final class IssuedCertificates {
    static final String FILE = "issued.txt";

    private static final Pattern LINE = Pattern.compile("\\S+ [0-9]+");

    /** Format V40 noted whether the list was whole. */
    private static final Pattern REMARK = Pattern.compile("\\S+ lost|end");

    private final SequencedSet<String> lines = new LinkedHashSet<>();

    /** @param newest each node's last certificate */
    static IssuedCertificates read(Path folder, Map<String, BigInteger> newest) throws IOException {
        var issued = new IssuedCertificates();
        if (Files.exists(folder.resolve(FILE))) {
            issued.addLinesOf(folder.resolve(FILE), "");
        }

        List<Path> earlier = filesOfV37(folder);
        for (Path file : earlier) {
            issued.addLinesOf(file, file.getFileName() + " ");
        }
        newest.forEach(issued::add);
        return issued;
    }

    /** Call it once the list is saved.  */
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
                .filter(line -> line.startsWith(node + " "))
                .map(line -> new BigInteger(line.substring(node.length() + 1)))
                .toList();
    }

    String text() {
        return lines.stream().map(line -> line + "\n").collect(Collectors.joining());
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
            } else if (!read.get(i).isBlank() && !REMARK.matcher(line).matches()) {
                throw new IOException("line " + (i + 1) + " of " + file + " has no serial number in decimal");
            }
        }
    }
}
