# A revocation missed certificates that its folder did not know

> Bug, [clients](areas/clients.md).

Earlier reviews left this open. `certs --revoke` listed the serial numbers in its folder, so on an old copy of that it succeeded and a later certificate still worked. Three fixes had tried to notice the loss, and a whole old copy cannot be noticed.

The list now also revokes the name, in an extension. Each revocation begins a generation, which later certificates carry in the high bits of their serial numbers. All the code that tracked lost numbers is gone, and its tests now require that the stolen certificate fails.

| Other way to tell a later certificate | Why not |
|---|---|
| Its date | Certificates are backdated, and a clock that was ahead at the issue would spare one |
| An extension in the certificate | Every client parses that, and some may not take an identifier that is made of a UUID |
| A list of spared numbers | Each new certificate would need a new list on every node |

A generation is at least the time in seconds, so that an old copy passes those that it has not heard of. Only an old copy on a clock that is before an earlier revocation of the same name can still miss one.
Nodes of 0.2.0 pass over the extension, and go by the serial numbers. `TlsTest` shows it.
