# A variable became the owner's token

> Bug, [clients](areas/clients.md).

An outside test of the manual wrote `auth.token = $driftwood_token` and `{{ driftwood_token }}`. The node served with that text as its token. `data-$HOSTNAME` and `~driftwood/data` became folders.
The check knew a few forms, and looked only at the settings' file.

`Placeholders` now has the forms of shells and common templates, and is applied to the environment and to secrets' files too. Generated secrets often hold `$` or `%`, so in a secret only a whole variable counts, or a closed pair of braces.
It costs a backslash for a value that really looks so, which must then be in the settings' file. `NodeConfigTest` shows it.
