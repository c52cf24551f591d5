# F1580: a stray draft could outlive a revocation that was in effect

**How it showed.** In the long walks of the model's worlds `everything-with-many-liars` and `everything-with-strangers`. No storm had found it.
A leader puts a revocation into effect on most replicas. The leader before it, who has not heard of that, takes a change with the token, and one witness keeps the draft.
A third leader claims before the orders are escrowed, and before the second has a draft at that number. It adopts the stray one, and publishes the change.

**Cause.** Only escrowed orders hid older drafts. A draft used to go to witnesses only once the set had it, which the replicas would have refused. Since it is lodged while its plan is copied, it can be on a witness and on no replica.
The long walks had not been run after that change.

**Fix.** The newest plan hides drafts of lower ballots, as the orders do. Its leader had adopted all that may have been stamped. A claim that hears most replicas hears the plan that carried the revocation, or a later one.

**Tests.** `TestTheNewestPlanHidesTheDraftsOfLowerBallots`, and the model's mutant `plans-hide-nothing`, which takes 25 steps. `plans-hide-their-own-ballot` shows that the rule can be no wider.
