package application

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/userfile"
)

const (
	// Strangers get these shares of a replica, each about a tenth of a core. No signature is checked on the machine's goroutine.
	renewalsPerSecond, newKeysPerSecond, listsPerSecond = 500, 50, 20

	// perMessage records fit one, at [maxBytes] each.
	perMessage = 30
	// A replica goes through its whole book for the others, a message a second, and begins again after roundEvery.
	roundEvery = 30 * time.Second
	// lookEvery spares the machine's goroutine, since a status goes through the whole roster.
	lookEvery = 5 * time.Second
	// saveEvery is how old the renewals in the file may be.
	saveEvery = 10 * time.Minute
)

// DeskConfig connects a desk to its replica.
type DeskConfig struct {
	File    string // in the data folder
	Self    core.Peer
	Replica *authority.Replica
	// Do runs f on the machine's goroutine, and waits for it. Send is called there.
	Do   func(ctx context.Context, f func()) error
	Send func(m wire.Message, to ...core.Peer)
	Log  *slog.Logger
}

// A Desk takes applications at one replica, keeps them in a file, and shares them with the other replicas.
type Desk struct {
	DeskConfig
	book     Book
	proposed atomic.Pointer[cosign.Roster] // as of the last look

	renewals, newKeys, lists *rate.Limiter
	fresh                    chan Record // from witnesses, for the other replicas
	received                 chan []byte // from those

	// The rest belongs to [Desk.Run].
	round            []Record // what is left of it
	roundAt, savedAt time.Time
	tidied           Rosters // those of the last tidying
	unsaved          bool
	status           authority.Status // of the replica, at lookedAt
	lookedAt         time.Time
}

// OpenDesk reads the file. If that is damaged, the witnesses and the other replicas fill it again.
func OpenDesk(c DeskConfig) *Desk {
	d := &Desk{
		DeskConfig: c, fresh: make(chan Record, renewalsPerSecond), received: make(chan []byte, 32), savedAt: time.Now(),
		renewals: rate.NewLimiter(renewalsPerSecond, renewalsPerSecond), newKeys: rate.NewLimiter(newKeysPerSecond, newKeysPerSecond),
		lists: rate.NewLimiter(listsPerSecond, listsPerSecond),
	}
	var records []Record
	data, err := os.ReadFile(c.File)
	if err == nil {
		err = json.Unmarshal(data, &records)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Log.Warn("the applications cannot be read, and will be collected anew", "because", err)
		return d
	}
	for _, r := range records {
		if _, err := r.open(d.rosters().InOffice.Origin); err == nil {
			_, _ = d.book.put(r, d.rosters(), time.Now()) // one that finds no room applies again
		}
	}
	return d
}

func (d *Desk) rosters() Rosters { return Rosters{d.Replica.Ledger().Head().Roster, d.proposed.Load()} }

// Routes returns the desk's part of the API.
//
//	POST /applications   an [Application]
//	GET  /applications   every [Record]; it needs the right to give orders, since contacts are private
//	GET  /endorsements   those of the lines in office and the proposed ones
func (d *Desk) Routes() []writeapi.Route {
	return []writeapi.Route{
		{Pattern: "POST /applications", Handle: d.postApplication},
		{Pattern: "GET /applications", Guarded: true, Handle: func(*http.Request) (any, error) { return d.book.All(), nil }},
		{Pattern: "GET /endorsements", Handle: d.getEndorsements},
	}
}

func refusal(status int, err error) error {
	return &writeapi.Refusal{Status: status, Reason: err.Error()}
}

func (d *Desk) postApplication(r *http.Request) (any, error) {
	if !d.renewals.Allow() {
		return nil, refusal(http.StatusTooManyRequests, errBusy)
	}
	body, err := userfile.Read(r.Body, maxBytes)
	if err != nil {
		return nil, refusal(http.StatusRequestEntityTooLarge, err)
	}
	var record Record
	if err := json.Unmarshal(body, &record.Application); err != nil {
		return nil, refusal(http.StatusBadRequest, errors.New(`that is no application: make one with "halden witness apply"`))
	}
	added, err := d.book.Add(record, d.rosters(), time.Now(), d.newKeys.Allow)
	switch {
	case err == errBusy:
		return nil, refusal(http.StatusTooManyRequests, err)
	case err == errFull:
		return nil, refusal(http.StatusConflict, err)
	case err != nil:
		return nil, refusal(http.StatusUnprocessableEntity, err)
	case added:
		select {
		case d.fresh <- record:
		default: // the next round has it
		}
	}
	return struct{}{}, nil
}

