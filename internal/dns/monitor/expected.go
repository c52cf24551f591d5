package monitor

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/userfile"
	"halden.example/halden/snapshot"
)

// Expected has, for some names, all the records that their owner wants them to have, whatever the TTLs.
type Expected map[snapshot.Name]*expectation

type expectation struct {
	allowed  []snapshot.Record
	required []snapshot.Record // those of allowed that are not marked as optional
}

// quoted is what the parser's errors repeat of a file, which may be a secret that was named by mistake.
var quoted = regexp.MustCompile(`: ".*"`)

// ReadExpected reads records as a zone file spells them. One with the comment "; optional" may come and go.
func ReadExpected(path string) (Expected, error) {
	data, err := userfile.Text(path, MaxList)
	if err != nil {
		return nil, err
	}
	if len(data) > 0 && data[len(data)-1] != '\n' {
		return nil, fmt.Errorf("%s: %w", path, userfile.ErrCutShort)
	}
	expected := Expected{}
	parser := dns.NewZoneParser(bytes.NewReader(data), ".", path)
	parser.SetDefaultTTL(zone.OpenTTL)
	room := bytes.Count(data, []byte("\n")) // or a few lines could fill the memory
	for rr, more := parser.Next(); more; rr, more = parser.Next() {
		room--
		if room < 0 {
			return nil, fmt.Errorf("%s has more records than lines: write them out in place of $GENERATE", path)
		}
		err := expected.add(rr, strings.EqualFold(strings.Trim(parser.Comment(), "; \t"), "optional"))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if parser.Err() != nil {
		reason := quoted.ReplaceAllString(parser.Err().Error(), "")
		return nil, fmt.Errorf("%s: write one record a line, as in a zone file, and begin comments with ;", reason)
	}
	if len(expected) == 0 {
		return nil, fmt.Errorf("%s has no records", path)
	}
	return expected, nil
}

func (x Expected) add(rr dns.RR, optional bool) error {
	if hasUnicode.MatchString(rr.Header().Name) {
		return fmt.Errorf("write %q in its xn-- form", rr.Header().Name)
	}
	if ns, is := rr.(*dns.NS); is && hasUnicode.MatchString(ns.Ns) {
		return fmt.Errorf("write %q in its xn-- form", ns.Ns)
	}
	name, r, err := zone.Record(rr)
	if err != nil || zone.IsSignersOwn(r.Type) {
		return err
	}
	if x[name] == nil {
		x[name] = new(expectation)
	}
	x[name].allowed = append(x[name].allowed, r)
	if !optional {
		x[name].required = append(x[name].required, r)
	}
	return nil
}

// Names returns those that have expected records.
func (x Expected) Names() []snapshot.Name { return slices.SortedFunc(maps.Keys(x), zone.Compare) }

// departs fills in how a name's records depart from the expected ones, and reports whether they do.
func (x *expectation) departs(e *Event, name snapshot.Name, records []snapshot.Record) bool {
	records = slices.DeleteFunc(slices.Clone(records), func(r snapshot.Record) bool { return zone.IsSignersOwn(r.Type) })
	e.Unexpected = zone.Lines(name, zone.Lacking(records, x.allowed))
	e.Missing = zone.Lines(name, zone.Lacking(x.required, records))
	return len(e.Unexpected)+len(e.Missing) > 0
}

// losesLastServer reports whether a difference needs a report even if it leads to expected records. During a
// move all the name servers may be optional, but the name must keep one.
func losesLastServer(d snapshot.Difference) bool {
	return has(d.Old, dns.TypeNS) && !has(d.New, dns.TypeNS)
}

// reportDepartures reports, once for each list of names, those whose records were not as expected to begin with.
func (m *Monitor) reportDepartures() {
	if m.compared {
		return
	}
	for _, name := range m.Expected.Names() {
		event := Event{Kind: Unexpected, Number: m.knownAt(name), Name: name.String()}
		if !m.departed[name] && m.Expected[name].departs(&event, name, m.view.Lookup(name)) {
			m.Report(event)
		}
	}
	m.compared, m.departed = true, nil
}
