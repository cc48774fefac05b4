package dev.driftwood.cli.client;

import dev.driftwood.client.NodeClient;
import dev.driftwood.tooling.CommandException;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A cluster's own authority, as a PEM file. */
record CertificateAuthority(Path file) {
    /** They accept only a node whose certificate comes from this authority. */
    HttpClient connections() {
        try (var in = Files.newInputStream(file)) {
            var anchors = KeyStore.getInstance(KeyStore.getDefaultType());
            anchors.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(in)) {
                anchors.setCertificateEntry("authority " + anchors.size(), certificate);
            }
            var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(anchors);
            var tls = SSLContext.getInstance("TLS");
            tls.init(null, trust.getTrustManagers(), null);
            return NodeClient.connections().sslContext(tls).build();
        } catch (IOException | GeneralSecurityException e) {
            throw new CommandException(file + " is not an authority's certificate such as certs/ca.pem: " + e, e);
        }
    }
}
