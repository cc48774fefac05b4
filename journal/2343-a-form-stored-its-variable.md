# A form stored `${filename}`

> Bug, [clients](areas/clients.md).

An outside test of the manual used the variable in metadata, where S3 fills it in. Here only the key was filled in. Now every field is, before the policy is checked, and with the same bound on its growth. `FormUploadsTest` shows it.
