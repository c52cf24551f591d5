package gate

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	accountsFile, accountsFormat = "shares", "halden-shares/v1"
	// Accounts are told at most every askEvery, and again every retellEvery for a replica that was away.
	retellEvery = 10 * time.Second
	// Only so many of the largest are told.
	maxAccounts = 64
)

// accounts are the tokens' shares of the published changes, with which a new gate begins. Only the leader sees whose a change is,
// so it tells the other replicas, and each keeps a file. Losses that are in no account count against all tokens.
type accounts struct {
	shares
	awaited []charge  // taken by this replica's gate, and not published yet
	asOf    uint64    // the last statement that has altered them; 0 while none was worth telling
	altered bool      // since they were told
	unsaved bool      // since they were written
	toldAt  time.Time // when they last were
	savedAt time.Time // likewise
	job     *disk.Job // writes the file; or nil
}

// A charge is what one change adds to its token's share.
type charge struct {
	id    [16]byte
	token string
	lost  share
	grown int
}

// An accountsForm is accounts in a message or a file.
type accountsForm struct {
	Gap      uint64 // the highest, so that nobody takes it for a [keptMemory]
	AsOf     uint64
	Time     int64 // in Unix milliseconds
	Accounts []account
}

type account struct {
	Token              []byte
	Removed, Unsecured float64
	Grown              int
}

// weight is under 1 if the account is not worth telling.
func (a account) weight() float64 {
	return max(math.Abs(a.Removed), a.Unsecured, float64(a.Grown)/freeGrowth)
}

func (a *accounts) form(now time.Time) accountsForm {
	f := accountsForm{Gap: math.MaxUint64, AsOf: a.asOf, Time: now.UnixMilli()}
	tokens := slices.AppendSeq(slices.Collect(maps.Keys(a.byToken)), maps.Keys(a.grown))
	slices.Sort(tokens)
	for _, token := range slices.Compact(tokens) {
		own := share{}.plus(a.byToken[token], a.leftAt(now))
		if one := (account{[]byte(token), own.removed, own.unsecured, a.grown[token]}); one.weight() >= 1 {
			f.Accounts = append(f.Accounts, one)
		}
	}
	slices.SortStableFunc(f.Accounts, func(a, b account) int { return cmp.Compare(b.weight(), a.weight()) })
	f.Accounts = f.Accounts[:min(len(f.Accounts), maxAccounts)]
	return f
}

// adopt takes over the accounts in data, if it has newer ones.
func (a *accounts) adopt(data []byte) {
	var f accountsForm
	if json.Unmarshal(data, &f) != nil || f.Gap != math.MaxUint64 || f.AsOf <= a.asOf {
		return
	}
	a.shares = shares{at: time.UnixMilli(f.Time)}
	a.asOf = f.AsOf
	a.unsaved = true
	for _, one := range f.Accounts {
		a.add(charge{token: string(one.Token), lost: share{one.Removed, one.Unsecured}, grown: one.Grown}, a.at)
	}
}

func (a *accounts) read(fs disk.FS) {
	sealed, _ := disk.ReadFile(fs, accountsFile)
	if data, err := disk.Unseal(accountsFormat, sealed); err == nil {
		a.adopt(data)
	}
}

// settle counts the charges that are published up to that statement.
func (a *accounts) settle(log History, number uint64, now time.Time) {
	a.awaited = slices.DeleteFunc(a.awaited, func(c charge) bool {
		in, known := log.Receipt(c.id)
		if in != 0 && in <= number {
			a.add(c, now)
			a.altered = true
			return true
		}
		return !known
	})
}

func (a *accounts) forgetLosses() {
	for i := range a.awaited {
		a.awaited[i].lost = share{}
	}
	a.altered = a.altered || len(a.byToken) > 0
	a.shares.forgetLosses()
}

func (a *accounts) save(fs disk.FS, now time.Time) {
	if !a.unsaved || a.job != nil && !a.job.Done() || now.Sub(a.savedAt).Abs() < askEvery {
		return
	}
	data, _ := json.Marshal(a.form(now))
	a.unsaved, a.savedAt = false, now
	a.job = fs.Background(func() { _ = disk.WriteFile(fs, accountsFile, disk.Seal(accountsFormat, data)) }) // as in [writeMemory]
}

// News returns what to tell the other replicas now, or nil.
func (p *Past) News(now time.Time) *wire.Recent {
	a := &p.accounts
	if since := now.Sub(a.toldAt).Abs(); since < askEvery || !a.altered && (a.asOf == 0 || since < retellEvery) {
		return nil
	}
	f := a.form(now)
	if a.altered && (a.asOf > 0 || f.Accounts != nil) {
		a.asOf, a.unsaved = max(a.asOf+1, p.head.number), true
	}
	a.altered = false
	a.toldAt = now
	f.AsOf = a.asOf
	if a.asOf == 0 {
		return nil
	}
	data, _ := json.Marshal(f)
	return &wire.Recent{Memory: data}
}
