# A repeated completion's reply had no checksum

> Bug, [clients](areas/clients.md).

**Found** by an outside test of the clients.

**Cause.** The store remembers which version ended an upload, but not its metadata.

**Fix.** The reply takes the checksum from the object, if that is still the same version. Once the object has been replaced, the reply has none, as before. Keeping it with the upload's end would have changed a stored format.

**Test.** `test_an_upload_keeps_the_checksum_that_its_creation_asked_for`, with boto3. **Cost.** One look-up for a repeated completion.
