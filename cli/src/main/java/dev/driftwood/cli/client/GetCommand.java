package dev.driftwood.cli.client;

import dev.driftwood.client.NodeClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "get",
        header = "Print an object.",
        description = "For results and other objects that fit in memory. Any S3 client does this too.",
        footer = {"", "Example:", "  ./driftwood get photos/small.jpg > small.jpg"})
public final class GetCommand implements Runnable {
    @Mixin
    ObjectParameter object;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        String name = object.name();
        NodeClient client = connection.client().withTimeout(ObjectParameter.TRANSFER_WAIT);
        System.out.writeBytes(Replies.require(client.get(name)).body());
    }
}
