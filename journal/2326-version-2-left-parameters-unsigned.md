# Signature Version 2 left the JSON API's parameters unsigned

> Bug, [clients](areas/clients.md).

An outside test of the clients presigned a deployment with Version 2, added `&read=*&write=*`, and the function got those grants. That version signs only S3's own parameters, but was accepted on every path.

It is now refused outside S3. Dropping the unsigned parameters would have dropped those that the signer meant too, such as a narrow grant. No client signs them all.
Within S3 a parameter that is not signed is refused, or on a read passed over. It costs whoever presigns a `/v1/` path a switch to Version 4. `RequestRouterTest` shows it.
