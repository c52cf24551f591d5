# The guides, word for word

**The problem.** A test plays most blocks of the guides, but it knows what the prose leaves out, and never takes a step too early. A new user does not.

**How.** The release archive of 18237112 was unpacked outside the clone. Each of 13 machines was a network and a mount namespace, with [the test's stand-ins](../e2e/testdata/guides/bin) for `ssh` and `systemctl`.
The blocks were cut from the installed guides, and run in the shell that each guide prescribes. The log had three replicas, three or four witnesses and a small unsigned zone.

| guide | followed | not followed |
| --- | --- | --- |
| README | `halden dev` after `go install`, its commands, and the kills | `go test ./...` |
| installing | a release for Linux on amd64; its archive; its package, installed and purged by apt on an overlay; `go install` | other platforms; a restart by the package |
| authority | a new log, TLS behind nginx, Knot as the primary, new rosters, a new key, a replaced replica, lost machines, a new address | rollovers, large zones, a retiring witness, real evidence |
| witness | joining before and after the start, vouching by HTTPS, approving, new keys, a move, a lost disk, a declared restore, ending a sit-out, founding a further log | vouching by DNS, giving statements up, real evidence |
| zones | edits, a whole zone, serials anew. The replicas started with `[policy]` and `zone_limit_mib` | the gate's refusals, a standby, TLS to the primary, a second TSIG key |
| keys | tokens and their refusals, the log of submissions, TLS, the next key in OpenSSH's agent | a new log with an agent; an HSM |
| policies | the trial, and policies against a full certificate | a handover under a policy |
| disks | starting with `[keep]`; deleting the ledger | pruning, a failing disk, a large zone |
| monitoring | `halden status`, each URL, a real Prometheus with the alerts, every metric that is named | the pages in a browser |
| library | the first program, in a workspace | `go mod tidy` |
| upgrades | from an archive of a1858023, in its three steps, with a token | going back; version 5 |

No real systemd ran, so the units' sandboxes were not tried. [An earlier trial](the-guides-on-machines-of-their-own.md) had systemd, and real evidence.

## What failed

| found | mended by |
| --- | --- |
| **`mv authority.key.next authority.key` destroyed the key in office on all three replicas.** We took a handover for done, but its approvals had been refused. Without a backup, that log was lost. The witness's guide had the same step | The step asks the doctor first. The test now also takes it too early |
| Those approvals were refused because a witness's domain still vouched for its old line | The guide says why to vouch again |
| After the archive there is no user `halden`, so a move or a recovery fails at `install -d -o halden` | `systemd-sysusers` follows `tar` |
| "A further log" failed under the guide's alias: "run this as root" | `command halden`, which the message now suggests |
| At a new address, `--rebuild` refused to start until `advertise` was changed too | The guide names that setting |
| A first zone that begins with `@` is refused, which only the page on zones said | The guide asks for `$ORIGIN` |
| A young node has no `data/archive/` to delete | "any" |
| With the replicas down, nginx's answer was reported as `<html>` | The message gives the status |
| `halden setup replica` told us to wait for an order that we had given. An empty `/evidence` got only "it is empty" | Both messages |

Two messages remain odd. A new log says that "the first start of this release" waits for witnesses, as if it were an upgrade.
`halden dev` does not count a witness that was started again by hand, and so can say that too few are left while the log goes on.

## Files as people save them

A zone file, a file of edits, a list of names and two policies were each saved again in other encodings, line endings and spacings: 90 variants in all. None was misread.
The ten of a policy that was not met never passed. Of the rest, 55 gave the same result, and 17 were refused with a message: an empty file, no last newline, a zero byte, a lone carriage return, a no-break space, or colour codes.
Eight had other bytes in a TXT record, and were rightly read as those bytes.

Of 28 slips that we typed, four were taken literally, as the DNS allows: curly quotes and `# note` in TXT data, `a.,b.` as one server's name, and `me@example` as a name to watch.

## The words

Apart from the two specifications, `docs/` had 32,800 words at a1858023 by `wc -w`, and 23,100 before this reading. It now has 20,100, which misses the aim of half.
[The derivations of the constants](where-each-constant-comes-from.md) moved here, and the start-up rules and the code's own words to [the map of the code](../internal/README.md). The page on real machines lost what [its entry](on-separate-machines.md) already had.
The guides themselves grew a little, since some 35 sentences that had to be solved became longer when made plain. We found no more to cut there without losing a limit or a step.
