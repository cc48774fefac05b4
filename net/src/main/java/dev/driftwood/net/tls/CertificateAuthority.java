package dev.driftwood.net.tls;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.net.identity.NodeId;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509CRL;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CRLHolder;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CRLHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.jspecify.annotations.Nullable;

/**
 * A small certificate authority in a folder, for teams that have none of their own.
 *
 * <pre>
 * ca.pem            for every node and every client
 * ca.key            for nobody: keep it off the nodes
 * ca.key.new        the same, until the authority has its other two files. The next run carries on from there
 * revoked.pem       for every node, and again whenever it changes
 * nodes/NAME.pem    for that node
 * nodes/NAME.key
 * issued.txt        every certificate that it has signed. See {@link IssuedCertificates}
 * lock              held while the authority or its list is changed
 * </pre>
 */
public final class CertificateAuthority {
    private static final Duration OWN_LIFE = Duration.ofDays(20 * 365);

    /** Certificates start this long ago, for machines whose clocks are behind. */
    private static final Duration BACKDATING = Duration.ofDays(1);

    private static final String OWNER_ONLY = "rw-------";
    static final String FOR_ALL = "rw-r--r--";

    private final Path certificateFile;
    private final Path keyFile;

    /** Uses the folder's authority, or makes one if it has none. */
    public CertificateAuthority(Path folder) throws IOException {
        certificateFile = Files.createDirectories(folder).resolve("ca.pem");
        keyFile = folder.resolve("ca.key");
        underLock(() -> foundIfMissing(folder));
    }

    private void foundIfMissing(Path folder) throws IOException {
        Path newKey = folder.resolve("ca.key.new");
        boolean hasKey = !Files.notExists(keyFile, LinkOption.NOFOLLOW_LINKS);
        if (!Files.exists(certificateFile)) {
            if (hasKey) {
                throw new IOException(
                        keyFile + " has no ca.pem beside it. Copy that from any node, or use another folder");
            }
            try {
                found(newKey);
            } catch (GeneralSecurityException | OperatorCreationException e) {
                throw new IOException("cannot make an authority: " + e.getMessage(), e);
            }
        }
        // Nothing is signed for a node before the key has its name, so until then an empty list is true.
        if (!hasKey && Files.exists(newKey)) {
            addToRevocations(List.of(), List.of(), newKey);
            write(folder.resolve(IssuedCertificates.FILE), new IssuedCertificates().text(), FOR_ALL);
            Files.move(newKey, keyFile, ATOMIC_MOVE);
            ChecksummedFile.syncFolder(folder);
        }
        if (!Files.exists(revocations())) {
            throw new IOException(
                    revocations() + " is missing, and a new one would revoke nothing. Copy it from any node");
        }
    }

    /** The list that nodes take as {@code tls.revoked}. */
    public Path revocations() {
        return certificateFile.resolveSibling("revoked.pem");
    }

    /** Revokes every certificate that these nodes have been given so far. They may be given new ones afterwards. */
    public void revoke(String... nodes) throws IOException {
        underLock(() -> {
            IssuedCertificates issued = readIssued();
            List<String> unknown = Stream.of(nodes)
                    .filter(node -> issued.serialsOf(node).isEmpty())
                    .toList();
            if (!unknown.isEmpty()) {
                throw new IOException(
                        "nothing was revoked, since this folder knows of no certificate for "
                                + String.join(", ", unknown)
                                + ". If the name is right and the folder is an old copy, make a certificate for that name, and revoke again");
            }
            save(issued);
            addToRevocations(
                    List.of(nodes),
                    Stream.of(nodes)
                            .flatMap(node -> issued.serialsOf(node).stream())
                            .distinct()
                            .toList(),
                    keyFile);
        });
    }

