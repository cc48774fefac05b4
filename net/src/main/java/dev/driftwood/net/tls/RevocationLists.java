package dev.driftwood.net.tls;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;

/** Revocation lists, and the authorities that a node trusts. */
record RevocationLists(List<X509CRL> all, List<X509Certificate> authorities) {
    /** @throws IOException unless the file's contents are lists that those authorities signed */
    static RevocationLists verified(Path file, byte[] contents, Path authority) throws IOException {
        List<X509CRL> found = parse(file, contents);
        try (var signers = Files.newInputStream(authority)) {
            List<X509Certificate> trusted =
                    CertificateFactory.getInstance("X.509").generateCertificates(signers).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (!found.stream().allMatch(list -> trusted.stream().anyMatch(signer -> signed(signer, list)))) {
                throw new IOException(file + " was not signed by an authority in " + authority);
            }
            return new RevocationLists(found, trusted);
        } catch (GeneralSecurityException e) {
            throw new IOException(authority + " is not a certificate: " + e.getMessage(), e);
        }
    }

    static List<X509CRL> parse(Path file, byte[] contents) throws IOException {
        try {
            List<X509CRL> found =
                    CertificateFactory.getInstance("X.509").generateCRLs(new ByteArrayInputStream(contents)).stream()
                            .map(X509CRL.class::cast)
                            .toList();
            if (found.isEmpty()) {
                throw new IOException(file + " is missing or empty, or cannot be read");
            }
            return found;
        } catch (GeneralSecurityException e) {
            throw new IOException(file + " is not a revocation list: " + e.getMessage(), e);
        }
    }

    boolean revokeAnyOf(List<X509Certificate> shown) {
        return withSigners(shown).stream().anyMatch(link -> all.stream().anyMatch(list -> revokes(list, link)));
    }

    /** An authority for which no list speaks: none of its own, and none of an authority above or below it. One that is newer
     * than all the listed ones is only being brought in, so no list of it can have been displaced. */
    Optional<X509Certificate> authorityWithoutAList() {
        List<X509Certificate> listed = authorities.stream()
                .filter(signer -> all.stream().anyMatch(list -> signed(signer, list)))
                .toList();
        return authorities.stream()
                .filter(one -> !withSigners(listed).contains(one)
                        && withSigners(List.of(one)).stream().noneMatch(listed::contains))
                .filter(one -> !listed.stream()
                        .allMatch(older -> older.getNotBefore()
                                .toInstant()
                                .isBefore(one.getNotBefore().toInstant())))
                .findFirst();
    }

    /** With those of the other lists that revoke anything which these do not. */
    RevocationLists keeping(List<X509CRL> others) {
        Stream<X509CRL> needed = others.stream().filter(other -> all.stream().noneMatch(list -> covers(list, other)));
        return new RevocationLists(Stream.concat(all.stream(), needed).toList(), authorities);
    }

    String toPem() throws IOException {
        var text = new StringWriter();
        try (var out = new JcaPEMWriter(text)) {
            for (X509CRL list : all) {
                out.writeObject(list);
            }
        }
        return text.toString();
    }

    /** A peer need not show an intermediate that is among the authorities. */
    private List<X509Certificate> withSigners(List<X509Certificate> certificates) {
        var chain = new ArrayList<>(certificates);
        for (int i = 0; i < chain.size(); i++) {
            X509Certificate link = chain.get(i);
            chain.addAll(authorities.stream()
                    .filter(signer -> !chain.contains(signer) && signed(signer, link))
                    .toList());
        }
        return chain;
    }

    private static boolean revokes(X509CRL list, X509Certificate certificate) {
        return list.isRevoked(certificate)
                || (list.getIssuerX500Principal().equals(certificate.getIssuerX500Principal())
                        && RevokedNames.in(list).include(certificate));
    }

    private static boolean covers(X509CRL list, X509CRL other) {
        return list.getIssuerX500Principal().equals(other.getIssuerX500Principal())
                && RevokedNames.in(list).includeAllOf(RevokedNames.in(other))
                && Stream.ofNullable(other.getRevokedCertificates())
                        .flatMap(Collection::stream)
                        .allMatch(entry -> list.getRevokedCertificate(entry.getSerialNumber()) != null);
    }

    private static boolean signed(X509Certificate signer, X509Certificate certificate) {
        try {
            certificate.verify(signer.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private static boolean signed(X509Certificate signer, X509CRL list) {
        try {
            list.verify(signer.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }
}
