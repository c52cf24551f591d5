# Rollovers and pruning, under systemd

**The problem.** [The last reading](the-guides-word-for-word.md) left out rollovers, pruning and the units.

**How.** Nine emulated Debian 12 machines (QEMU, systemd 252) shared three cores: three replicas, four witnesses, Knot 3.2.6 as the signer, and a resolver. Each got a release archive of 2f48f915 with the last two fixes below.
The blocks were cut from the archive's guides. Clocks were set once, without NTP. Emulation is slow, so nothing here is a measurement.

| followed | outcome |
| --- | --- |
| all five units and the three templates, by `halden setup` | They ran unchanged. A replica, a witness, a resolver and an archive came back after a reboot |
| Knot's own rollovers of the zone-signing key, the NSEC3 salt, the key-signing key with its parent's DS record, and ECDSA to Ed25519. The zone had 200 signed delegations, a DNSKEY TTL of 90 s, and other TTLs of 30 s | The gate refused no version. All answers were secure: 1,473 from Unbound 1.17, 1,685 from BIND 9.18, and 1,391 from Unbound with a light resolver |
| `[keep]` on a witness and a replica, with `days = 0.001` | Both kept about 600 statements, and redirected to the archive. `halden follow --from 1` worked through the witness |
| deleting their ledgers | The replica fetched the whole log again. The witness still lacked 428 statements when we stopped, five minutes later |
| a new log, TLS, a second zone, `halden export`, an owner's monitor and history | They worked. The second zone had no chain of trust, which `/readyz` reported |

Some questions timed out: two at Unbound while we added the second zone, and 19 through the light resolver. Fifteen of the 19 came while its only working server was a witness; we did not isolate the cause.
While tests were compiled on the same cores, the log made only about 27 statements in 100 s, and fell behind the signer.

## What failed

| found | mended by |
| --- | --- |
| **After a missed step of a rollover, the guide's way out left the zone stopped.** Its command lacked `--server` and `--token-file`. With those, the version went in, but the signer took its next step before the gate let the waiting version pass. Nothing had told us to save any version | The guide says to save each step, and to send each in turn. Done so after two missed steps, the log caught up, and all 2,765 answers were secure |
| The refusal blamed the signer, and offered only `--force`, which we also tried with success | It names the missed step too |
| A new `[keep]` deleted nothing at first, and the guide did not say why | "Deleting begins ten minutes later" |
| The commands that drop a zone left a light resolver running | The guide names its unit |
| `halden dev` did not count a node that was restarted by hand | It tries the ports of the nodes that have ended |
| A witness on a full btrfs exited at its start, with only the system's error | The message says what to do |

**Why that witness still exits.** The last vote that it reads may be only in the system's cache, so it must write that vote again before it relies on it ([F15](bugs/F15-a-sync-after-a-failed-one.md)). To run without that write would take a further state in each of its four logs, and it still could not sign.
On a full ext4 it started and signed. On btrfs its unit retried, and it was signing within 15 s of getting room. `TestADiskThatRefusesWritesAtTheStartLosesNothing` fails the disk from each write of a start on.

**Still not followed:** a large zone, vouching by DNS, giving statements up, an HSM, a standby or TLS to the primary, going back a release, and other platforms.

## The words

Apart from the specifications, `docs/` went from 21,300 words to 18,300 by `wc -w`, which misses the aim of 16,400. About half of what went was moved and not deleted: [the sum and the leader's steps](../internal/protocol/README.md),
[rare refusals](../internal/dns/zone/README.md), and [some details](a-manual-for-an-evening.md#details-that-left-the-guides). Cutting further would have taken limits or steps out of a release, which has no journal.
