# F2450: a late copy was published once its key was forgotten

**Found by** a model checking a record of clients' requests.

**How it showed.** In a busy zone, a change got 409 just before its key was forgotten. Its copy came 40 s late, and was published. A repeat that was as late was published a second time, and undid a later change.

**Cause.** A 409 rested on the index of keys alone, and nothing asked whether that still had what it had when the copy was sent.

**Fix.** A 409 for a key of over a minute is the leader's refusal, and binds every copy as a 422 does. Keys are kept a minute longer. A copy that is over 6 s late gets 503 unless the index has the ten minutes before it was sent.

A leader of an earlier release refuses no change for its key. It is sent a stand-in that no gate passes, under the same attempt, and its refusal of that binds the copies: `standin.go`.
A first try just waited for that leader, and gave 503 for ever. A 409 that a replica of the earlier release gives itself is as it was in that release.

**Cost.** Such a 409 takes a statement or two. It is a 503 in an outage. Where over 65,536 changes come in eleven minutes, edits whose upload takes over a minute get 503. Whole zones do not.

**Tests.** `TestACopyThatComesAfterItsKeyIsForgottenIsNotPublished` and `TestA409BindsEveryCopyWhileAnEarlierReleaseLeads`.
