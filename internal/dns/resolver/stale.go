package resolver

import (
	"context"
	"time"

	"github.com/miekg/dns"
)

// FallbackError is the Extended DNS Error with which every question is refused while [Config.FallBack] is in force, or the log is closed.
// A guard then lets the question go to the zone's own servers.
const FallbackError = dns.ExtendedErrorCodeNotAuthoritative

const fallenBack trouble = "NOT PROTECTED: the log has been silent for the maximum age, so questions go to the zone's own servers, under ordinary DNSSEC"

// lastNews returns the time of the newest statement that has been seen. Without one, that is when the process started.
func (r *Resolver) lastNews() time.Time {
	if mark := r.client.Mark(); mark != nil && mark.Time != 0 {
		return time.UnixMilli(mark.Time)
	}
	return r.started
}

// watchSilence falls back while the log is silent, if the operator has chosen that. A zone that is held back as broken is no silence.
//
// After a boot or a sleep the last news is old, though the log may be well. So the servers first get the time to show that.
func (r *Resolver) watchSilence(ctx context.Context) {
	var waited time.Duration // since the log was last not found silent; it counts checks, so that a pause of this process adds nothing
	var warned time.Time
	for r.config.FallBack && sleep(ctx, r.checkEvery()) {
		news := r.lastNews()
		waited += r.checkEvery()
		if time.Since(news) < r.config.MaxAge {
			waited = 0
		}
		silent := waited >= r.freshFor() && !r.stopped.Load() && !r.isClosed()
		was := r.fallenBack.Swap(silent)
		switch {
		case silent && (!was || time.Since(warned) >= repeatEvery):
			r.config.Log.Error(string(fallenBack), "silent_since", news.Format(time.RFC3339))
			warned = time.Now()
		case was && !silent && !r.isClosed():
			r.config.Log.Info("the log is back, and answers come from it again")
		}
	}
}
