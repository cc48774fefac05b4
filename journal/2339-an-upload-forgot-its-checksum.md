# A multipart upload forgot the checksum that it was asked for

> Bug, [clients](areas/clients.md).

An outside test of the clients created uploads for a checksum of the whole object, and got a composite one or none. The creation checked the algorithm and the type, and stored neither.

They are now a note of the upload. A completion that gives no such checksum computes it from the parts', and its reply has it. A part without one is read for it, as a copied part is, which makes that completion slower.
The reply to a repeated completion has no checksum, and an upload that 0.2.0 began ends as before. `boto3_client.py` shows it.
