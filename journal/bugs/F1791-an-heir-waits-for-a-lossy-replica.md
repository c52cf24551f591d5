# F1791: a new leader takes no change while it fetches a lossy replica's

**How it showed.** In 2 of 3,000 seeds of `a-lossy-leader`, changes waited 4.2 and 6.8 s to be taken. A statement came every second meanwhile, and nothing was lost. But a tick waits for its change, so two and five were late, the worst at 7,332 ms.

**Cause.** A new leader first gathers the changes that waited at every replica that is in touch, so that none is dropped or overtaken ([F1500](F1500-leaders-in-quick-succession-drop-waiting-changes.md)).
The old leader lost 60% of its packets. Its 3.5 KB were asked for every 300 ms, and count only if all their packets come in one try.

**Weighed.** To give up on a replica that is in touch would bring F1500 back. To ask again after each round trip would shorten the wait, but the fetcher rests a source that fails. That is not built.

**Tests.** `an-heir-waits-for-a-lossy-replica` in `review/findings/` is expected to fail.

**Still open.** All of it.
