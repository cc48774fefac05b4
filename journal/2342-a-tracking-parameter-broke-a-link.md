# A tracking parameter broke a link

> Bug, [clients](areas/clients.md).

An outside test of the clients added `utm_campaign=50%off` to a link and got 400, since every parameter was decoded strictly before anything knew whether it counts.

In a read, one that cannot be decoded is now marked, and refused where parameters are signed or accepted. Dropping it would have served the current version for a garbled `versionId`. `boto3_client.py` and `RequestRouterTest` show the two sides.
