package monitor

import (
	"context"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
)

// A period is when a statement was made. Its ends differ only if no server gives the statement's own certificate.
type period struct{ from, by time.Time }

// noteStamp keeps the newest certificate that the monitor is known to have reached, or begins with the client's stored mark.
func (m *Monitor) noteStamp(c *cosign.Certificate) {
	if c != nil && (m.stamped == nil || c.Number <= m.at.Number && c.Number > m.stamped.Number) {
		m.stamped = c
	}
}

// periodOf falls back on an earlier certificate, which may be nil. A registry could withhold the statement's own to hide when it was made.
func periodOf(ctx context.Context, c *client.Client, e *client.Entry, earlier *cosign.Certificate) period {
	by := e.Time()
	_, own, err := c.Excerpt(ctx, e)
	switch {
	case err == nil:
		by = time.UnixMilli(min(own.Time, e.Certificate.Time))
	case earlier != nil && earlier.Number < e.Number:
		return period{time.UnixMilli(earlier.Time), by}
	}
	return period{by, by}
}
