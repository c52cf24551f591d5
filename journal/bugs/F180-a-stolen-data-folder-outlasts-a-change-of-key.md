# F180: whoever has copied a replica's data folder can still speak as that replica after the authority's key is changed

**How it showed.** The check of D17, at 28af9af. A replica's data folder and the authority's key are copied. The key is changed, as the guide says for a theft.
The copy is then started in that replica's place, with only the retired key. The leader counts it as a voter in touch, it makes a majority with one other, and a change
that is sent to it is published. With an empty folder and the retired key, all of that is refused. L9 says that a stolen transport key serves "until the authority's key is changed".

**Cause.** A replica kept its transport key for good, and had the new authority key vouch for the same one. The others kept that credential, so the thief never had to show one.

**Fix.** The new authority key never vouches for a transport key that a folder held before. A saved transport key is used only if the replica has one authority key, and that one has vouched for it.
While there is a next key, each start makes a new transport key and does not save it, so a copy that is made during the change is of no use after it either (`takeIdentity` in `transport/identity.go`).

**Cost.** While `authority.key.next` exists, and at the first start after it, a replica needs its signer before it can talk, and each peer spends a round trip on its new credential. No format changes.
If an earlier release changed the key, the transport key from before is still in use: [delete it once](../../docs/upgrades.md#the-authority).

**Tests.** `TestNoCopyOfAFolderOutlastsTheAuthoritysKey` fails without the fix in each of its three orders of restarts. The first case, `a-stolen-folder-outlasts-the-key` in `review/findings/`, now passes.

**Attack.** A second reader went through the orders of restarts, and found no saved key that outlasts a change. The folders of earlier releases have a marked test, `TestBugATransportKeyThatOutlastedAnEarlierChangeIsReplaced`; no fix was tried for them.

**Still open.** If the authority's key was changed under an earlier release, a copy of a replica's data folder from before that change can still speak as that replica. Delete `data/transport.key` on each replica once, when you upgrade.
