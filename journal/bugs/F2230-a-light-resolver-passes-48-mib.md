# F2230: a light resolver with many servers passes 48 MiB

**Found by** a model testing the clients and connectors.

**How it showed.** With four servers over TLS and a flood below a large name, it took 53 to 56 MiB.

**Cause.** Under a flood every request is overdue, so each was repeated at every server: 128 connections, with 40 KB of TLS buffer each. The collector then ran without pause, and Go's runtime drops its memory limit once that takes half of its time.

**Fix.** Only a few calls at once may ask all servers for being overdue. The rest ask one more, once that has won another call. And over its memory limit, a light resolver waits for the collector after each answer.

| tried | four servers, MiB | eight |
| --- | --- | --- |
| one turn for large proofs, in place of one for each server | 53, 54 | |
| 16 connections for each server, which halves the rate of proofs | 48, 50 | |
| few calls ask all, alone | 40 to 52 | |
| waiting for the collector, alone | 47 | 60 |
| both of the last | 42, 42, 43 | 42 |

At first the other calls only waited for their turn. With three servers hung, 23 of 32 then ran out of time.

In a stopped log every head lags, and each call then asked every server too. Those calls now take the same few places. The others wait for one, or for every server to have been heard in another call.

**Cost.** When a server hangs or lags under load, most calls that are out take one round trip more.

**Tests.** `TestAFloodOfProofsIsNotRepeatedAtEveryServer`, `TestInAStoppedLogAFloodDoesNotGoToEveryServer` and `TestOnlyOverTheMemoryLimitDoesAnAnswerWaitForTheCollector` fail without the fix. The second counts requests; the memory in a stopped log was not measured.
`TestInAFloodEveryCallHearsTheOneHonestServer` holds the limit.
