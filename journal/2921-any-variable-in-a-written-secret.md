# A variable that touched a word still became the secret

> Bug, [clients](areas/clients.md).

**Found by** a review of the check that followed [entry 2329](2329-a-variable-became-the-token.md). A node took `prod${VAR:=x}`, `prod$DB_PASSWORD`, `prod$myToken` or `prod$X` as its owner's token.

**Cause.** To spare generated passwords, a variable that touched other text counted only if its name had one of a few shapes.

**Fix.** The check now asks whether the secret looks generated, which such text shows by changing often between small letters, capitals and digits, or by odd signs.
In any other secret, every form of variable counts wherever it stands. Those are the secrets that a reader of the template can guess. In generated text, `${NAME:=...}`, a command
and a name with underscores now count too.

**Test.** `PlaceholdersTest` puts 30 forms into 30 surroundings, and failed before. It also checks that fewer than 1% of random passwords of 20 printable characters are refused.

**Cost.** A chosen password such as `Pa$sw0rd` must be written in the settings, with a backslash.
