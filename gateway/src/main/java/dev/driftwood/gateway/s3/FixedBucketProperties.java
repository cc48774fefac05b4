package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import java.util.Map;
import java.util.function.Supplier;

/** What is the same for every bucket. It can be read, with S3's answer for a bucket that was never configured, and cannot be set. */
final class FixedBucketProperties {
    private static final Map<String, ErrorCode> ABSENT = Map.of(
            "encryption",
            ErrorCode.NO_SUCH_ENCRYPTION,
            "object-lock",
            ErrorCode.NO_SUCH_OBJECT_LOCK,
            "publicAccessBlock",
            ErrorCode.NO_SUCH_PUBLIC_ACCESS_BLOCK,
            "replication",
            ErrorCode.NO_SUCH_REPLICATION,
            "website",
            ErrorCode.NO_SUCH_WEBSITE);

    private static final Map<String, Supplier<XmlDocument>> PRESENT = Map.of(
            "accelerate",
            () -> XmlDocument.of("AccelerateConfiguration"),
            "acl",
            FixedBucketProperties::acl,
            "location",
            () -> XmlDocument.of("LocationConstraint"),
            "logging",
            () -> XmlDocument.of("BucketLoggingStatus"),
            "notification",
            () -> XmlDocument.of("NotificationConfiguration"),
            "ownershipControls",
            () -> XmlDocument.of("OwnershipControls").begin("Rule").add("ObjectOwnership", "BucketOwnerEnforced"),
            "requestPayment",
            () -> XmlDocument.of("RequestPaymentConfiguration").add("Payer", "BucketOwner"));

    private FixedBucketProperties() {}

    /** That of every object too. */
    static XmlDocument acl() {
        return XmlDocument.of("AccessControlPolicy")
                .addOwner()
                .begin("AccessControlList")
                .begin("Grant")
                .addOwnerAsGrantee()
                .add("Permission", "FULL_CONTROL");
    }

    static Response answer(RequestTarget query) throws RequestFailure {
        for (var absent : ABSENT.entrySet()) {
            if (query.has(absent.getKey())) {
                throw absent.getValue().because("The bucket has no " + absent.getKey() + " configuration.");
            }
        }
        return PRESENT.entrySet().stream()
                .filter(property -> query.has(property.getKey()))
                .findAny()
                .orElseThrow()
                .getValue()
                .get()
                .toResponse();
    }
}
