package transport

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Five liars each begin four messages of the largest size, and never finish them. That is 5 MiB,
// sent once. Until a sweep drops those, the node refuses every message of over 32 KiB from every
// other witness, though that one holds nothing. Snapshot parts and runs of statements are such messages.
func TestBugFiveLiarsShutOutEveryLargeMessage(t *testing.T) {
	for name, liars := range map[string]int{"control": 0, "five liars": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			honest, n := witness(t, 0), replica(t)
			honest.insist(t, n, datagram(1))
			n.insist(t, honest, datagram(1))
			for i := range liars {
				n.with(core.Witness(network.Roster, i+1), func(p *peer) {
					for serial := range uint32(4) {
						for _, frame := range shardFrames(new([]byte), serial, make([]byte, wire.MaxSize), shardRoom, wire.Paced)[2:] {
							if err := p.receiveShard(frame, time.Now()); err != nil {
								t.Error(err)
							}
						}
					}
				})
			}
			honest.Send(part(2, 40<<10), n.self)
			for timeout := time.After(8 * time.Second); ; {
				select {
				case d := <-n.Inbox():
					if _, ok := d.Message.(*wire.Part); ok {
						return
					}
				case <-timeout:
					t.Fatalf("an honest witness's 40 KiB have not been taken after 8 s; the liars hold %d bytes", n.held.Load())
				}
			}
		})
	}
}

// The same for good. 140 liars each send one packet every 250 ms, the first of a message of two. That is
// 5 Mbit/s in all, and a sweep finds nothing old enough to drop.
func TestBugAFewPacketsKeepLargeMessagesOutForGood(t *testing.T) {
	t.Run("control, 100 liars", func(t *testing.T) { trickleUnfinishedMessages(t, 100) })
	t.Run("140 liars", func(t *testing.T) { trickleUnfinishedMessages(t, 140) })
}

func trickleUnfinishedMessages(t *testing.T, liars int) {
	n, start := idle(t), time.Now()
	honest := shardFrames(new([]byte), 0, wire.Encode(part(1, 40<<10)), shardRoom, wire.Stream)
	tried, taken := 0, 0
	for step := range uint32(4 * 120) {
		now := start.Add(time.Duration(step) * 250 * time.Millisecond)
		for i := range liars {
			n.with(core.Peer(fmt.Sprint("liar", i)), func(p *peer) {
				p.receiveShard(shardFrames(new([]byte), step, make([]byte, 2*shardRoom), shardRoom, wire.Paced)[0], now)
			})
		}
		if step%40 == 0 {
			n.withEach(func(p *peer) { p.expireAssemblies(now.Add(-sweepEvery)) })
		}
		if step < 40 {
			continue
		}
		n.with("w1", func(p *peer) {
			for _, frame := range honest {
				p.receiveShard(frame, now)
			}
			p.forgetAssemblies()
		})
		for tried++; len(n.Inbox()) > 0; taken++ {
			<-n.Inbox()
		}
	}
	if taken == 0 {
		t.Errorf("in 110 s, none of an honest witness's %d messages of 40 KiB was taken", tried)
	}
}

// 500 liars hold all that can be borrowed, and none of it is old enough to be recalled.
func TestAnAnswerHasRoomWhateverLiarsHold(t *testing.T) {
	t.Parallel()
	synctest.Test(t, answerHasRoom) // time stands still there, so no sweep frees the room on a slow machine
}

func answerHasRoom(t *testing.T) {
	n, now := idle(t), time.Now()
	begun := shardFrames(new([]byte), 1, make([]byte, 64<<10), shardRoom, wire.Paced)[2:]
	for i := range 500 {
		n.with(core.Peer(fmt.Sprint("liar", i)), func(p *peer) {
			for _, frame := range begun {
				p.receiveShard(frame, now)
			}
		})
	}
	n.Send(&wire.AskPart{Parts: 1}, "w2")
	for _, from := range []core.Peer{"w1", "w2"} {
		n.with(from, func(p *peer) {
			for _, frame := range shardFrames(new([]byte), 1, wire.Encode(part(1, wire.MaxPart)), shardRoom, wire.Bulk) {
				p.receiveShard(frame, now)
			}
		})
	}
	if len(n.Inbox()) != 1 || (<-n.Inbox()).From != "w2" {
		t.Error("only the witness that was asked should have been heard")
	}
}
