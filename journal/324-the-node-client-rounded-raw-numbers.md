# The Node.js client rounded integers that were given as raw JSON

> Bug, [clients](areas/clients.md).

## How it showed

`JSON.rawJSON("9007199254740993")` in a call's arguments was sent as 9007199254740992.

## Cause

[Sorting the members](133-a-resend-was-another-request.md) parsed the arguments' text again, into doubles.

## Fix

Each number keeps its text, wherever Node.js has raw JSON.

## Test

`ClientLibrariesTest.aNumberThatIsGivenAsRawJsonKeepsItsDigits`. Its script was run by hand without the fix, and printed the rounded number.

## Cost

None.
