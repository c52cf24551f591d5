# Spreading a batch

## The problem

A daily re-signing is 1.2 MB, which 2,000 witnesses must hold before a statement can name it, while the ticks go on.
With 1% loss and jitter that reorders packets, one QUIC connection passes five to ten packets a round trip. Sent down the
tree as a stream, a megabyte would need about 20 s to cross an ocean.

## First: cells

The witnesses formed cells of twelve neighbours. Each fetched every twelfth chunk from the leader and the rest from its
cell, so that no connection carried more than 110 KB. On virtual time it was quick and the leader sent one copy a cell.

With real processes it was the most expensive thing in the system. Every cell shakes hands all round, 11,000 handshakes
a batch, and QUIC acknowledges nearly every reordered packet. For the first zone (1.3 MB) the leader sent 93,000 chunks
where 27,000 would have done, because members that were only slow were taken for dead, and the statement came after 40
to 65 s. In `bursts` a batch of 140 KB was enough to start a collapse.

## Now: through the relays

Once proposals travelled in sealed packets beside QUIC ([transport](transport.md)), the reason for cells was gone: there
is no congestion window to stripe around. So a batch takes the tree's own way. A group's two relays fetch it from the
leader, and the members fetch it from both relays as they get it, six chunks at a time from each, which is what bounds
the rate on a path. There are no new connections and no acknowledgements, the leader sends 90 copies in place of 170, and
the code lost its stripes, owners and stand-ins.

Every chunk comes with its proof under the digest in the statement, so a lying relay is found at its first wrong chunk.
With both relays gone, members turn to the leader.

The leader offers the batch to one group after another, at 96 MB/s for all witnesses together to begin with. It halves
that when [the scouts](overload-must-not-feed-itself.md) are slow, and raises it by 30% a second when they are not. The
ticks come first.

Inline changes got the same care. From 6 KB up, a proposal goes through only one relay of each group, with the other in
reserve, and relays pace it at 80 Mbit/s.

## What it cannot do

On one machine, 2,000 copies of 1 MB are 1.8 million packets through the switch, 2 GB onto one disk that takes 400 MB/s,
and 2,000 rebuildings of the trie. The machine passes about 300,000 packets a second when it does nothing else. No way of
spreading fits that into ten seconds beside the ticks; see [the results](where-the-time-goes.md).
