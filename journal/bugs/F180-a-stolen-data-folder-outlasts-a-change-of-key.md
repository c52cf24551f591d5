# F180: whoever has copied a replica's data folder can still speak as that replica after the authority's key is changed

**How it showed.** The check of D17, at 28af9af. A replica's data folder and the authority's key are copied. The key is changed, as the guide says for a theft.
The copy is then started in that replica's place, with only the retired key. The leader counts it as a voter in touch, it makes a majority with one other, and a change
that is sent to it is published. With an empty folder and the retired key, all of that is refused. L9 says that a stolen transport key serves "until the authority's key is changed".

**Cause.** A replica kept its transport key for good, and had the new authority key vouch for the same one. The others kept that credential, so the thief never had to show one.

**Fix.** A saved transport key is used only if the replica has one authority key, and `transport.origin` says that it was made under that one. Earlier releases wrote no such file, so their keys are replaced once.
While there is a next key, each start makes a new transport key and does not save it, so a copy that is made during the change is of no use after it either (`takeIdentity` in `transport/identity.go`).
A key that an earlier release carried through a change has the present authority's word for up to a week more. So a peer never goes back to a key that the same authority vouched for earlier than the one that it holds (`outdates` in `credential.go`).
A replica has its key vouched for again at each start, so it can itself go back to a backup.

**Cost.** While `authority.key.next` exists, at the first start after it, and at the first after the upgrade, a replica needs its signer before it can talk, and each peer spends a round trip on its new credential.
One more file, which version 5 ignores, and one more signature at each start. A replica that makes a new key while its clock is behind the time when its last was vouched for is refused until its clock has passed that time, and up to 10 s more.
A peer that has not heard the new key cannot know of it, and believes the old one for the rest of its week, as L9 says.

**Tests.** `TestNoCopyOfAFolderOutlastsTheAuthoritysKey`, `TestATransportKeyThatAnEarlierReleaseSavedIsReplaced` and `TestPeersRefuseTheKeyThatAnUpgradeHasReplaced` fail without the fix.
`TestAReplicaCanGoBackToAnOlderKey` holds what it must not break. The first case, `a-stolen-folder-outlasts-the-key` in `checker/findings/`, now passes.

**Attack.** A second reader went through the orders of restarts, and found no saved key that outlasts a change, but for those of earlier releases.
Another tried wrong clocks and rollbacks, and found [F411](F411-peers-refused-a-replicas-new-key-for-a-day.md), and that the earlier key was taken back while a next roster was admitted. `outdates` now asks the newest authority that has vouched for both keys (`TestAnEarlierKeyIsRefusedDuringAHandoverToo`).
An upgraded replica whose signer is down says so, leaves its old key for a rollback, and joins when the signer is back (`TestAnUpgradeWaitsForTheSigner`).
