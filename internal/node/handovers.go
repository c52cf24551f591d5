package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// A node that has been away, or has an empty or old disk, may know only keys that no peer has any more. It then
// follows the handovers from its own roster, as a client does, and starts again with the last as its later roster.

const (
	// A node asks a stranger every askStrangerEvery while it gets nowhere, and gives each strangerLasts.
	askStrangerEvery, strangerLasts = 2 * time.Second, 45 * time.Second
	// It reads at most one handover in handoverAtHand, since anybody can ask.
	handoverAtHand = 5 * time.Second

	maxHandoverExcerpt = 1 << 20
)

// A provenRoster is a roster with the certified statement that hands over to it.
type provenRoster struct{ excerpt, roster []byte }

func (p *provenRoster) Code(c *wire.Codec) {
	c.Bytes(&p.excerpt, maxHandoverExcerpt)
	c.Bytes(&p.roster, cosign.MaxRoster)
}

// proveRoster returns nil if the ledger lacks any of that.
func proveRoster(l *ledger.Ledger, generation uint64) []byte {
	n, err := l.Handover(generation)
	if err != nil {
		return nil
	}
	before, err1 := l.FrontierAt(n - 1)
	certificate, err2 := l.CertificateAt(n)
	statement, err3 := l.Statement(n)
	roster, err4 := l.Roster(generation)
	if errors.Join(err1, err2, err3, err4) != nil {
		return nil
	}
	x := cosign.Excerpt{Before: before, Certificate: certificate, Entries: []cosign.Entry{{Statement: statement}}}
	return wire.Marshal(&provenRoster{x.Bytes(), roster})
}

// openRoster returns the successor of old, if data proves it to be that.
func openRoster(old *cosign.Roster, data []byte) (*cosign.Roster, error) {
	var p provenRoster
	if err := wire.Unmarshal(data, &p); err != nil {
		return nil, err
	}
	h, err := succession.OpenHandover(old, p.excerpt)
	if err != nil {
		return nil, err
	}
	return old.OpenHandover(h, p.roster)
}

// giveHandovers returns a function for [transport.Transport.GiveHandovers].
func giveHandovers(l *ledger.Ledger) func(uint64) []byte {
	type proof struct {
		generation uint64
		data       []byte // nil while it is being read
	}
	var atHand atomic.Pointer[proof]
	return func(generation uint64) []byte {
		p := atHand.Load()
		if p != nil && p.generation == generation {
			return p.data
		}
		if p == nil && 1 < generation && generation <= l.Head().Roster.Generation && atHand.CompareAndSwap(nil, &proof{}) {
			go func() {
				atHand.Store(&proof{generation, proveRoster(l, generation)})
				time.AfterFunc(handoverAtHand, func() { atHand.Store(nil) })
			}()
		}
		return nil
	}
}

var errLaterRoster = errors.New("a later roster has been found")

// againWithLaterRosters runs a node, and again whenever it is stopped for a later roster.
func againWithLaterRosters(ctx context.Context, run func(context.Context, context.CancelCauseFunc) error) error {
	for {
		running, stop := context.WithCancelCause(ctx)
		err := run(running, stop)
		if stop(nil); context.Cause(running) != errLaterRoster {
			return err
		}
	}
}

// exchangeRosters gives handovers to strangers, and stops the node once one has given it a later roster.
func (n *node) exchangeRosters(ctx context.Context, stop context.CancelCauseFunc, l *ledger.Ledger, serving func() bool) {
	n.transport.GiveHandovers(giveHandovers(l))
	go func() {
		if err := n.seekRoster(ctx, l, serving); err != nil {
			stop(err)
		}
	}()
}

// seekRoster returns errLaterRoster once it has saved one, or nil when ctx ends.
func (n *node) seekRoster(ctx context.Context, l *ledger.Ledger, serving func() bool) error {
	// The node's copy is only peeked, and accepts no certificate.
	later := sync.OnceValues(func() (*cosign.Roster, error) { return cosign.ParseRoster(n.later.Bytes()) })
	for {
		number, known := l.Head().Number, l.Head().Roster
		isStuck := func() bool { return !serving() && l.Head().Number == number }
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(askStrangerEvery):
		}
		if !isStuck() {
			continue
		}
		if n.later != nil && n.later.Generation > known.Generation {
			if checked, err := later(); err == nil {
				known = checked
			}
		}
		asking, cancel := context.WithTimeout(ctx, strangerLasts)
		data, err := n.transport.AskStranger(asking, known.Generation+1, cosign.MaxRoster+maxHandoverExcerpt)
		if cancel(); err != nil {
			continue
		}
		next, err := openRoster(known, data)
		if err != nil || !isStuck() {
			continue
		}
		if _, err := config.AdvanceRoster(n.config.OwnRosterFile(), next); err != nil {
			n.env.Log.Warn("cannot keep a later roster", "because", err)
			continue
		}
		n.env.Log.Info("a peer has shown a later roster, with which the node starts again", "generation", next.Generation)
		return errLaterRoster
	}
}
