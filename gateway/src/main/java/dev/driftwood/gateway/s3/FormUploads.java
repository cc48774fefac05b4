package dev.driftwood.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.gateway.auth.Authenticator;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.auth.PayloadVerifier;
import dev.driftwood.gateway.http.EntityTags;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * {@code POST /BUCKET}: an upload from an HTML form, whose fields carry a signed policy. Once the policy has been checked, the
 * fields become the headers of an ordinary put, so they are honoured or refused exactly as those would be.
 */
record FormUploads(S3StoreAdapter storage, Authenticator authenticator) {
    private static final String KEY = "key";
    private static final String FILE_NAME = "${filename}";
    private static final String STATUS = "success_action_status";
    private static final String REDIRECT = "success_action_redirect";
    private static final String OLD_REDIRECT = "redirect";
    private static final Set<String> SIGNATURE =
            Set.of("x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-signature");

    Response upload(String bucket, Request request) throws IOException {
        var form = new UploadForm(request);
        Caller caller = authenticator.signerOfForm(form.fields());
        FormPolicy policy = FormPolicy.parse(form.fields().getOrDefault("policy", ""));
        authenticator.requireUnexpired(form.fields(), policy.expires());
        var fields = new HashMap<>(form.fields());
        if (!bucket.equals(fields.computeIfAbsent("bucket", _ -> bucket)) || !fields.containsKey(KEY)) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "The form needs a key, and must be sent to the bucket that it names.");
        }
        for (Map.Entry<String, String> field : fields.entrySet()) {
            field.setValue(withFileName(field.getKey(), field.getValue(), form.fileName()));
        }
        var name = ObjectName.of(bucket, UploadForm.requireText(KEY, fields.getOrDefault(KEY, "")));
        policy.check(fields);
        caller.requireWrite(name.toString());
        Optional<URI> redirect = redirectIn(fields);

        InputStream file = form.file(policy.leastBytes(), policy.mostBytes(), FormUploads::isInstruction);
        Request put = request.withHead(request.target(), headersOf(fields)).withBody(-1, file);
        S3Operation.PUT_OBJECT.check(put);
        WriteResult.Written written = storage.upload(
                name, PayloadVerifier.unwrap(put), ObjectHeaders.toMetadata(put), Condition.ALWAYS, Api.deadline());
        Response response = redirect.isPresent()
                ? redirectTo(redirect.get(), name, written)
                : confirm(fields.getOrDefault(STATUS, ""), request, name, written);
        return ObjectHeaders.describe(response, written);
    }

    /** The sender chooses both, and could have a field of megabytes built from a form of kilobytes. */
    private static String withFileName(String field, String value, String fileName) throws RequestFailure {
        int places = (value.length() - value.replace(FILE_NAME, "").length()) / FILE_NAME.length();
        if ((long) places * fileName.length() > ObjectName.MAX_KEY_BYTES) {
            throw (field.equals(KEY) ? ErrorCode.KEY_TOO_LONG : ErrorCode.METADATA_TOO_LARGE)
                    .because("The file's name may add at most " + ObjectName.MAX_KEY_BYTES + " bytes to the field "
                            + field + ".");
        }
        return value.replace(FILE_NAME, fileName);
    }

    private static boolean isInstruction(String field) {
        return headerFor(field).isPresent()
                || Set.of(KEY, STATUS, REDIRECT, OLD_REDIRECT).contains(field);
    }

    /** Any other field is the page's own, and is passed over as long as the policy allows it. */
    private static Optional<String> headerFor(String field) {
        if (field.equals("acl") || field.equals("tagging")) {
            return Optional.of("x-amz-" + field);
        }
        if (field.equals("x-amz-checksum-algorithm")) {
            return Optional.of("x-amz-sdk-checksum-algorithm");
        }
        boolean isHeader = field.startsWith("x-amz-") || field.equals("content-md5") || ObjectHeaders.isStandard(field);
        return Optional.of(field).filter(_ -> isHeader && !SIGNATURE.contains(field));
    }

    private static HttpHeaders headersOf(Map<String, String> fields) throws RequestFailure {
        HttpHeaders headers = new DefaultHttpHeaders();
        for (Map.Entry<String, String> field : fields.entrySet()) {
            if (isInstruction(field.getKey())) {
                UploadForm.requireText(field.getKey(), field.getValue());
            }
            String value = field.getKey().equals("tagging") && !field.getValue().isEmpty()
                    ? Tags.parse(field.getValue().getBytes(UTF_8), Tags.MAX_ON_AN_OBJECT)
                            .encode()
                    : Request.asHeaderValue(field.getValue());
            try {
                headerFor(field.getKey()).ifPresent(header -> headers.add(header, value));
            } catch (IllegalArgumentException _) {
                throw ErrorCode.INVALID_ARGUMENT.because("The field " + field.getKey() + " holds what no header may.");
            }
        }
        return headers;
    }

    private static Optional<URI> redirectIn(Map<String, String> fields) throws RequestFailure {
        String url = fields.getOrDefault(REDIRECT, fields.getOrDefault(OLD_REDIRECT, ""));
        try {
            return url.isEmpty() ? Optional.empty() : Optional.of(new URI(url));
        } catch (URISyntaxException _) {
            throw ErrorCode.INVALID_ARGUMENT.because(REDIRECT + " is not a URL.");
        }
    }

    private static Response redirectTo(URI page, ObjectName name, WriteResult.Written written) {
        String[] urlAndFragment = page.toASCIIString().split("#", 2);
        String location = urlAndFragment[0] + (page.getRawQuery() == null ? "?" : "&") + "bucket=" + name.bucket()
                + "&key=" + PercentEncoding.encode(name.key())
                + "&etag=" + PercentEncoding.encode(EntityTags.quote(written.etag()))
                + (urlAndFragment.length == 2 ? "#" + urlAndFragment[1] : "");
        return Response.empty(303).with("Location", location);
    }

    private static Response confirm(String status, Request request, ObjectName name, WriteResult.Written written) {
        String location = request.target().urlOf(name.bucket(), name.key());
        Response response = switch (status) {
            case "200" -> Response.empty(200);
            case "201" ->
                Response.of(
                        201,
                        XmlDocument.CONTENT_TYPE,
                        XmlDocument.withoutNamespace("PostResponse")
                                .add("Location", location)
                                .add("Bucket", name.bucket())
                                .repeat("Key", name.key())
                                .add("ETag", EntityTags.quote(written.etag()))
                                .toBytes());
            default -> Response.empty(204);
        };
        return response.with("Location", location);
    }
}
