# F2088: each new leader sent a batch from its first block

**Found by** a run of the simulator, once, at 2b0540e1.

**How it showed.** With 2,000 witnesses and replicas on three continents, the leader's disk filled a second after a batch of 3 MB was sent. 31 statements later the batch was not published.

That run's scenario was not kept. The full disk alone delays the batch to 10 s. The same violation comes if the leader is also killed, or cut off, every 7 s.

**Cause.** The batch was late, and not lost. Each leader dealt it from the first block, at about ten blocks a second. The witnesses had 49, and no term lasted long enough to get past those.

**Fix.** A leader goes on from as many blocks as the median witness says it has. It sends the earlier ones last, if they are still needed, so liars can change only the order. With the leader killed every 7 s, the batch now takes 16 s.

**Tests.** `TestABatchArrivesThoughNoLeaderSendsItAll` fails without the fix. `TestANewLeaderComesBackToTheBlocksThatItPassedOver` holds the rest of the rule.
