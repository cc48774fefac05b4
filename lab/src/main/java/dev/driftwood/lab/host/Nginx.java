package dev.driftwood.lab.host;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** nginx as a file server with sendfile, which also takes PUTs, or as a cache. It checks and syncs nothing. */
public final class Nginx {
    private Nginx() {}

    /** Writes its configuration into {@code dir}, and returns the command that runs it there. */
    public static ExternalCommand serving(Path dir, String address, int workers) {
        return running(dir, workers, """
                tcp_nopush on;
                open_file_cache max=1000;
                server { listen %s reuseport; root files; dav_methods PUT; create_full_put_path on; }
                """.formatted(address));
    }

    /**
     * One machine's part of a cache in two tiers. Clients ask the edge of any machine, which asks the shield that the URL hashes
     * to, and only that asks its origin. So the whole cluster makes each picture once.
     */
    public static ExternalCommand caching(
            Path dir, String edge, String shield, List<String> shields, String origin, int workers) {
        String peers = shields.stream()
                .map(address -> "server " + address + " max_fails=0;")
                .collect(Collectors.joining(" "));
        return running(dir, workers, """
                proxy_cache_path edge keys_zone=edge:8m use_temp_path=off inactive=1d;
                proxy_cache_path shield keys_zone=shield:8m use_temp_path=off inactive=1d;
                proxy_cache_key $request_uri; proxy_cache_valid 200 1d;
                proxy_http_version 1.1; proxy_set_header Connection ""; proxy_read_timeout 5m;
                upstream shields { hash $request_uri consistent; %s keepalive 256; }
                upstream origin { server %s max_fails=0; keepalive 256; }
                server { listen %s; location / { proxy_cache edge; proxy_pass http://shields; } }
                server {
                    listen %s;
                    proxy_cache_lock on; proxy_cache_lock_age 5m; proxy_cache_lock_timeout 5m;
                    location / { proxy_cache shield; proxy_pass http://origin; }
                }
                """.formatted(peers, origin, edge, shield));
    }

    private static ExternalCommand running(Path dir, int workers, String servers) {
        Path configuration = Folders.create(dir).resolve("nginx.conf");
        Folders.replace(configuration, """
                daemon off;
                user %s;
                worker_processes %d;
                pid nginx.pid;
                events { worker_connections 4096; }
                http {
                    access_log off;
                    sendfile on;
                    keepalive_requests 1000000;
                    keepalive_timeout 1h;
                    client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
                    uwsgi_temp_path temp; scgi_temp_path temp;
                %s}
                """.formatted(System.getProperty("user.name"), workers, servers.indent(4)));
        return ExternalCommand.of("nginx", "-p", dir + "/", "-c", configuration.toString(), "-e", "stderr");
    }
}
