# F904: `remove NAME ANY` was confirmed, and removed nothing

**How it showed.** A tester of the clients read it in the code. To `nsupdate` that means all of the name's records.

**Cause.** `ANY` was taken for the type 255, which no record has.

**Fix.** It is refused, and the error says to give only the name.

**Cost.** None.

**Tests.** `TestARemovalOfTheTypeANYIsRefused` failed before and passes now.
