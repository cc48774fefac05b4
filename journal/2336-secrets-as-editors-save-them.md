# Secrets as editors save them

> Bug, [clients](areas/clients.md).

An outside test of the manual found two mistakes. A comment line in the secret key's file became part of the key, since only the token was checked. And a token with a byte order mark reached the HTTP library, whose complaint printed it.

Every secret's file is now refused if it has a comment, several lines or an invisible character. The cluster's secret may still be wrapped Base64, which works, and could be changed only by stopping every node.
Both client libraries trim a token, and refuse one that no header can carry without showing it. `NodeConfigTest` and `NodeClientTest` show it.
