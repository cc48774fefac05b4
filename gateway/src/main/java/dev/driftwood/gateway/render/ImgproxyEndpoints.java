package dev.driftwood.gateway.render;

import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.Endpoint.Audience;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.ObjectName;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Serves imgproxy's URLs as renditions of {@code thumbnail}. Their signature is all the authority that they need. */
public record ImgproxyEndpoints(RenditionEndpoints renditions, ImgproxySettings settings, ObjectStore store) {
    public List<Endpoint> endpoints() {
        return List.of(RenditionEndpoints.serving("imgproxy", ImgproxyUrl.PREFIX + "{path}", this::serve)
                .openTo(Audience.ANYBODY));
    }

    private Response serve(Endpoint.Call call) throws RequestFailure {
        ImgproxyUrl url = ImgproxyUrl.verify(call.request().target().rawPath(), settings);
        ObjectName source = ObjectName.parse(url.source());
        var options = new ImgproxyOptions(settings.presets(), url.options());
        Optional<Instant> expires = Optional.of(options.number("expires").doubleValue())
                .filter(seconds -> seconds != 0)
                .map(seconds -> Instant.ofEpochMilli((long) (seconds * 1000)));
        if (expires.filter(renditions.clock().instant()::isAfter).isPresent()) {
            throw ErrorCode.ACCESS_DENIED.because("The URL has expired.");
        }
        var arguments = RenditionOptions.of(ImgproxyTranslation.of(options, url.source(), settings.watermark()));
        String disposition = disposition(options, source);
        requireCurrent(source, url.version());
        Response response = renditions.respond(
                call.request(), Caller.stranger(settings.grantsFor(url.source())), "thumbnail", source, arguments);
        // A write may have come in between.
        requireCurrent(source, url.version());
        response.header("Content-Type")
                .map(type -> PercentEncoding.encode(type.replace("image/", "").replace("jpeg", "jpg")))
                .ifPresent(extension -> response.with("Content-Disposition", disposition + "." + extension));
        return response.with("Cache-Control", renditions.cacheControl(renditions.maxAge(), expires));
    }

    private void requireCurrent(ObjectName source, OptionalLong version) throws RequestFailure {
        if (version.isPresent()
                && store.versioning()
                        .open(source, version.getAsLong(), Api.deadline())
                        .filter(found -> found.place().isLatest())
                        .isEmpty()) {
            throw ErrorCode.NO_SUCH_VERSION.because(
                    "That is not the current version of " + source + ", and no other has renditions.");
        }
    }

    /** The header, up to the extension of the file's name. */
    private static String disposition(ImgproxyOptions options, ObjectName source) throws RequestFailure {
        String file = source.key().substring(source.key().lastIndexOf('/') + 1);
        String name = options.text("filename", file.contains(".") ? file.substring(0, file.lastIndexOf('.')) : file);
        return (options.isTrue("return_attachment") ? "attachment" : "inline") + "; filename*=UTF-8''"
                + PercentEncoding.encode(options.isTrue("filename.encoded") ? ImgproxyUrl.fromBase64(name) : name);
    }
}
