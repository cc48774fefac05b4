package dev.driftwood.node.config;

import dev.driftwood.net.tls.CertificateRevocations;
import dev.driftwood.net.tls.NodeCertificate;
import dev.driftwood.net.tls.Tls;
import dev.driftwood.net.transport.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Which ports use TLS. Plain text beyond loopback is never the result of leaving something out. */
record TlsPorts(ConfigFile file, Optional<Tls> tls, List<Port> excused) {
    enum Port {
        PEERS,
        CLIENTS
    }

    static TlsPorts read(ConfigFile file, String node) throws BadConfiguration {
        List<Port> excused = file.optional(Setting.PLAINTEXT, SettingParsers.listOf(SettingParsers.oneOf(Port.class)))
                .orElse(List.of());
        if (Stream.of(Setting.TLS_CA, Setting.TLS_CERTIFICATE, Setting.TLS_KEY, Setting.TLS_REVOKED)
                .noneMatch(file::has)) {
            return new TlsPorts(file, Optional.empty(), excused);
        }
        var files = new NodeCertificate(
                file.required(Setting.TLS_CA, file::resolve),
                file.required(Setting.TLS_CERTIFICATE, file::resolve),
                file.required(Setting.TLS_KEY, file::resolve));
        try {
            Optional<CertificateRevocations> revocations = file.has(Setting.TLS_REVOKED)
                    ? Optional.of(new CertificateRevocations(
                            file.required(Setting.TLS_REVOKED, file::resolve), files.authority()))
                    : Optional.empty();
            var tls = new Tls(node, files, revocations);
            if (excused.containsAll(List.of(Port.values()))) {
                throw file.mistake(
                        "'tls.plaintext' names both ports, so the certificate would not be used. Remove one or the other");
            }
            if (excused.contains(Port.PEERS) && revocations.isPresent()) {
                throw file.mistake(
                        "'tls.revoked' would shut nobody out, because 'tls.plaintext' names peers. Remove one or the other");
            }
            return new TlsPorts(file, Optional.of(tls), excused);
        } catch (IOException e) {
            throw file.mistake("TLS cannot be used: " + e.getMessage());
        }
    }

    Optional<Tls> at(Port port, Address listen) throws BadConfiguration {
        if (excused.contains(port)) {
            return Optional.empty();
        }
        InetAddress host = listen.resolve().getAddress();
        if (tls.isEmpty() && (host == null || !host.isLoopbackAddress())) {
            String who = port.name().toLowerCase(Locale.ROOT);
            throw file.mistake(
                    ("this node would listen for %s on %s without TLS. Make certificates with 'driftwood certs',"
                                    + " or add '%s' to 'tls.plaintext' if you trust the network")
                            .formatted(who, listen, who));
        }
        return tls;
    }
}
