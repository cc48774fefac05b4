# A checksum without padding made an object unreadable

> Bug, [clients](areas/clients.md).

An outside test of the clients sent one. It was checked leniently and stored as it came, and boto3 then failed on every download.

`ObjectChecksum` now pads its value, also when it is read, so objects that are stored already are mended too. `boto3_client.py` shows it.
