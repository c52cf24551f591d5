# A roster that runs itself

**The problem.** A model that tried Halden as a registry would found the daily work sound, and would not deploy it. A weekly change among 2,000 operators took 73,000 approvals a year at a root shell, and nobody was told that one was wanted.
Lines travelled by hand, no line had a contact, a pilot of seven took 41 commands and 14 files, and a log could not be ended.

**The choice.** All of it is built beside the protocol. The witness has two new methods and the replica two, which only look or fetch. The orders have two new fields. [Closing a log](closing-a-log.md) has its own entry.

## Telling the operator

| option | why not |
| --- | --- |
| Each witness polls `/handover` | A witness has no URL of the authority unless its operator gives one, so those who need telling most would not be told |
| A new message from the leader | The label of the orders already names the proposed file, and every witness keeps that label |
| **Read that label, and fetch the file** | chosen |

Only a panel of 96 has the file. For 2,000 witnesses the rest would fetch 1.2 GB at once, so each waits for a random time that grows with the square of the roster: one to eleven minutes, or 2 MB a second. With 200 real processes, all had been told after 12 s.

## Standing consent

[The rule](../internal/ops/consent/rules.go) looks only at the reviewed roster and the proposed one, so patience gains the authority nothing. [The model](../internal/ops/consent/model_test.go) searches every roster that an authority can reach from a reviewed one of 20 with five liars, through the real code.
It finds no fork and no veto. Each weaker rule that we had considered gives one:

| weaker rule | what the authority does |
| --- | --- |
| Each handover, or any approval by hand, moves the baseline | It replaces two witnesses a week until it has them all |
| A witness whose domain vouches for it is no stranger | It vouches for puppets under its own zone |
| The margins are shares of the proposed roster | It drops honest witnesses until the liars among the rest can fork |
| An approval by hand suspends nothing | A thief's routine handover every three days voids the approvals of the new key. With operators who look in once a week, that never takes office in a year. With the suspension, it does within three weeks in each of ten seeds |
| Operators follow five stewards | Not modelled, since three keys could then replace everyone |

The price is in the guide: 599 liars in place of 799, and 400 absent in place of 600.

The wait counts only the time for which the witness has run, seen the log move, and told its operator. A date in a file would have been shortened by a clock that jumps, by a week without power, and by a roster that is shown for a second and proposed again later.

The decisions are in a file of their own beside the configuration. In `witness.toml` they would have kept 0.7.1 from starting, and would have come back with a backup from before an objection.

**A year, sped up:** 70 witnesses and three replicas as processes, under a load of changes, with a wait of a second. There were 52 handovers, of which 12 brought a newcomer, and two reviews by each operator. No operator in office ran another command. It took 5 min 20 s, and the longest wait for a statement was 230 ms.
Play it with `go test ./e2e -run TestTheRosterChangesEveryWeek -args -weeks 52`. The first try failed in week 28: a witness that had just been dropped still renewed its application every ten minutes, as a listed one does, and so passed for stopped.

## Applications

| option | why not |
| --- | --- |
| In the orders | Anyone may apply, and each order costs every witness a sync |
| In the roster's line | That format is fixed, and contacts would be public |
| By UDP | Nodes answer only those whom a roster lists |
| **Soft state:** the witness repeats a signed application, and replicas pass it on | chosen. It needs no agreement, and a renewal shows that the witness runs, and says what ails it even if UDP is blocked |

An applicant cannot catch up until it is proposed, since no node would answer it before. Letting applicants in would give any stranger a witness's share of the replicas' links.
Strangers can fill the 1,000 places for applicants. They cannot push out a witness that runs or is listed, and lines can still go by hand.

One kind of signature serves twice: an old key endorses a new one, for standing consent, and a key of one log endorses that of another, in place of a second vouch. A vouch never passes through an endorsement at a change of keys, whose old key may be stolen.

## A pilot

Witnesses cannot apply to a log that has not begun. Rather than a second way to apply, the log begins with one witness of the registry's own, and the first handover brings in the rest. Resolvers then pin the second roster.
That is five commands for the registry and one for each operator, with no files.

## Small things

- `halden primary accept` transfers the zone itself, and sends it as `submit --force` does. An order to the replicas would have needed a new field, and a version to be held while the primary moves on. The cost is that a busy primary outruns the operator, who then needs `--or-later`.
- `export --at` replays the log from its start, since no node keeps old snapshots.
- An administrator's token is checked again on the replica's own goroutine, just before the order. A body that was held back across the revocation would otherwise rest on a date that its sender chooses.
