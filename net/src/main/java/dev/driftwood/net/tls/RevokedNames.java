package dev.driftwood.net.tls;

import java.io.IOException;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.ASN1Sequence;
import org.bouncycastle.asn1.ASN1UTF8String;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.Extension;

/**
 * An extension of a revocation list that revokes by a node's name, so that it covers certificates of which the authority's folder
 * knows nothing. Each revocation begins a generation of that name, and ends all earlier ones.
 *
 * <pre>
 * the extension     SEQUENCE OF SEQUENCE { name UTF8String, generation INTEGER }
 * a serial number   | generation, 0 until the name is revoked | 127 random bits |
 * </pre>
 */
final class RevokedNames {
    private static final String OID = "2.25.189425306180462931670937455192810357241";
    private static final int RANDOM_BITS = 127;

    private final Map<String, Long> generations = new TreeMap<>();

    static RevokedNames in(X509CRL list) {
        var names = new RevokedNames();
        byte[] value = list.getExtensionValue(OID);
        if (value != null) {
            for (ASN1Encodable each :
                    ASN1Sequence.getInstance(ASN1OctetString.getInstance(value).getOctets())) {
                ASN1Sequence pair = ASN1Sequence.getInstance(each);
                names.generations.put(
                        ASN1UTF8String.getInstance(pair.getObjectAt(0)).getString(),
                        ASN1Integer.getInstance(pair.getObjectAt(1)).longValueExact());
            }
        }
        return names;
    }

    /** The time carries an old copy of the list past the generations that it has not heard of. */
    void revoke(String node, Instant now) {
        generations.put(node, Math.max(generationOf(node) + 1, now.getEpochSecond()));
    }

    BigInteger newSerialFor(String node) {
        return leastSerialOf(node).add(new BigInteger(RANDOM_BITS, new SecureRandom()));
    }

    /** For a certificate of the list's own authority. */
    boolean include(X509Certificate certificate) {
        return Stream.of(X500Name.getInstance(
                                certificate.getSubjectX500Principal().getEncoded())
                        .getRDNs(BCStyle.CN))
                .map(name -> name.getFirst().getValue().toString())
                .filter(generations::containsKey)
                .anyMatch(node -> certificate.getSerialNumber().compareTo(leastSerialOf(node)) < 0);
    }

    boolean includeAllOf(RevokedNames other) {
        return other.generations.keySet().stream().allMatch(node -> generationOf(node) >= other.generationOf(node));
    }

    boolean isEmpty() {
        return generations.isEmpty();
    }

    Extension toExtension() throws IOException {
        ASN1Encodable[] pairs = generations.entrySet().stream()
                .map(entry -> new DERSequence(
                        new ASN1Encodable[] {new DERUTF8String(entry.getKey()), new ASN1Integer(entry.getValue())}))
                .toArray(ASN1Encodable[]::new);
        return Extension.create(new ASN1ObjectIdentifier(OID), false, new DERSequence(pairs));
    }

    private long generationOf(String node) {
        return generations.getOrDefault(node, 0L);
    }

    private BigInteger leastSerialOf(String node) {
        return BigInteger.valueOf(generationOf(node)).shiftLeft(RANDOM_BITS);
    }
}
