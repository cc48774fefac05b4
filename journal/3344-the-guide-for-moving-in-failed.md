# The guide for moving in failed

> Bug, [clients](areas/clients.md).

**Found** by a user who followed `install.md`, which exports `AWS_CA_BUNDLE`, and then this guide. Debian's rclone 1.60 stops on that variable with `LoadCustomCABundleError`. The guide also did not say what the copy loses.

**Fix.** The guide hides the variable from rclone alone, since the `aws` commands still need it, and passes `--ca-cert`. That option applies to both remotes, so its file has the system's authorities as well as the cluster's.

**Test.** `MovingInTest` runs the guide's own commands against a node with TLS, and checks the bytes, metadata, tags and ETag. Its old store is another cluster, without TLS.
