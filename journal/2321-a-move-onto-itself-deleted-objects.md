# A move onto itself deleted its objects

> Bug, [clients](areas/clients.md).

[A second look](1615-a-second-look-at-the-fixes.md) found it, and it was [left as a limit](1740-every-read-compares-the-buckets-id.md). `s3cmd mv --add-header` onto itself left 0 of 5 objects, and version 1 of `aws s3 mv --metadata` does the like.
Each sends a valid copy onto itself and then a valid delete. Against a mock, those requests had the same headers as the ones of a change of metadata and a later delete.

| Option | Verdict |
|---|---|
| Refuse these tools every copy onto itself | It ends `s3cmd modify`, which is common |
| Refuse a delete on the connection that carried the copy | Exact for s3cmd without a proxy. The AWS CLI deletes on another connection, and any retry does |
| Refuse every client a delete soon after such a copy | File systems over S3 change a time and then remove the file, in plain use |
| Refuse the delete only once | A lost reply, or the same move run twice at once, would still delete |
| **The copy marks its version with the tool, and that tool's plain delete gets 400 for two minutes** | Chosen |

The mark is an attribute of the version, so any node sees it. A copy to another name removes it, so that a true move just after a change of metadata works. Batches, conditions and version ids pass, since no move sends them.

It costs these two tools a look-up for each single delete, and a refusal if they really mean to delete what they changed within two minutes. The window is measured from the version's date, so between nodes whose clocks
differ by more than that the delete goes through. A program that sends the two requests through an SDK gets what it asks for. `SelfCopyTest` shows it.

A test of this fix found that s5cmd sends `REPLACE` in every move. It names only its SDK, so all programs on version 1 of the SDK for Go are guarded, in batches too. Other tools that move so would have to be added.
