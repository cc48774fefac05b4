# Keys have no stored secrets, and revoking one waits

> Decision, [clients](areas/clients.md). How does any node check a key, and learn that it is revoked? Secrets are derived, and revoking waits 3 s.

## The problem

Any of 600 nodes must check a key on every request, with nothing central on that path. A revoked key must stop working.
AWS signatures need the secret itself to verify, so storing only its hash is not possible.

## The options

Only the chosen ones were built.

| For the secret | Why not |
|---|---|
| Store it with the key | Every disk and backup that holds that shard holds the secret. And a stranger can cause a look-up with each made-up access key |
| **Derive it from the owner's secret and the access key** | Chosen. A node checks the proof first, and only then asks what the key may do |

| For revoking | Why not |
|---|---|
| A look-up for each request | A popular key makes one shard central |
| Tell every node | One that is paused or cut off misses it, and goes on accepting the key |
| **Trust a look-up for 3 s from when it began, and have revoking wait that out** | Chosen. Function names already worked this way, and both now share `TrustedLookUps` |

## Two holes that the first sketch had

A key that may invoke `sample` could have read any object through it, since functions had their own rights. So an
invocation now carries what both its function and its caller may reach, in its accepted record, where a replay finds it.

Invocation ids were one space, so one key could have read another's result by guessing an id, or blocked it by taking the
id first. The gateway now puts the access key in front of each id.

## Signed URLs are not presigned URLs

Signature Version 4 covers the host, which a CDN changes. It also lasts at most seven days, and takes an SDK to make. An
output URL is one HMAC over the function, the expiry and the arguments. The same text names the invocation, so a URL that
a thousand caches fetch runs its function once.

## The cost

Changing the owner's secret ends every key. A key is refused while its shard has no majority, even for objects in other
shards; the owner's credentials need no look-up, and keep working. A URL whose function failed keeps failing until its
record expires.
