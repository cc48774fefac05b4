# An unexpanded variable could still be a secret

> Bug, [clients](areas/clients.md).

**Problem.** [Entry 3091](3091-written-secrets-are-told-by-likelihood.md) weighed odds in 132 lines. It took `P@ssw0rd#$Pw!x9Q`, and refused about one generated password in 100.

**Fix.** A secret has only letters, digits and `+/=_.-`, unless the settings escape a sign. That also replaces the checks for quotes, comments and invisible characters in a secret's file.
The cluster's secret may still be wrapped Base64, and imgproxy's are lists. Base64 that begins with `//` is no longer taken for a comment.

**Not chosen.** Escapes in the environment and in secrets' files would change a secret that has a backslash without a word.

**Cost.** Every password with other signs stops start-up until it is escaped in the settings. A marker without signs, such as `__TOKEN__`, now passes, as `changeme` always did.

**Test.** `NodeConfigTest.anyOtherSignInASecretMustBeEscaped` replaces the tests of the odds.
