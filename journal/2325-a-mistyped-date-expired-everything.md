# A mistyped date expired everything

> Bug, [store](areas/store.md).

An outside test of the manual gave the AWS CLI `"Date": "20300131"` and `"Date": 30`. It sends both as seconds after 1970, and every object under the rule was deleted.

A `Date` had since been required to be a midnight in UTC, as in S3, which stops both, but no test showed that. `"Date": 0` and Go's unset time are midnights, and still deleted everything.
Dates before 1972 are now refused too. Any later date that has passed still expires at once. `LifecycleDocumentTest` shows both rules.
