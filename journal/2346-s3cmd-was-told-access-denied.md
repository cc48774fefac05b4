# s3cmd reported a bad value as "access denied"

> Bug, [clients](areas/clients.md).

An outside test of the manual found it. After any `InvalidArgument`, s3cmd signs again with Version 2 in a header, and showed the 403 that this got.

Such a header now gets the 400 of S3's newer regions, word for word. s3cmd's source shows that it then returns to Version 4 and reports the true error. No further kind of signature is needed. `s3cmd.sh` shows it.
