# `up` replaced a user's function

> Bug, [clients](areas/clients.md).

An outside test of the manual ran `up` again. It deployed every shipped function, so it replaced the user's own `preview` and brought back a deleted `append`.

Deploying only into a new cluster would leave a checkout's changes out. So `up` notes the hashes that it offered in `shipped.json`, and deploys a function only if the cluster still has what was noted.
In a folder of 0.2.0 it cannot tell, so it keeps every function that is there, and says so. `EverydayUseTest` shows it.
