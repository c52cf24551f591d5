# F1840: a roster's approvals filled the leader's link

**How it showed.** With 2,000 witnesses, approvals that came by the dozen each second were told "not yet safe" 3,494 times, and the handover took two minutes. Any other order waited behind them, a revocation too.

**Cause.** Every witness fetched every approval from the leader. That is 1,400 of 85 bytes, with parity, for 1,800 witnesses: about 360 MB. The leader gives such answers some 10 MB a second.
A slow write gathered more approvals for the next, which was then slower.

**Fix.** BLS signatures add up, so witnesses keep one sum and a bitmap, of about 330 bytes. The replicas still keep each approval, since petitions are merged and a sum cannot be taken apart.
A leader that finds only the witnesses' orders adds later approvals to their sum.

| simulated, 2,000 witnesses, 100 approvals a second from 4 s on | confirmed by 24 s | told "not yet safe" | the slowest | the handover | worst tick |
| --- | --: | --: | --: | --- | --: |
| one by one | 6 | 994 | over 20 s | unfinished at 24 s | 2,628 ms |
| as a sum | 1,400 | 0 | 5.9 s | by 22 s | 1,302 ms |

Four of those 5.9 s are the rest between two writes, which spares the witnesses' disks.

**Tried, and not kept.** The leader also told thousands that it lacked a page, since its fetcher keeps 32 blobs and segments had taken most places. A separate count for pages changed nothing once there was a sum, at 20 changes a second or at 300.

**Tests.** `TestApprovalsThatTrickleInShareEscrowsThatDoNotGrow` sees 2,962 bytes a write without the fix, and allows 300. `TestApprovalsOutlastTheLossOfEveryDiskBetweenThem` and `TestNoMergeOrSumLosesAnApprovalOrCountsOneTwice` hold the sum.
