# F891: a token that was narrowed could still edit any name

**How it showed.** A tester of the core revoked a token, and added it again with the same secret and `--only`. A change to another name was then published, through a replica that had been cut off, or with headers from before the orders (B22, D35, D36).

**Cause.** Only the replica that received a change checked the scope. The leader checked the token's name and hash.

**Fix.** The gate checks the scope too, by the token as it is then ([`scope.go`](../../internal/protocol/authority/gate/scope.go)). Such a change gets 503, and 403 when it is sent again.

**Cost.** The leader parses each change of a limited token once more.

**Tests.** `TestATokenThatWasNarrowedEditsOnlyItsNewNames` failed before and passes now. So do both of the tester's cases.

**Attack.** The first fix checked while the replica waited, and each edit against each name. A tester's change of 2 MB, by a token with 500 names, so stalled one leader after another for 2.3 s.
The scope is now a set, and a large change is checked in the background with the rest of its examination. `TestTheScopeOfALargeChangeIsCheckedInTheBackground` failed before, and `TestATokenThatIsNarrowedDuringTheExaminationAllowsNothingByIt` is new.
