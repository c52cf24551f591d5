package client

import "time"

// A head is proved against the mark, and again if the mark has moved meanwhile. So a quick server that
// plays the log late could keep a slow one proving for ever. A head that has been overtaken once therefore goes first.

// claimTurn makes clearly older heads leave the mark alone, until done is called.
func (c *Client) claimTurn(head *Entry) (done func()) {
	over := make(chan struct{})
	c.overtaken.Store(over, head.Time())
	return func() {
		c.overtaken.Delete(over)
		close(over)
	}
}

// giveWay waits for the claims of later heads, if this one would move the mark. The head
// of a server that is up to date, or of its cache, waits for nobody.
func (s server) giveWay(head *Entry) error {
	if mark := s.Mark(); mark != nil && head.Number <= mark.Number {
		return nil
	}
	for over, stamped := range s.overtaken.Range {
		if stamped.(time.Time).Sub(head.Time()) > cached {
			select {
			case <-over.(chan struct{}):
			case <-s.ctx.Done():
				return s.ctx.Err()
			}
		}
	}
	return nil
}
