package dev.driftwood.gateway.outside;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.invocation.outside.HttpUrl;
import dev.driftwood.invocation.wire.Environment;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

/** The origins, secrets and settings in a deployment's query. Each kind stays unless it is named, and an empty value names none. */
public record EnvironmentChange(RequestTarget query, Environment named) {
    /** For each kind. They travel with every continuation, and are in every record. */
    private static final int MAX_LENGTH = 2048;

    public static EnvironmentChange in(RequestTarget query, AllowedHosts hosts) throws RequestFailure {
        var origins = new TreeSet<String>();
        for (String text : valuesOf(query, "fetch")) {
            HttpUrl url = hosts.check(text);
            if (!url.isOnlyAnOrigin()) {
                throw ErrorCode.INVALID_ARGUMENT.because(
                        "'fetch' grants a whole origin, such as " + url.origin() + ", and takes no path.");
            }
            origins.add(url.origin());
        }
        var secrets = new TreeSet<String>();
        for (String name : valuesOf(query, "secret")) {
            secrets.add(checkName(name));
        }
        var settings = new TreeMap<String, String>();
        for (String setting : valuesOf(query, "set")) {
            String[] parts = setting.split("=", 2);
            if (parts.length < 2 || setting.contains("\0") || settings.put(checkName(parts[0]), parts[1]) != null) {
                throw ErrorCode.INVALID_ARGUMENT.because("'set' is NAME=VALUE, once for each name.");
            }
        }
        var named = Environment.newBuilder().addAllOrigins(origins).addAllSecrets(secrets);
        settings.forEach(
                (name, value) -> named.addSettingsBuilder().setName(name).setValue(value));
        return new EnvironmentChange(query, named.build());
    }

    public Environment applyTo(Environment before) {
        return Environment.newBuilder()
                .addAllOrigins((query.has("fetch") ? named : before).getOriginsList())
                .addAllSecrets((query.has("secret") ? named : before).getSecretsList())
                .addAllSettings((query.has("set") ? named : before).getSettingsList())
                .build();
    }

    private static List<String> valuesOf(RequestTarget query, String parameter) throws RequestFailure {
        if (String.join("", query.all(parameter)).length() > MAX_LENGTH) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "'" + parameter + "' may have " + MAX_LENGTH + " characters in all.");
        }
        return query.all(parameter).stream().filter(value -> !value.isEmpty()).toList();
    }

    /** The message does not repeat it, since a value may have been given in its place. */
    static String checkName(String name) throws RequestFailure {
        if (!name.matches("\\w[\\w.-]{0,63}")) {
            throw ErrorCode.INVALID_ARGUMENT.because(
                    "The name of a secret or a setting is 1 to 64 letters, digits, dots, dashes and underscores.");
        }
        return name;
    }
}
