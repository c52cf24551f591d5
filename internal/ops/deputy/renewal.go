package deputy

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"time"

	"halden.example/halden/internal/ops/application"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/witness"
)

// A renewal is the last try to send the witness's application.
type renewal struct {
	form    application.Form
	trouble string
	listed  *config.WitnessKey // by the roster in office; or nil
	nextAt  time.Time
	failure string // or "" if it went well
}

// renew sends the application when that is due, or says something new. It returns what went wrong with the last try.
func (d *Deputy) renew(ctx context.Context, status witness.Status) string {
	form, err := application.ReadForm(d.Settings)
	if err != nil {
		return err.Error()
	}
	if len(form.Servers) == 0 {
		d.servers.Store(nil)
		return ""
	}
	last, trouble := &d.renewal, troubleOf(status)
	present, newest := d.inOffice(), d.Keys[len(d.Keys)-1]
	keys, listed := []*config.WitnessKey{newest}, config.ListedIn(present, d.Keys)
	if time.Now().Before(last.nextAt) && trouble == last.trouble && listed == last.listed && reflect.DeepEqual(form, last.form) {
		return last.failure
	}
	if listed != nil && listed != newest {
		keys = append(keys, listed)
	}
	a := form.Application()
	a.Time, a.Running, a.Trouble = time.Now().UnixMilli(), true, trouble
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	failure, every := "", application.RenewListed
	for _, key := range keys {
		if err := application.Send(ctx, form.Servers, a.SignedBy(key, present.Origin)); err != nil {
			failure = err.Error()
		}
	}
	if failure != "" || trouble != "" || listed != newest {
		every = application.RenewWaiting
	}
	if failure == "" {
		d.servers.Store(&form.Servers)
	} else {
		d.servers.Store(nil)
	}
	*last = renewal{form, trouble, listed, time.Now().Add(every - rand.N(every/4)), failure}
	return failure
}

// Replica returns any one of the URLs at which the witness applies, or "" if its last application failed. It is safe for concurrent use.
func (d *Deputy) Replica() string {
	servers := d.servers.Load()
	if servers == nil {
		return ""
	}
	return (*servers)[rand.N(len(*servers))]
}

// troubleOf says what a witness knows to be wrong with it, in words that stay the same while that lasts.
func troubleOf(s witness.Status) string {
	obstacle := s.Obstacle
	if obstacle == witness.NotListed {
		obstacle = s.Hindrance
	}
	switch {
	case obstacle == witness.DiskFailed:
		return "its disk refuses writes"
	case s.ClockOffset.Abs() > 2*time.Second:
		return "its clock is off"
	case s.CutOff && s.Obstacle != witness.NotListed:
		return "it hears no other node by UDP"
	case obstacle != "":
		return fmt.Sprintf("it cannot sign (%s)", obstacle)
	}
	return ""
}
