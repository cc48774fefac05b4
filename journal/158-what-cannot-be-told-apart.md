# 158. What cannot be told apart

See [journal 45](45-which-waits-can-be-removed.md) and [journal 92](92-running-nodes-come-first.md).
