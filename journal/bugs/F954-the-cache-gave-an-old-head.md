# F954: the shipped cache gave a head of any age to readers who came together

**How it showed.** A tester of the clients started four monitors at once, behind nginx, 30 s after a delegation was changed. Three said that nothing had changed. A minute later they failed with `stale head` (D76).

**Cause.** While one request renews an entry, nginx gives the others the old one, which may be a day old. That keeps a crowd from the origin, and has no bound on age.

**Fix.** [The cache](../../deploy/nginx/halden.conf) does that only for what is asked for by its number. An expired head, lookup, roster or evidence is never given. Install the new file.

**Cost.** Those who come while such an entry is renewed go to the origin too: for 30 ms, about 3% of its readers. While all origins stall, all do, and each holds two of nginx's connections until it gives up. A tester used up 4,096 with 500 readers a second, and then other answers fail too; the advised 16,384 held at 600.

**Tests.** `TestReadersWhoComeTogetherGetNoOldHead` failed before.

**Attack.** The first fix kept each second's answer under a key of its own, so that the lock held. A tester paused the origins, and readers who had left used up nginx's connections, for it does not notice that while they wait for a lock. That fix is gone.
