package dev.driftwood.lab.host;

import dev.driftwood.tooling.Folders;
import java.nio.file.Path;

/** nginx as a file server with sendfile, which also takes PUTs. It checks and syncs nothing. */
public final class Nginx {
    private Nginx() {}

    /** Writes its configuration into {@code dir}, and returns the command that runs it there. */
    public static ExternalCommand serving(Path dir, String address, int workers) {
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
                    tcp_nopush on;
                    open_file_cache max=1000;
                    server { listen %s reuseport; root files; dav_methods PUT; create_full_put_path on; }
                }
                """.formatted(System.getProperty("user.name"), workers, address));
        return ExternalCommand.of("nginx", "-p", dir + "/", "-c", configuration.toString(), "-e", "stderr");
    }
}