func (d *Desk) getEndorsements(r *http.Request) (any, error) {
	if !d.lists.Allow() {
		return nil, refusal(http.StatusTooManyRequests, errors.New("too many are asking at once"))
	}
	if err := d.Do(r.Context(), d.noteProposed); err != nil {
		return nil, err
	}
	all, rosters := Endorsements{}, d.rosters()
	for _, record := range d.book.All() {
		if len(record.Endorsements) == 0 || !rosters.list(record) {
			continue
		}
		for _, e := range record.Endorsements {
			// One of another name could hide that witness's own.
			if of, err := cosign.ParseListing(e.Of); err == nil && of.Name == record.Listing().Name {
				all = append(all, e)
			}
		}
	}
	return all, nil
}

// Receive takes the messages that desks exchange, and reports whether m was one. It is for the machine's goroutine.
func (d *Desk) Receive(_ core.Peer, m wire.Message) bool {
	applications, ok := m.(*wire.Applications)
	if ok {
		select {
		case d.received <- applications.Records:
		default:
		}
	}
	return ok
}

// Run works until ctx ends. While nobody has applied, it costs the machine nothing.
func (d *Desk) Run(ctx context.Context) {
	turns := time.NewTicker(time.Second)
	defer turns.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case data := <-d.received:
			var records []Record
			_ = json.Unmarshal(data, &records) // each is checked
			for _, r := range records {
				_, _ = d.book.Add(r, d.rosters(), time.Now(), func() bool { return true })
			}
		case <-turns.C:
			if !d.book.IsEmpty() {
				d.takeTurn(ctx)
			}
		}
	}
}

// noteProposed is for the machine's goroutine.
func (d *Desk) noteProposed() {
	if _, proposed, err := d.Replica.Handover(); err == nil {
		d.proposed.Store(proposed)
	}
}

func (d *Desk) takeTurn(ctx context.Context) {
	if time.Since(d.lookedAt) >= lookEvery {
		_ = d.Do(ctx, func() { // it fails only at the end
			d.status = d.Replica.Status()
			d.noteProposed()
		})
		d.lookedAt = time.Now()
	}
	status := d.status
	// A replica that is catching up has an old roster, and would take today's witnesses for applicants.
	isRoundDue := len(d.round) == 0 && time.Since(d.roundAt) >= roundEvery
	if rosters := d.rosters(); status.Serving && (isRoundDue || rosters != d.tidied) {
		d.book.Tidy(rosters, time.Now())
		d.tidied = rosters
	}
	if status.Version < wire.FirstApplications {
		return
	}
	if isRoundDue {
		d.round, d.roundAt = d.book.All(), time.Now()
	}
	d.share(ctx, status.Replicas)
	d.unsaved = d.book.TakeNews() || d.unsaved
	if d.unsaved && time.Since(d.savedAt) >= 5*time.Second || time.Since(d.savedAt) >= saveEvery {
		data, _ := json.Marshal(d.book.All())
		d.unsaved, d.savedAt = config.WritePrivate(d.File, data) != nil, time.Now() // the replica itself tells of a full disk
	}
}

// share sends the other replicas what is fresh, and the next part of the round.
func (d *Desk) share(ctx context.Context, replicas []authority.ReplicaInfo) {
	var others []core.Peer
	for _, r := range replicas {
		if p := core.Replica(r.Address); p != d.Self && r.InTouch {
			others = append(others, p)
		}
	}
	due := min(len(d.round), perMessage)
	records := slices.Clone(d.round[:due])
	d.round = d.round[due:]
	for range len(d.fresh) {
		records = append(records, <-d.fresh)
	}
	for part := range slices.Chunk(records, perMessage) {
		data, _ := json.Marshal(part)
		_ = d.Do(ctx, func() { d.Send(&wire.Applications{Records: data}, others...) }) // it fails only at the end
	}
}

// Fetch returns a replica's records. It needs a token.
func Fetch(ctx context.Context, replicas *writeapi.Client) (all []Record, err error) {
	err = replicas.Get(ctx, "/applications", &all)
	return all, err
}
