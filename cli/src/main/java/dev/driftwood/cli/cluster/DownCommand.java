package dev.driftwood.cli.cluster;

import dev.driftwood.cli.DirOption;
import dev.driftwood.lab.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "down",
        header = "Stop the cluster on this host.",
        description = "Stops every node, and removes the cluster's namespaces, cuts and limits. Its data is kept.")
public final class DownCommand implements Runnable {
    @Mixin
    DirOption dir;

    @Override
    public void run() {
        if (!LocalCluster.existsIn(dir.path())) {
            System.out.println("There is no cluster in " + dir.path() + ".");
            return;
        }
        LocalCluster.open(dir.path()).down();
        System.out.println("The cluster is down. Its data is kept in " + dir.path() + ".");
    }
}
