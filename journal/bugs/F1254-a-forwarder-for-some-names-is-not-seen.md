# F1254: `/readyz` does not see a view's forwarder that answers only for some names

**How it showed.** The line `forwarders { };` was taken out of the view, and the forwarder served one TLD and refused all else. BIND gave its answers for that TLD, and `/readyz` succeeded. A forwarder that resolves every name is seen.

**Cause.** Without `forward only`, BIND asks the copy once a forwarder has refused. So the question about the empty zone gets the right answer.

**Still open.** There is no fix yet. From outside this looks like a forward zone for those names, which is allowed. With the line inside the root's zone statement, BIND does not start if the view or the options have forwarders. To read BIND's configuration would show it.

**Tests.** `TestBugReadyWhileAViewsForwarderAnswersForSomeNames`, which is expected to fail.
