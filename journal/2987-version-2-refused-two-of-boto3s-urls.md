# Version 2 refused two of boto3's URLs

> Bug, [clients](areas/clients.md).

**Found by** an outside test of the clients, as leads. Both got 403.

| URL | Cause | Fix |
|---|---|---|
| `list_parts` with `MaxParts` or `PartNumberMarker` | We wanted every meaningful parameter signed, and Version 2 signs neither | They are unsigned beside `uploadId`, which is signed. As in S3, the holder can list all parts of that upload |
| An empty `ResponseContentType` | boto3 signs `name=` as it sends it, and we dropped the equals sign | Either spelling is accepted, since both mean the same |

**Test.** `test_version_2_pages_through_parts` and `test_version_2_signs_an_empty_value` in `boto3_client.py`.
