package dev.driftwood.cli.node;

import dev.driftwood.net.tls.CertificateAuthority;
import dev.driftwood.net.tls.NodeCertificate;
import dev.driftwood.tooling.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "certs",
        description = "Make certificates for nodes, and the first time an authority to sign them.",
        footer = {
            "",
            "Examples:",
            "  driftwood certs s0=10.0.0.1 s1=10.0.1.1 s2=10.0.2.1,media.example.com",
            "  driftwood certs --revoke s1"
        })
public final class CertsCommand implements Runnable {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            defaultValue = "certs",
            description = "Where they are kept. Default: ${DEFAULT-VALUE}.")
    Path dir;

    @Option(
            names = "--days",
            paramLabel = "N",
            defaultValue = "825",
            description = "How long they last. Default: ${DEFAULT-VALUE}.")
    int days;

    @Option(
            names = "--revoke",
            paramLabel = "NAME",
            description = "Revoke every certificate that this node has had so far.")
    List<String> revoked = List.of();

    @Parameters(
            arity = "0..*",
            paramLabel = "NAME=HOST[,HOST...]",
            description = "A node, and the hosts by which clients call it.")
    List<String> nodes = List.of();

    @Override
    public void run() {
        if (days < 1
                || (nodes.isEmpty() && revoked.isEmpty())
                || !nodes.stream().allMatch(node -> node.matches("[^=]+=[^=,]+(,[^=,]+)*"))) {
            throw new CommandException("give each node as NAME=HOST, such as s0=10.0.0.1, and at least one day");
        }
        if (!revoked.isEmpty() && !Files.exists(dir.resolve("ca.key"))) {
            throw new CommandException("there is no authority in " + dir + ". Name its folder with --dir");
        }
        try {
            var authority = new CertificateAuthority(dir);
            if (!revoked.isEmpty()) {
                authority.revoke(revoked.toArray(String[]::new));
                System.out.printf(
                        "Revoked %s. Copy %s to every node: they need no restart.%n",
                        String.join(", ", revoked), authority.revocations());
            }
            for (String node : nodes) {
                String[] nameAndHosts = node.split("=");
                NodeCertificate files = authority.issue(
                        nameAndHosts[0],
                        List.of(nameAndHosts[1].split(",")),
                        Instant.now().plus(Duration.ofDays(days)));
                System.out.printf(
                        "# %s%ntls.ca = %s%ntls.certificate = %s%ntls.key = %s%ntls.revoked = %s%n%n",
                        nameAndHosts[0], files.authority(), files.certificate(), files.key(), authority.revocations());
            }
        } catch (IOException | IllegalArgumentException e) {
            throw new CommandException("cannot change the certificates in " + dir + ": " + e, e);
        }
        if (!nodes.isEmpty()) {
            System.out.println(
                    "Copy each node's four files to it, and give clients ca.pem. Keep ca.key off the nodes.");
        }
    }
}
