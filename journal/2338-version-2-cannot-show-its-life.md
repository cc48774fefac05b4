# A URL of Version 2 cannot show how long it was signed for

> Bug, [clients](areas/clients.md).

This stays open. A URL that was signed last year to expire tomorrow has the same bytes as one that was signed today, so no check can refuse the first and accept the second.

Remembering refused URLs helps only against a holder who tries early. Refusing Version 2 would break boto3's and s3cmd's presigned URLs under their default settings.
Its test had been deleted when it was called a limit. It is back in `AuthenticatorTest`, as an expected failure.
