# A URL that was signed for too long starts to work later

## How it showed

The documents admitted it. A Version 2 URL that expires in a year gets 403 now, and works once its expiry is within `auth.max_url_life`.

## Cause

Such a URL has only its expiry. It is the same, byte for byte, as one that is signed in its last week, which must work.

## Fix

This is open, and no fix was tried yet. A gateway cannot tell the two apart, so it would have to refuse Version 2, which boto3 makes by default.

## Test

`AuthenticatorTest.soIsOneWithSignatureVersion2` is expected to fail. No test shows it for a form.

## Cost

None, since nothing changed.
