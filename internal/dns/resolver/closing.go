package resolver

import (
	"context"
	"fmt"
	"math"
	"net"
	"net/http"
	"path/filepath"
	"time"
)

const closed trouble = `CLOSED: the registry has closed its log, with the consent of its witnesses, so the zone is left to ordinary DNSSEC: run "halden setup resolver --undo"`

// remindEvery is how often the log says that the log is to close, or has.
const remindEvery = 24 * time.Hour

func (r *Resolver) isClosed() bool { return r.closed.Load() && !r.stopped.Load() }

// hasSeenClosing reports whether the closing roster has certified a statement at or after its date, and is still the newest.
// The roster alone shows nothing, since a later one may have cancelled the closing. Nor does this machine's clock.
// The mark is in the data folder, so the answer lasts when no server answers any more.
func (r *Resolver) hasSeenClosing() bool {
	mark := r.client.Mark()
	if mark == nil || mark.Roster() != r.client.Roster() {
		return false
	}
	return mark.Roster().IsClosed(time.UnixMilli(mark.Time))
}

// watchClosing tells the operator of the date, and notes when that has come.
func (r *Resolver) watchClosing(ctx context.Context) {
	var toldOf, toldAt time.Time
	for {
		is := r.hasSeenClosing()
		at := r.client.Roster().ClosesAt()
		if is && !r.closed.Load() && r.mark != nil {
			_ = r.mark.Flush() // the log is closed all the same, and the follower reports a disk that fails
		}
		was := r.closed.Swap(is)
		if is != was || !at.Equal(toldOf) || !at.IsZero() && time.Since(toldAt) >= remindEvery {
			toldOf, toldAt = at, time.Now()
			r.tellOfClosing(at, is)
		}
		if !sleep(ctx, r.checkEvery()) {
			return
		}
	}
}

func (r *Resolver) tellOfClosing(at time.Time, hasCome bool) {
	switch {
	case hasCome:
		r.config.Log.Error(string(closed), "since", at.Format(time.RFC3339))
	case at.IsZero():
		r.config.Log.Info("the log is no longer to close")
	default:
		r.config.Log.Warn("the registry is closing its log, and the zone will then be left to ordinary DNSSEC", "at", at.Format(time.RFC3339))
	}
}

func (r *Resolver) closingTimestamp() float64 {
	if at := r.client.Roster().ClosesAt(); !at.IsZero() {
		return float64(at.Unix())
	}
	return math.Inf(1)
}

// sayIfClosed is for halden-anchors, which then takes the zone out of the DNS server's configuration.
func (r *Resolver) sayIfClosed(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, r.isClosed()) }

// SaysClosed asks the "halden resolver" that has its sockets in the folder whether its log is closed.
func SaysClosed(ctx context.Context, folder string) (is bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/closed", nil)
	if err != nil {
		return false
	}
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(folder, HTTPSocket))
	}
	client := http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}, Timeout: 5 * time.Second}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = fmt.Fscanln(response.Body, &is)
	return err == nil && is && response.StatusCode == http.StatusOK
}
