# F2250: a list was cut after its first line

**Found by** a model testing the operator's tools.

**How it showed.** `roster next --remove "$(cat names)"` removed one witness. `--only "a.tld., b.tld."` read a space into a name.

**Cause.** The flags' library reads one line of CSV.

**Fix.** In every list, commas and line breaks part the items, and spaces around those count for nothing.

**Cost.** An item can no longer be quoted as in CSV.

**Test.** `TestAListHasEveryLine`.
