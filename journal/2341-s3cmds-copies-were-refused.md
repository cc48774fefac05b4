# s3cmd's copies were refused

> Bug, [clients](areas/clients.md).

An outside test of the clients got 501 for `modify` on an object with tags, and for a move in parts. s3cmd sends back `x-amz-tagging-count`, and a metadata directive with an upload and its parts.

Those are now accepted, and ask for nothing. The count is still refused when an upload is created: such a copy cannot carry the tags, and a move would then lose them without a word. `s3cmd.sh` shows it.
