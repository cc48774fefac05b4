# A deletion that got 404 stopped a deployment

> Bug, [continuations](areas/continuations.md).

**Found by** a review, by reading. An existing test even expected it.

**How it showed.** A function's first deployment was compiling. `undeploy` said that there was no such function, and the deployment then got 409.

**Cause.** A deletion stops the deployments that began before it, but answered only by whether the name had a function. An error is to mean that nothing was done.

| Option | Verdict |
|---|---|
| A deletion that finds no function changes nothing | The deployment would then undo a deletion that was sent after it |
| Mark the function's own entry | Nodes take an entry without code for a deletion, so every first deployment would have to wait for their leases |
| **Note first deployments in a section of their own** | Chosen |

**Fix.** Such a deletion gets 200. The note is made with the deployment's number, and goes with its takeover or its failure (`FirstDeployments`).

**Tests.** `FirstDeploymentsTest`, and `NativeEngineTest.aDeploymentThatIsStillCompilingNeitherServesNorUndoesALaterDeletion`, which now expects 200.

**Cost.** A first deployment that fails changes the catalog once more. If its node dies, a deletion within two hours gets 200 although nothing was left to stop.
