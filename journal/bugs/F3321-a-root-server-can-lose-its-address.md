# F3321: a root zone's own server can lose its address

**Found by** playing [F2843](F2843-an-edit-left-what-it-could-not-add.md)'s story with real programs, in a root zone. Release cb358474 has it too, for every zone.

**How it shows.** The root has the servers `a.` and `b.`, each with an address. The edit `remove b.` is published. `named-checkzone` refuses such a zone: "NS 'b' has no address records".
The guide says that the gate refuses the edit.

**Cause.** `checkGlue` exempts the root, whose servers a resolver knows without the zone. But the rule for edits is there for BIND's files, and BIND makes no exception.
The real root is not affected, since its servers' names are below the delegation of `net.`.

**Tests.** `TestBugAnEditLeavesNoServerOfTheRootWithoutAnAddress`, and `by-hand own-servers-of-the-root`.

**Fix.** The rule for edits holds for the root too.
