package fsm

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/halden/snapshot"
)

// Refusals are escrowed with the orders, without their reasons. A log that gets them back cannot enter them as they were,
// since that would date them anew. So it lists them in one record, which has the form of a token, like the marker.
const (
	lostName = "(refusals)"

	tagsPerName = 14 // each is a label of the token's scope
	maxLost     = tagsPerName * MaxScope

	// Every witness fetches each refusal that an escrow lists, and orders wait behind that. So of those in each listedIn,
	// only so many are listed that listedCopies go out: 6 MB, or half a second of the slowest link. That is 65 for 2,000 witnesses.
	listedIn, listedCopies = 10 * time.Second, 128 << 10
)

// lost is the refusals that a log has had back from an escrow.
type lost struct {
	tags     []string // see [Attempt.tag]
	tick     int64    // of the newest
	unlisted int64    // the tick of the newest that there was no room to list, or 0
}

// tag stands for an attempt. The zero attempt stands for all that an escrow has no room for.
func (a Attempt) tag() string {
	sum := sha256.Sum256(Encode(&Refuse{Attempt: a}))
	return fmt.Sprintf("%x", sum[:8])
}

// escrowedRefusals has each one's tick in the place of its reason.
func (st *State) escrowedRefusals(witnesses int) (entries [][]byte) {
	all, count, unlisted := st.Refusals(), map[int64]int{}, new(Refuse)
	if len(all) == MaxRefusals {
		unlisted.tick = all[0].tick
	}
	var listed []*Refuse
	for _, e := range all {
		period := e.tick / int64(listedIn)
		if count[period]++; count[period]*witnesses <= listedCopies {
			listed = append(listed, e)
		} else {
			unlisted.tick = max(unlisted.tick, e.tick)
		}
	}
	if unlisted.tick != 0 {
		listed = append(listed, unlisted)
	}
	for _, e := range listed {
		entries = append(entries, e.Escrowed(e.tick))
	}
	return entries
}

// Escrowed returns the entry by which an escrow says that a was refused at that tick.
func (a Attempt) Escrowed(tick int64) []byte {
	return Encode(&Refuse{Attempt: a, Reason: string(binary.BigEndian.AppendUint64(nil, uint64(tick)))})
}

func (st *State) parseRefusal(e *Refuse) {
	if len(e.Reason) == 8 {
		st.refusals = append(st.refusals, &Refuse{Attempt: e.Attempt, tick: int64(binary.BigEndian.Uint64([]byte(e.Reason)))})
	}
}

// binds reports whether a refusal of that tick may still hold. It does while the state is from before it.
func (st *State) binds(tick int64) bool {
	return tick != 0 && time.Duration(st.Tick-tick) <= RefusalLife
}

// MayHaveRefused reports whether the log has lost a refusal that still holds, and may be of that attempt.
func (st *State) MayHaveRefused(a Attempt) bool {
	t := st.Token(lostName)
	if t == nil {
		return false
	}
	tick, unlisted := ticksOf(t)
	return st.binds(unlisted) || st.binds(tick) && slices.Contains(tagsOf(t), a.tag())
}

// DropUnlistedBefore is for a state from [ParseOrders]. It takes out the entry that
// stands for refusals which are not listed, if they are all from before that tick.
func (st *State) DropUnlistedBefore(tick int64) {
	st.refusals = slices.DeleteFunc(st.refusals, func(e *Refuse) bool { return e.Attempt == Attempt{} && e.tick < tick })
}

// ListLost adds to the tokens of goal, which is from [ParseOrders], a record of the refusals that it has and st lacks.
func (st *State) ListLost(goal *State) {
	var l lost
	if t := goal.Token(lostName); t != nil {
		if l.tick, l.unlisted = ticksOf(t); st.binds(l.tick) {
			l.tags = tagsOf(t)
		}
	}
	own, added := map[Attempt]int64{}, false
	for _, e := range st.refusals {
		own[e.Attempt] = e.tick
	}
	for _, e := range goal.refusals {
		switch {
		case own[e.Attempt] >= e.tick || !st.binds(e.tick):
			continue
		case e.Attempt == Attempt{} || len(l.tags) == maxLost:
			l.unlisted = max(l.unlisted, e.tick)
		default:
			l.tags, l.tick = append(l.tags, e.tag()), max(l.tick, e.tick)
		}
		added = true
	}
	if added {
		goal.Tokens = append(goal.Named(), l.token())
	}
}

func (l lost) token() *Token {
	t := &Token{Name: lostName}
	binary.BigEndian.PutUint64(t.Hash[:], uint64(l.tick))
	binary.BigEndian.PutUint64(t.Hash[8:], uint64(l.unlisted))
	for tags := range slices.Chunk(l.tags, tagsPerName) {
		t.Scope = append(t.Scope, snapshot.Name("\x10"+strings.Join(tags, "\x10")+"\x00"))
	}
	return t
}

func ticksOf(t *Token) (tick, unlisted int64) {
	return int64(binary.BigEndian.Uint64(t.Hash[:])), int64(binary.BigEndian.Uint64(t.Hash[8:]))
}

func tagsOf(t *Token) (tags []string) {
	for _, name := range t.Scope {
		tags = append(tags, strings.Split(strings.Trim(string(name), "\x10\x00"), "\x10")...)
	}
	return tags
}
