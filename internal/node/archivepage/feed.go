package archivepage

import (
	"cmp"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// Anyone may ask for a feed, so one is made at a time, and only of so many statements and bytes. Larger changes are listed unread.
const (
	feedEntries    = 20
	feedStatements = 500
	feedBytes      = 32 << 20
	largestRead    = 4 << 20
	feedWait       = 5 * time.Second
)

// A feed is in Atom (RFC 4287).
type feed struct {
	XMLName xml.Name  `xml:"http://www.w3.org/2005/Atom feed"`
	ID      string    `xml:"id"`
	Title   string    `xml:"title"`
	Author  string    `xml:"author>name"`
	Updated time.Time `xml:"updated"`
	Link    link      `xml:"link"`
	Entries []entry   `xml:"entry"`
}

type entry struct {
	ID      string    `xml:"id"`
	Title   string    `xml:"title"`
	Updated time.Time `xml:"updated"`
	Link    link      `xml:"link"`
	Content string    `xml:"content"` // plain text, since it names no type
}

type link struct {
	To string `xml:"href,attr"`
}

func (p *Page) serveFeed(w http.ResponseWriter, r *http.Request) {
	name, err := snapshot.ParseName(cmp.Or(r.PathValue("name"), "."))
	if err != nil {
		http.Error(w, "ask for /feed/NAME", http.StatusNotFound)
		return
	}
	select {
	case p.feeding <- struct{}{}:
	case <-time.After(feedWait):
		unavailable(w)
		return
	}
	f, err := func() (*feed, error) {
		defer func() { <-p.feeding }()
		return p.feedOf(name)
	}()
	if err != nil || !p.Serving() {
		unavailable(w)
		return
	}
	w.Header().Set("Cache-Control", "public, max-age=60")
	w.Header().Set("Content-Type", "application/atom+xml")
	io.WriteString(w, xml.Header)
	xml.NewEncoder(w).Encode(f)
}

func (p *Page) feedOf(name snapshot.Name) (*feed, error) {
	numbers, err := p.Edited(name)
	if err != nil {
		return nil, err
	}
	origin := p.Ledger.Head().Origin
	f := &feed{
		ID: fmt.Sprintf("urn:sha256:%x", sha256.Sum256(fmt.Appendln(nil, origin, name))), Title: fmt.Sprintf("Changes to %v", name),
		Author: origin, Updated: time.Unix(0, 0).UTC(), Link: link{"/name/" + url.PathEscape(strings.TrimSuffix(name.String(), "."))},
	}
	budget, left := feedBytes, len(numbers)
	for ; left > 0 && len(f.Entries) < feedEntries && budget >= 0 && len(numbers)-left < feedStatements; left-- {
		number := numbers[left-1]
		text, read, err := p.editsIn(number, name)
		if err == nil && text != "" {
			err = p.addEntry(f, fmt.Sprint(number), fmt.Sprintf("%v was edited in statement %d", name, number), number, text)
		}
		if err != nil {
			return nil, err
		}
		budget -= read
	}
	if left == 0 || len(f.Entries) == feedEntries {
		return f, nil
	}
	text := fmt.Sprintf("This feed leaves out the edits up to statement %d. The name's page shows them.", numbers[left-1])
	return f, p.addEntry(f, "earlier", fmt.Sprintf("%v has earlier edits", name), numbers[left-1], text)
}

// addEntry adds one that is older than the others, with the date of a statement.
func (p *Page) addEntry(f *feed, id, title string, number uint64, text string) error {
	stamp, err := p.stampOf(number)
	if err != nil {
		return err
	}
	f.Entries = append(f.Entries, entry{f.ID + ":" + id, title, stamp, f.Link, text})
	f.Updated = f.Entries[0].Updated
	return nil
}

// editsIn returns "" if a statement edits only the signer's own records of a name. It also says how many bytes it has read.
func (p *Page) editsIn(number uint64, name snapshot.Name) (text string, read int, _ error) {
	edited, known := p.signings[number]
	if known && !edited[name] {
		return "", 0, nil
	}
	statement, err := p.Ledger.Parsed(number)
	if err != nil {
		return "", 0, err
	}
	if statement.PayloadSize() > largestRead {
		return fmt.Sprintf("This is one of %d MiB of changes, such as a first zone or a new signing. The name's page can show it.", statement.PayloadSize()>>20), 0, nil
	}
	payload, err := p.Ledger.Payload(number)
	if err != nil {
		return "", 0, err
	}
	edits := ofSubstance(snapshot.EditsAt(statement.ChangesIn(payload), map[snapshot.Name]bool{name: true}))
	if len(edits) == 0 && len(payload) > feedBytes/feedStatements {
		p.noteSigning(number, statement.ChangesIn(payload))
	}
	return strings.Join(zone.FormatEdits(edits), "\n"), len(payload), nil
}

func ofSubstance(edits []snapshot.Edit) []snapshot.Edit {
	return slices.DeleteFunc(edits, func(e snapshot.Edit) bool { return zone.IsSignersOwn(e.Type) })
}

// noteSigning remembers the few names of which a large statement edits more than the signer's own
// records. It then costs no other name's feed a read, so new signings do not push an edit out of that.
func (p *Page) noteSigning(number uint64, changes []byte) {
	const mostNames = 256
	edits, err := snapshot.EditsOf(changes, func([]byte) bool { return true })
	edited := map[snapshot.Name]bool{}
	for _, e := range ofSubstance(edits) {
		edited[e.Name] = true
	}
	if err != nil || len(edited) > mostNames {
		return
	}
	if p.signings == nil || len(p.signings) >= 2*feedStatements {
		p.signings = map[uint64]map[snapshot.Name]bool{}
	}
	p.signings[number] = edited
}

func (p *Page) stampOf(number uint64) (time.Time, error) {
	roster, err := p.Ledger.RosterAt(number)
	if err != nil {
		return time.Time{}, err
	}
	data, err := p.Ledger.CertificateAt(number)
	if err != nil {
		return time.Time{}, err
	}
	certificate, err := cosign.ParseCertificate(roster, data)
	if err != nil {
		return time.Time{}, err
	}
	return time.UnixMilli(certificate.Time).UTC(), nil
}
