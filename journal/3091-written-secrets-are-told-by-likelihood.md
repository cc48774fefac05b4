# A variable beside digits or odd signs became the secret

> Bug, [clients](areas/clients.md).

**Found by** a review of [entry 2921](2921-any-variable-in-a-written-secret.md). A node took `k8s-eu1-v2a-prod$Secret` and `my#cluster#secret#$Pw` as secrets.

**Cause.** Text counted as generated after four changes between letters and digits, or at one unusual sign, however long it was and whatever else it held.
The shapes that counted even there also refused generated passwords, the more the longer these were.

**Fix.** `WrittenText` weighs all of the text: how much likelier is a person to write it than a generator to draw it? A variable counts if the words in and around it are twice as likely to be a person's.
Only a few shapes, such as `${NAME}` or a closing `$NAME`, count beside any text. The weights are estimates, and were not fitted to real secrets.

| Refused, measured with a prototype | Before | After |
|---|---|---|
| 1,680 written secrets, each with a variable | 23% | 95% |
| 20 or 32 printable characters | 0.7%, 1.0% | 0.2%, 0.2% |
| 20 or 32 letters, digits and `!@#$%^&*` | 1.4%, 1.0% | 0.9%, 0.4% |
| 20 or 32 letters, digits and `!@.-_*$` | 3.9%, 3.5% | 1.4%, 0.6% |
| 50 small letters, digits and 14 signs | 4.8% | 0.4% |
| Hexadecimal or Base64, as the manual suggests | None | None |

**A first try** weighed the signs of the variable too. They look like a generator's, so it missed 196 of 840 secrets that the old rule refused.

**What is left.** A generator may draw any text, so no rule is right for all. `P@ssw0rd#$Pw!x9Q` passes, and a few generated passwords are refused, not all of them the same ones as before.

**Test.** `PlaceholdersTest.aVariableCountsBesideWordsWithDigitsOrOddSigns` and `hardlyAnyLongPasswordOfAUsualGeneratorLooksLikeOne` fail with the old rule. `aVariableCountsBesideTextThatLooksGenerated` is expected to fail.
