# F76: strangers could take the protocol's thread at /handover/roster

**How it showed.** At 8b69e1c, strangers could make 20,000 calls a second of the machine's thread at that URL.

**Cause.** It was the one open URL of the write API that was not paced.

**Fix.** It is paced like the others, to 50 calls a second. That came with 87c172f.

**Cost.** None.

**Tests.** `TestBugStrangersTakeTheMachinesThreadByTheProposedRoster`, which first showed it, passes, and fails with the pacing taken out.

**Attack.** A second reader went through the write API's other open URLs, and each is paced.
