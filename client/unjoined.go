package client

import (
	"context"

	"halden.example/halden/cosign"
)

// The server of a rival log that is ahead of the mark can withhold all that would show the fork. But the mark's
// log will come to that number too. Until then the rival's certificate is kept, also in the store.

const unjoinedName = "unjoined"

// settleUnjoined ends a survey. It judges the kept certificate once the mark has reached it, and then keeps the lowest that is still ahead.
func (c *Client) settleUnjoined(ctx context.Context, views []View) {
	mark, was := c.Mark(), c.keptUnjoined()
	if mark == nil {
		return
	}
	kept := was
	if kept != nil && kept.Number <= mark.Number {
		p := c.quick()
		p.tries = 1
		_, err := race(ctx, c, p, func(s server) (none struct{}, _ error) {
			return none, s.connect(mark, []cosign.Checkpoint{was.Checkpoint}, was)
		})
		if err == nil {
			kept = nil
		} else if isFork(err) { // and every later survey finds it again
			views[c.preferred.Load()].blame(err)
		}
	}
	for i := range views {
		switch ahead := views[i].Unjoined; {
		case ahead == nil:
		case ahead.Number <= mark.Number || ahead.Roster() != c.Roster():
			views[i].Unjoined = nil
		case kept == nil || ahead.Number < kept.Number:
			kept = ahead
		}
	}
	if kept != was {
		views[0].blame(c.keepUnjoined(kept))
	}
}

// keptUnjoined returns nil for a stored one that is damaged, or whose roster had retired by its number.
func (c *Client) keptUnjoined() *cosign.Certificate {
	if c.config.Store == nil {
		return c.unjoined.Load()
	}
	data, _ := c.load(unjoinedName)
	kept, _ := c.openKnown(data)
	return kept
}

func (c *Client) keepUnjoined(kept *cosign.Certificate) error {
	if c.unjoined.Store(kept); kept == nil {
		return c.save(unjoinedName, nil)
	}
	return c.save(unjoinedName, kept.Bytes())
}
