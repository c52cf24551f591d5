# F2511: a name that is too large to prove stalled a light resolver

**Found by** a model testing the clients.

**How it showed.** With 100 questions a second below such a name, 64 of 150 about another name failed.

**Cause.** The client tried the server's 404 five times, and so held one of the 32 places for 0.75 s.

**Fix.** A 404 for a proof is that server's last word in the call.

**Cost.** None.

**Test.** `TestANameThatAServerCannotProveIsAskedForOnce`, which failed before.