    /** Makes a new key and certificate for the node, in place of any that it had. Clients may call it by these hosts. */
    public NodeCertificate issue(String node, List<String> hosts, Instant expiry) throws IOException {
        Path nodes = Files.createDirectories(certificateFile.resolveSibling("nodes"));
        var files = new NodeCertificate(
                certificateFile, nodes.resolve(NodeId.checkName(node) + ".pem"), nodes.resolve(node + ".key"));
        var issuer = read(certificateFile, X509CertificateHolder.class);
        var purposes = new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keys = newKeys();
            var draft = draft(
                            issuer.getSubject(),
                            new X500Name("CN=" + node),
                            keys,
                            expiry,
                            RevokedNames.in(ownList()).newSerialFor(node))
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getSubjectPublicKeyInfo()))
                    .addExtension(
                            Extension.subjectAlternativeName,
                            false,
                            new GeneralNames(hosts.stream()
                                    .map(CertificateAuthority::nameOf)
                                    .toArray(GeneralName[]::new)));
            X509CertificateHolder signed = draft.build(signer(keyIn(keyFile)));
            underLock(() -> {
                IssuedCertificates issued = readIssued();
                issued.add(node, signed.getSerialNumber());
                save(issued);
                save(signed, keys, files.certificate(), files.key());
            });
            return files;
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot sign for " + node + ": " + e.getMessage(), e);
        }
    }

    private void found(Path newKey) throws IOException, GeneralSecurityException, OperatorCreationException {
        KeyPair keys = newKeys();
        var name = new X500Name("CN=Driftwood authority " + Integer.toHexString(new SecureRandom().nextInt()));
        var draft = draft(
                        name,
                        name,
                        keys,
                        Instant.now().plus(OWN_LIFE),
                        new RevokedNames().newSerialFor(name.toString()))
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        save(draft.build(signer(keys.getPrivate())), keys, certificateFile, newKey);
    }

    private X509CRL ownList() throws IOException {
        var own = new X500Principal(
                read(certificateFile, X509CertificateHolder.class).getSubject().getEncoded());
        return RevocationLists.parse(revocations(), Files.readAllBytes(revocations())).stream()
                .filter(list -> list.getIssuerX500Principal().equals(own))
                .findFirst()
                .orElseThrow(() ->
                        new IOException(revocations() + " is another authority's. Copy this one's from any node"));
    }

    private static X509CRLHolder holderOf(X509CRL list) throws IOException {
        try {
            return new JcaX509CRLHolder(list);
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot encode the revocations: " + e.getMessage(), e);
        }
    }

    /** The serial numbers are for programs that know nothing of {@link RevokedNames}. */
    private void addToRevocations(List<String> nodes, List<BigInteger> serials, Path key) throws IOException {
        var issuer = read(certificateFile, X509CertificateHolder.class);
        Date since = Date.from(Instant.now().minus(BACKDATING));
        var draft = new X509v2CRLBuilder(issuer.getSubject(), since).setNextUpdate(issuer.getNotAfter());
        X509CRLHolder earlier = Files.exists(revocations()) ? holderOf(ownList()) : null;
        RevokedNames names = earlier == null ? new RevokedNames() : RevokedNames.in(ownList());
        nodes.forEach(node -> names.revoke(node, Instant.now()));
        if (!names.isEmpty()) {
            draft.addExtension(names.toExtension());
        }
        if (earlier != null) {
            draft.addCRL(earlier);
        }
        serials.stream()
                .filter(serial -> earlier == null || earlier.getRevokedCertificate(serial) == null)
                .forEach(serial -> draft.addCRLEntry(serial, since, CRLReason.keyCompromise));
        try {
            write(
                    revocations(),
                    new PemObject("X509 CRL", draft.build(signer(keyIn(key))).getEncoded()),
                    FOR_ALL);
        } catch (OperatorCreationException e) {
            throw new IOException("cannot sign the revocations: " + e.getMessage(), e);
        }
    }

    private interface Change {
        void run() throws IOException;
    }

    /** A lock on a file keeps out only other processes. */
    private void underLock(Change change) throws IOException {
        synchronized (CertificateAuthority.class) {
            try (var file = FileChannel.open(certificateFile.resolveSibling("lock"), CREATE, WRITE);
                    var _ = file.lock()) {
                change.run();
            }
        }
    }

    private IssuedCertificates readIssued() throws IOException {
        X500Name own = read(certificateFile, X509CertificateHolder.class).getSubject();
        var newest = new TreeMap<String, BigInteger>();
        try (var files =
                Files.newDirectoryStream(Files.createDirectories(certificateFile.resolveSibling("nodes")), "*.pem")) {
            for (Path file : files) {
                if (firstIn(file) instanceof X509CertificateHolder certificate
                        && certificate.getIssuer().equals(own)
                        && !certificate.getSubject().equals(own)) {
                    newest.put(
                            certificate
                                    .getSubject()
                                    .getRDNs()[0]
                                    .getFirst()
                                    .getValue()
                                    .toString(),
                            certificate.getSerialNumber());
                }
            }
        }
        return IssuedCertificates.read(certificateFile.resolveSibling(""), newest);
    }

    private void save(IssuedCertificates issued) throws IOException {
        write(certificateFile.resolveSibling(IssuedCertificates.FILE), issued.text(), FOR_ALL);
        IssuedCertificates.deleteFilesOfV37(certificateFile.resolveSibling(""));
    }

    private static PrivateKey keyIn(Path file) throws IOException {
        return new JcaPEMKeyConverter().getPrivateKey(read(file, PrivateKeyInfo.class));
    }

    private static ContentSigner signer(PrivateKey key) throws OperatorCreationException {
        return new JcaContentSignerBuilder("SHA256withECDSA").build(key);
    }

    private static X509v3CertificateBuilder draft(
            X500Name issuer, X500Name subject, KeyPair keys, Instant expiry, BigInteger serial)
            throws IOException, GeneralSecurityException {

        return new JcaX509v3CertificateBuilder(
                        issuer,
                        serial,
                        Date.from(Instant.now().minus(BACKDATING)),
                        Date.from(expiry),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static GeneralName nameOf(String host) {
        boolean numeric = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        return new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    private static void save(X509CertificateHolder signed, KeyPair keys, Path certificate, Path key)
            throws IOException {
        write(key, new PemObject("PRIVATE KEY", keys.getPrivate().getEncoded()), OWNER_ONLY);
        write(certificate, new PemObject("CERTIFICATE", signed.getEncoded()), FOR_ALL);
    }

    private static void write(Path file, PemObject contents, String permissions) throws IOException {
        var text = new StringWriter();
        try (var out = new PemWriter(text)) {
            out.writeObject(contents);
        }
        write(file, text.toString(), permissions);
    }

    static void write(Path file, String text, String permissions) throws IOException {
        var attribute = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
        Path draft = Files.createTempFile(file.toAbsolutePath().resolveSibling(""), "draft", null, attribute);
        Files.writeString(draft, text, WRITE, SYNC);
        Files.move(draft, file, ATOMIC_MOVE);
        ChecksummedFile.syncFolder(file.toAbsolutePath().resolveSibling(""));
    }

    private static <T> T read(Path file, Class<T> type) throws IOException {
        Object contents = firstIn(file);
        if (!type.isInstance(contents)) {
            throw new IOException(file + " is not as this command left it");
        }
        return type.cast(contents);
    }

    private static @Nullable Object firstIn(Path file) throws IOException {
        try (var in = new PEMParser(Files.newBufferedReader(file))) {
            return in.readObject();
        }
    }
}
