# F1466: a leader that restarted at once claimed before its set could hand down

**How it showed.** In `lab/upgrade/rolling.json`, with 60 witnesses, the leader was away for 0.2 s. Two ticks were served after 3.3 s.

**Cause.** The new process knew no heir, so it stood first by its place in the list. It had few of the witnesses' addresses yet, and its claim took 2.4 s. The standbys had promised it, and so could not hand down.

**Fix.** A replica that a threshold of witnesses have greeted stands before one that they have not. The same run's longest wait was then 0.9 s.

**Tests.** `TestALeaderThatRestartsAtOnceLeavesTheLeadToItsSet`.
