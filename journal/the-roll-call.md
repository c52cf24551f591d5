# The roll call

**The problem.** An authority that kept back addresses could have two halves of the honest witnesses sign rivals, and leave no evidence ([F47](bugs/F47-the-authority-keeps-two-views-apart.md)).
With 799 liars the smaller half has 1,399 addresses. So it is enough that a witness can tell 1,399 from 1,400. It must do so within a round or two of a start or a handover, with 500 away.

## Options

The costs of those that were not built are worked out, at 50 µs for a key or a signature and 110 bytes for a contact.

| | for 2,000 witnesses | |
| --- | --- | --- |
| Hear from 1,400 | 2.8 million exchanges with a key at each end: 280 s of processor | Too dear. And an answer can come by way of a replica, so it shows no path that the authority cannot cut |
| Signed proof of life, passed on by gossip | one aggregate | Wrong: the liars can carry the far half's signatures across, and keep its addresses |
| Fetch 1,400 signed addresses | 140 s, and 300 MB from the replicas | Exact, and too dear. It is what a witness does when no replica gives it a list |
| A threshold signs the address book | 40 KB and a pairing each | Exact and cheap, but a second kind of round, with its own fail-over. Not built |
| Draw from the roster, and allow for misses | 1,050 addresses each, to tell 75% from 70% with an error of 10⁻⁶ | Hardly cheaper than all |
| Draw from the replica's list, and allow no miss | 31 addresses each, which the sample needs anyway; about 160 with 500 away | Chosen first |
| **Take all addresses bare, and then draw** | 16 KB and 31 signatures each | Chosen: see [the book](#the-book) |

The list is what makes it cheap. A replica that names 1,500 and can give only 1,399 must fail on one draw in 15, and an honest one never does. For that it now checks the signature in each new contact.
No peer has to answer, so a NAT, a dead witness or a silent liar costs nothing. A replica can change its list after it has seen a draw, so each new draw has half the error of the last: 2⁻¹⁵ in all.

A roll call is held at every start, and nothing of it is on disk. To remember only that it was passed would let the authority split the witnesses anew after they had restarted.
For a handover it begins when the roster is offered. Newcomers hold theirs beside their sample.

## What the error means

Let the signers of two rivals have no honest address in common. Then one side, with all that it knows, has at most 600 honest witnesses, and each of its *m* signers was fooled.
For sides fixed beforehand that has a chance of 2⁻¹⁵ each. The authority may pick the sides afterwards, in at most 2¹²⁰¹ ways, and the signers in C(600, *m*). The product is under 2⁻²⁰ from *m* = 109 on.
Smaller groups really can be kept apart: two lone signers with 31 addresses each have no honest one in common three times in four. The authority must then also deny addresses to those whom they tell, who would pass the stamp on. Only the exact options end that.

## Measured

In the simulator, with 2,000 witnesses and replicas of 100 Mbit/s, one run each. Some witnesses die, and then all replicas restart, so that they have not located those.

| the worst wait of a covered tick | before | with the roll call |
| --- | --: | --: |
| 250 dead, and a handover that replaces one witness | 551 ms | 547 ms |
| 498 dead, and 500 more restart at once | 647 ms | 659 ms |

A handover that replaces most of 2,000 was not measured. With under 1,490 located, or only replicas that give no list and somebody missing, a witness asks for 75 addresses a second, and needs up to 30 s.

The exact rule was tried later, by making the draw a whole threshold. With 475 of 500 witnesses restarting at once in the simulator, they signed after 4.6 s at the median, against 0.42 s, and two ticks had no statement.
Most of that is the pace of 75 addresses a second. The run of 2,000 was given up after 400 s. The signed address book is still not built: the leader would have to run its round anew for each change of address.

## The book

Nine tenths of a contact are its signature and name, and all of its work. So a witness now takes every address without those, 8 bytes for IPv4, and only then draws whose signatures it wants. The draw and its error are the same.
But it now shows that the witness *has* a threshold of true addresses, which the authority cannot take back. So any two signers know an honest witness in common, however few they are. A roster of up to 100 fetches every signed address.

- The draw must be secret until the book has come, so it can no longer share the sample's lookups.
- Liars who kept moving would fail every draw. So an address stays in a replica's book for a minute, and long ones are left out if enough remain.
- A lost page is not sent again, unless too few are left. The draw is just larger.
- At a handover the book is carried over, and only the draw is new.

In the simulator with 2,000 witnesses, one run each:

| | the list | the book |
| --- | --: | --: |
| 480 return on the worst paths: they sign after, at the median | 2.7 s | 3.1 s |
| the longest wait of a tick in that run | 2,458 ms | 2,514 ms |
| all lose power, and the replicas have 100 Mbit/s: the log resumes after | 1.8 s | 3.3 s |

The last is the 43 MB of 2,000 books. A replica of the release before gives none, and a dishonest one could pretend to be such. So until one replica is upgraded, an upgraded witness fetches a threshold of signed addresses, which takes up to 30 s among 2,000.

## Wrong guesses

That addresses were all that was lacking. The witness in common may have seen neither statement, and gossip forgot what it heard: [F1101](bugs/F1101-gossip-forgot-the-stamps-that-it-heard.md).
