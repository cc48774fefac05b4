# A proxy's header broke signatures

> Bug, [clients](areas/clients.md).

An outside test of the manual added `x-amz-cf-id` to presigned requests and got 403. Both versions wanted every `x-amz-` header signed, which a proxy cannot do. That one asks for nothing, and is now exempt. `boto3_client.py` shows it.
