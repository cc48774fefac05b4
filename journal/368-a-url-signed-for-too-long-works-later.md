# A URL that was signed for too long starts to work later

> Bug, [clients](areas/clients.md).

## How it showed

The documents admitted it. A Version 2 URL, or any form, that expired in a year got 403 now, and worked once its expiry was within `auth.max_url_life`.

## Cause

Only the expiry of a form was looked at, although Version 4 also says when it was signed. Version 2 has nothing but the expiry.

## Fix

**Forms with Version 4 are fixed.** One whose expiry is further from its `x-amz-date` than the limit is refused for good. The day is part of the signing key, so its holder cannot change it.

**For Version 2 no fix is possible.** Such a URL or form is a function of the secret, the request and the expiry, and is signed without asking the cluster. Take two histories: in one it is
signed a year before it expires and is kept in a drawer, and in the other it is signed ten minutes before. In both it is first sent five minutes before it expires. The bytes are
the same, and so is all that the cluster has ever seen, so a gateway accepts both or refuses both. To refuse both is to refuse every Version 2 URL, which is what boto3 makes
when it has only keys and an address, and which the documents promise.

Remembering the URLs that were sent too early would pass the test below, and mend nothing: their holder need only wait. It would also let that holder's requests write to the catalog.

What does hold is that no URL works at any moment that is more than the limit before its expiry, so each works for at most that long. And only the holder of the secret can sign one.

## Test

`AuthenticatorTest.soIsAFormWithSignatureVersion4` was seen to fail with the new check taken out. `soIsOneWithSignatureVersion2` is expected to fail.

## Cost

A Version 4 form whose `x-amz-date` is older than the limit, or is no time, is refused.

## What was tried against it

A second reader checked that the day in a form's `x-amz-date` is bound by its signature, and followed the proof for Version 2, by reading alone. Nothing was found.
