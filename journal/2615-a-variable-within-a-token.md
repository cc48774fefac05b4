# A variable within a token was not noticed

> Bug, [clients](areas/clients.md).

**Found by** a review of [entry 2329](2329-a-variable-became-the-token.md). A node started with the token `prod-$VAR`, `$VAR-production` or `$A$B`, which anybody who has seen the template can guess.

**Cause.** In a secret, most forms of a variable counted only as the whole value.

**Fix.** Each form counts wherever it stands as a word of its own, and `$` also counts before a name in one case. Refusing every `$` before a letter would stop about one generated password in six,
and neither the environment nor a secret's file has an escape.

**Test.** `NodeConfigTest.aVariableIsNoSecretWhereverItIsGiven`. **Cost.** A generated secret that looks so by chance must be written in the settings, with a backslash.
