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
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** A cluster's own authority, as a PEM file. */
public record CertificateAuthority(Path file) {
    /** They accept only a node whose certificate comes from this authority. */
    HttpClient connections() {
        try {
            var tls = SSLContext.getInstance("TLS");
            tls.init(null, trusting(certificates()), null);
            return NodeClient.connections().sslContext(tls).build();
        } catch (IOException | GeneralSecurityException e) {
            throw notOne(e);
        }
    }

    /** For another store, whose certificate may come from one of these or from any that Java knows. */
    public static TrustManager[] besideThePublicOnes(List<Path> files) {
        try {
            var known = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            known.init((KeyStore) null);
            var all = new ArrayList<Certificate>(
                    List.of(((X509TrustManager) known.getTrustManagers()[0]).getAcceptedIssuers()));
            files.forEach(file -> all.addAll(new CertificateAuthority(file).certificates()));
            return trusting(all);
        } catch (IOException | GeneralSecurityException e) {
            throw new CommandException("cannot trust " + files + ": " + e, e);
        }
    }

    private List<Certificate> certificates() {
        try (var in = Files.newInputStream(file)) {
            return List.copyOf(CertificateFactory.getInstance("X.509").generateCertificates(in));
        } catch (IOException | GeneralSecurityException e) {
            throw notOne(e);
        }
    }

    private static TrustManager[] trusting(List<Certificate> certificates)
            throws IOException, GeneralSecurityException {
        var anchors = KeyStore.getInstance(KeyStore.getDefaultType());
        anchors.load(null, null);
        for (Certificate certificate : certificates) {
            anchors.setCertificateEntry("authority " + anchors.size(), certificate);
        }
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(anchors);
        return trust.getTrustManagers();
    }

    private CommandException notOne(Exception cause) {
        return new CommandException(file + " is not an authority's certificate such as certs/ca.pem: " + cause, cause);
    }
}
