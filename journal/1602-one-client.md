# One client, and users' commands without the lab

> Decision, [clients](areas/clients.md).

## The problem

There were two classes named `DriftwoodClient`. The published one resends through any node. The lab's sent once to one node, and had its own
HTTP exchange, escaping and routing of ids. Users' commands used both, so twenty of their files imported `lab`.

## The options

**Give the lab the published client.** The history checker must see every reply as a node sent it, and a client that resends hides exactly
the refusals and silences that it checks. Not tried.

**Move the lab's client beside the commands, as it is.** That frees the commands and leaves two clients.

**Make it the lower layer of the published one.** This was chosen. `NodeClient` sends once. `DriftwoodClient` resends on top of it, with
the same public methods as before, and the exchange, the escaping and the routing of ids are each written once. The commands' errors, files and JSON
are the small module `tooling`, since an application should not get them with its client. `ArchitectureTest` keeps every other
class off `lab` and off the commands that run one.

## What it costs

The client knows no other module, so its `RequestException` cannot be a `CommandException`. A few places catch both.

`NodeClient` writes a map in its own order and routes every id, as the lab's client did, so that benchmarks and campaigns send the same
bodies. `DriftwoodClient` sorts members, and spreads calls that name one output.

The first plan was to delete the lab's signer of rendition URLs. But tests sign queries that the published signer cannot make, such as one
that names an argument twice. It is now `RawUrlSigner`, in the tests alone.
